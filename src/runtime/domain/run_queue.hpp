// Ready tasks, most urgent first and as a rule newest first among equals.
// Any thread of the domain may use one.
//
// Tasks of priority 0, which is all of a program without hints, lie in a list whose oldest end thieves take.
// A queue never writes to a task, so a task that passes through one stays in the cache that it was in.
#pragma once

#include <array>
#include <functional>

#include "runtime/domain/shared_vector.hpp"
#include "runtime/domain/task.hpp"

namespace troth::runtime {

class ThreadContext;

inline constexpr std::int64_t no_priority = INT64_MAX;

// Orders tasks by a priority, then by a number of the caller's choice. Smaller comes first.
class TaskHeap {
 public:
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::int64_t top() const {
    return entries_.empty() ? no_priority : entries_.items()[0].priority;
  }
  [[nodiscard]] Task& at(std::size_t index) const { return *entries_.items()[index].task; }
  [[gnu::noinline]] void push(ThreadContext& context, Task& task, std::int64_t priority, std::int64_t order);
  [[gnu::noinline]] Task& remove(std::size_t index);

 private:
  friend class Peek;

  struct Entry {
    std::int64_t priority;
    std::int64_t order;
    Task* task;

    [[nodiscard]] bool before(const Entry& other) const {
      return priority != other.priority ? priority < other.priority : order < other.order;
    }
  };

  // Half the levels of a binary heap, and so half the cache misses that wait for one another.
  static constexpr std::size_t arity = 4;

  void settle(std::size_t hole, Entry entry);

  SharedVector<Entry> entries_;
};

// Tasks in the order of their arrival. The newest lies outside the array, which a list of one never touches.
class TaskList {
 public:
  [[nodiscard]] std::uint32_t size() const { return size_; }
  // These require a task. Index 0 is the oldest.
  [[nodiscard]] Task* newest() const { return newest_; }
  Task*& at(std::uint32_t index) { return index + 1 == size_ ? newest_ : slot(index); }
  Task& pop_newest();
  void drop_oldest(std::uint32_t count);
  void push(ThreadContext& context, Task& task);

 private:
  Task*& slot(std::uint32_t index) { return ring_[(first_ + index) & (capacity_ - 1)]; }
  [[gnu::noinline]] void grow(ThreadContext& context);

  Task* newest_ = nullptr;
  std::uint32_t size_ = 0;
  std::uint32_t first_ = 0;
  Task** ring_ = nullptr;
  std::uint32_t capacity_ = 0;  // a power of two
};

class alignas(64) RunQueue {
 public:
  static constexpr std::size_t largest_theft = 64;

  enum class Equals : std::uint8_t { newest_first, oldest_first };
  explicit RunQueue(Equals equals = Equals::newest_first) : equals_(equals) {}

  // The most urgent priority here, or no_priority. Sequentially consistent, for the protocol of sleep.
  [[nodiscard]] std::int64_t top() const { return top_.load(); }
  [[nodiscard]] std::size_t size() const { return size_.load(std::memory_order_relaxed); }

  void push(ThreadContext& context, Task& task) { push(context, std::array{&task}); }
  void push(ThreadContext& context, std::span<Task* const> tasks);
  Task* pop();
  // For a thief: the most urgent task, or else a share of the oldest. Returns the part of `room` that it
  // used.
  std::span<Task*> steal(std::span<Task*, largest_theft> room);
  // More of the most urgent, if there are many. Returns how much of `room` it used.
  std::size_t steal_more(std::span<Task*> room);
  // For another domain: shows `judge` the tasks, from about the last to run, after passing over `skip` of
  // them. It must not touch a queue itself.
  enum class Verdict : std::uint8_t { stays, leaves, stop };
  void shed(std::size_t skip, const std::function<Verdict(Task&)>& judge);

 private:
  friend class Peek;

  [[nodiscard]] bool list_comes_first() const { return list_.size() != 0 && heap_.top() > 0; }
  [[gnu::noinline]] void prefetch_oldest();
  void publish();

  // All that a task's passage through an empty queue needs is in the first cache line.
  std::atomic<std::int64_t> top_{no_priority};
  SpinLock lock_;
  const Equals equals_;
  std::atomic<std::uint32_t> size_{0};
  TaskHeap heap_;
  TaskList list_;
  std::int64_t order_ = 0;
};

}  // namespace troth::runtime
