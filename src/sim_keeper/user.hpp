// What users do with jobs. They tell the Monitor what they ask for and what they are told. Every function
// blocks, and is for a thread of a client's process.
#pragma once

#include "sim_keeper/client.hpp"
#include "sim_keeper/program.hpp"

namespace troth::keeper::simulated {

class User {
 public:
  User(Cluster& cluster, std::string id) : cluster_(cluster), client_(cluster), id_(std::move(id)) {}

  // Submits one job after another under its id, and meddles with each, until `until`.
  void play(Instant until);
  // Gives that job all that it needs, and waits for its end.
  void see_through(const std::string& life, const Program& program);

 private:
  // Returns false if it was refused.
  [[nodiscard]] bool submit();
  void meddle();
  void send(unsigned index);
  void hold();
  void resume();
  void follow();
  void remove();
  // Returns whether the job has ended, or is gone.
  bool look(bool waits);
  [[nodiscard]] Json about_job(Json request = Json::object()) const;

  Cluster& cluster_;
  Client client_;
  const std::string id_;
  std::string life_;
  Program program_;
  unsigned sent_ = 0;
};

}  // namespace troth::keeper::simulated
