// The newest spawns of a running task, which its worker has not yet submitted.
//
// The worker adds them with plain stores and takes them all with one atomic update. The agent takes those of
// a task that goes on computing. Counts only grow, and a slot is reused only once it has been taken, so
// whoever moves `taken_` has read the right tasks.
#pragma once

#include <array>
#include <atomic>
#include <span>

#include "runtime/domain/task.hpp"

namespace troth::runtime {

class KeptSpawns {
 public:
  static constexpr std::size_t capacity = 4;
  using Room = std::array<Task*, capacity>;

  // How many there have ever been.
  [[nodiscard]] std::uint64_t added() const { return added_.load(std::memory_order_acquire); }
  // Acquire: the agent has finished reading the slots that it took.
  [[nodiscard]] std::size_t size() const { return added() - taken_.load(std::memory_order_acquire); }

  // For the worker. Requires: size() < capacity.
  void add(Task& task) {
    const std::uint64_t count = added_.load(std::memory_order_relaxed);
    slots_[count % capacity].store(&task, std::memory_order_relaxed);
    added_.store(count + 1, std::memory_order_release);
  }

  // Takes those that are left of the first `end`, oldest first. Requires: end <= added().
  std::span<Task*> take(std::uint64_t end, Room& room) {
    for (std::uint64_t first = taken_.load(std::memory_order_acquire); first < end;) {
      const std::span<Task*> tasks = std::span(room).first(end - first);
      for (std::size_t i = 0; i < tasks.size(); ++i)
        tasks[i] = slots_[(first + i) % capacity].load(std::memory_order_relaxed);
      if (taken_.compare_exchange_strong(first, end, std::memory_order_acq_rel)) return tasks;
    }
    return {};
  }

 private:
  std::atomic<std::uint64_t> added_{0};
  std::atomic<std::uint64_t> taken_{0};
  std::array<std::atomic<Task*>, capacity> slots_{};
};

}  // namespace troth::runtime
