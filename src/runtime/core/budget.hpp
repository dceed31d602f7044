// Keeps a domain within its memory budget.
//
// Near the limit, a task whose kind has been seen to write more than this task reads is held back. Held tasks
// resume in order of priority and then of spawning, as room appears or when the whole job has nothing else to
// run. So consumers catch up with producers, and only live data that cannot fit is an error.
#pragma once

#include <string>

#include "runtime/core/run_queue.hpp"

namespace troth::runtime {

struct Domain;

class Budget {
 public:
  // Smaller allocations and outputs are not worth a look at the shared counters.
  static constexpr std::size_t notable_bytes = 4096;

  Budget(std::size_t limit_bytes, Domain& domain) : limit_(limit_bytes), domain_(domain) {}

  [[nodiscard]] std::size_t limit() const { return limit_; }
  [[nodiscard]] std::size_t used() const;
  // Beyond this, tasks are held back and copies are evicted.
  [[nodiscard]] std::size_t tight() const { return limit_ / 4 * 3; }
  [[nodiscard]] std::size_t held_tasks() const { return held_count_.load(std::memory_order_relaxed); }
  [[nodiscard]] std::string shortage(std::size_t needed_bytes) const;

  // Returns the bytes reserved for the task, to be given to finish(); or nothing, having kept the task.
  std::optional<std::size_t> admit(Actor& actor, Task& task);
  void finish(std::size_t reserved_bytes) { reserved_.fetch_sub(reserved_bytes, std::memory_order_relaxed); }
  // The first held task, if its output would leave memory below `ceiling`.
  Task* resume(std::size_t ceiling);
  // Blocks a task's allocation while others may still free what it needs. Throws if they do not.
  void wait_for_room(std::size_t bytes);

 private:
  [[nodiscard]] std::size_t expected_bytes(const Task& task) const;

  const std::size_t limit_;
  Domain& domain_;
  alignas(64) std::atomic<std::size_t> held_count_{0};
  alignas(64) std::atomic<std::size_t> reserved_{0};
  SpinLock lock_;
  TaskHeap held_;
};

}  // namespace troth::runtime
