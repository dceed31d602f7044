// Stands in for all that keeps a job's messages and emitted files, and for the client at the other end.
#pragma once

#include <map>

#include "runtime/task/letters.hpp"
#include "sim/simulation.hpp"
#include "sim/timeline.hpp"

namespace troth::sim {

// What the catalog has. It lasts through every attempt of a job and of its groups.
struct Letters {
  Files sent;
  Files emitted;
};

// For one attempt.
class PostOffice {
 public:
  using Reply = std::function<void(runtime::DomainIndex, std::uint32_t serial, bool is_ready)>;

  PostOffice(const Settings& settings, const Program& program, Letters& letters, Probes& probes,
             Timeline& timeline, std::uint32_t attempt, Reply reply);

  void post(const runtime::Domain& domain, const launch::MailRequest& request);
  // Has the client send, in its own time, what the emitted files call for.
  void rouse_client();

 private:
  struct Asker {
    const runtime::Domain* domain;
    std::uint32_t serial;
  };

  void later(std::function<void()> step);
  void keep(const Asker& asker, const std::string& name);
  void deliver(const Asker& asker, const std::string& name);

  const Settings& settings_;
  const Program& program_;
  Letters& letters_;
  Probes& probes_;
  Timeline& timeline_;
  Dice dice_;
  const Reply reply_;
  std::multimap<std::string, Asker> waiting_;
};

}  // namespace troth::sim
