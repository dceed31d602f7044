// How a modelled command reaches the coordinator. For a thread of a client's process.
#pragma once

#include "sim_keeper/cluster.hpp"

namespace troth::keeper::simulated {

class Client {
 public:
  explicit Client(Cluster& cluster) : cluster_(cluster) {}

  // One try, through the keeper that last answered or else through any. A refusal is returned as "refused",
  // and any other failure as "again".
  [[nodiscard]] Json try_once(const std::string& type, Json request);
  // Tries until there is an answer.
  [[nodiscard]] Json ask(const std::string& type, const Json& request);
  // To the machine that an answer says is "missing" it. Returns whether that has it.
  bool put(const std::string& machine, const File& file);
  void try_another() { address_.clear(); }

 private:
  Cluster& cluster_;
  std::string address_;
};

}  // namespace troth::keeper::simulated
