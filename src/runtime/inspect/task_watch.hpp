// Sees whether a domain's running tasks show progress. The keepers stop an attempt for one that does not; see
// keeper/rules/stuck_watch.hpp.
//
// A task shows progress if it spawns, sets or awaits, or if its thread computes, reads or writes. The
// program's own threads and child processes count for each task that may be waiting for them.
#pragma once

#include <map>

#include "launch/stillness.hpp"
#include "runtime/domain/thread_sight.hpp"
#include "runtime/inspect/peek.hpp"

namespace troth::runtime {

class TaskWatch {
 public:
  TaskWatch(const Domain& domain, std::string machine);

  // For one thread, which need not hold the agent. Call it once a second or more.
  const launch::Stillness& look();
  // Whether the program has any thread or process of its own.
  [[nodiscard]] static bool has_helpers(const Domain& domain);

 private:
  // What a thread has done since the last look.
  enum class Life : std::uint8_t { still, stirs, moves_data, computes };
  // Of one worker.
  struct Watch {
    std::array<std::int64_t, 3> counts{};  // which change as its task goes on or ends
    std::uint64_t task_name = 0;
    Duration age{};  // of that task, on this worker
    Duration without_progress{};
  };
  // The liveliest of each kind.
  struct Helpers {
    Life threads = Life::still;
    Life processes = Life::still;
  };

  launch::Stillness look_at(const WorkerState& thread, Watch& watch, std::optional<Helpers>& helpers);
  Life life_of_task(int thread, std::optional<Helpers>& helpers);
  Life life_of_thread(int id, const ThreadSight& sight);
  // With their descendants.
  Life life_of_processes(const std::vector<int>& children);
  Helpers look_at_helpers();

  const Domain& domain_;
  const std::string machine_;
  std::vector<Watch> watches_;
  Instant looked_at_;
  Duration elapsed_{};  // between the last two looks
  Duration passed_{};   // the part of that which counts for a task
  std::map<int, ThreadSight> sights_;
  std::map<int, ThreadSight> earlier_sights_;
  launch::Stillness stillness_;
};

}  // namespace troth::runtime
