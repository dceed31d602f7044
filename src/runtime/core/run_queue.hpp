// Ready tasks, most urgent first and newest first among equals. Any thread of the domain may use one.
//
// Tasks of priority 0, which is all of a program without hints, lie in a list whose oldest end thieves take.
#pragma once

#include <functional>

#include "runtime/core/shared_vector.hpp"
#include "runtime/core/task.hpp"

namespace troth::runtime {

class Actor;

inline constexpr std::int64_t no_priority = INT64_MAX;

// Orders tasks by priority, then by a number of the caller's choice. Smaller comes first.
class TaskHeap {
 public:
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::int64_t top() const {
    return entries_.empty() ? no_priority : entries_.items()[0].priority;
  }
  [[nodiscard]] Task& at(std::size_t index) const { return *entries_.items()[index].task; }
  void push(Actor& actor, Task& task, std::int64_t order);
  Task& remove(std::size_t index);

 private:
  struct Entry {
    std::int64_t priority;
    std::int64_t order;
    Task* task;

    [[nodiscard]] bool before(const Entry& other) const {
      return priority != other.priority ? priority < other.priority : order < other.order;
    }
  };

  void settle(std::size_t hole, Entry entry);

  SharedVector<Entry> entries_;
};

class RunQueue {
 public:
  // The most urgent priority here, or no_priority. Sequentially consistent, for the protocol of sleep.
  [[nodiscard]] std::int64_t top() const { return top_.load(); }
  [[nodiscard]] std::size_t size() const { return size_.load(std::memory_order_relaxed); }

  void push(Actor& actor, Task& task);
  Task* pop();
  // For a thief: the most urgent task, or else a share of the oldest, chained by `newer`.
  Task* steal();
  // For another domain: offers `take` up to `limit` of the tasks that would wait longest. Those that it
  // accepts leave the queue, and it must not touch a queue itself.
  void shed(std::size_t limit, const std::function<bool(Task&)>& take);

 private:
  void unlink(Task& task);
  void publish();

  // Thieves poll this line, so it changes only when the top does.
  alignas(64) std::atomic<std::int64_t> top_{no_priority};
  alignas(64) SpinLock lock_;
  std::atomic<std::uint32_t> size_{0};
  std::uint32_t listed_ = 0;
  Task* newest_ = nullptr;
  Task* oldest_ = nullptr;
  std::int64_t order_ = 0;
  TaskHeap heap_;
};

}  // namespace troth::runtime
