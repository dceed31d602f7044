// Runs one job from a seed, through as many attempts as its faults force, and checks how it ends.
#pragma once

#include "runtime/promise/messenger.hpp"
#include "sim/settings.hpp"
#include "sim/verdict.hpp"
#include "troth/job.hpp"

namespace troth::sim {

// A chain or an answer, as it leaves. It is known by its last notice.
struct Sighting {
  [[nodiscard]] bool is_copy() const { return topic == runtime::Topic::value && !is_attach; }

  rma::Peer from = 0;
  rma::Peer to = 0;
  runtime::Topic topic{};
  std::uint64_t subject = 0;
  bool is_attach = false;
  std::optional<runtime::Address> about;
};

using Files = std::map<std::string, std::string>;  // bytes by name

struct Program {
  detail::Entry entry = nullptr;
  std::vector<std::string> arguments;
  std::string result;
  std::uint64_t tasks = 0;   // the root and all that it spawns, with the runtime's own left out
  bool counts_tasks = true;  // or else `tasks` is only about right
  // If not empty, the job may instead fail with an error that contains this.
  std::string error;
  // With a smaller budget than this, the job may also run out of memory.
  std::size_t ample_bytes = 0;
  // Returns how much longer the message is to take. It may be empty.
  std::function<Duration(const Sighting&)> watch;
  // The files that it must emit, and all the messages that are sent once some of those are kept.
  Files emitted{};
  std::function<Files(const Files& emitted)> client{};
};

// Ends the process if a rule is broken. Killed attempts leak their private memory, so see sweep.hpp.
Probes simulate(const Settings& settings, const Program& program);

}  // namespace troth::sim
