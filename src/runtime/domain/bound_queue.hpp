// The ready tasks that only one worker may run. No thief relieves it, so they take turns.
//
// Queueing a coroutine from another core would move four cache lines there and back: its waiter, its task,
// and the queue's two. So a setter only leaves the waiter's address in a ring, and the worker does the rest.
// A place in the ring counts as a ready task from the moment that it is taken; see task/models/wakes.pml.
#pragma once

#include "runtime/domain/run_queue.hpp"

namespace troth::runtime {

class BoundQueue {
 public:
  // As RunQueue::top().
  [[nodiscard]] std::int64_t top() const {
    const std::int64_t queued = queue_.top();
    return queued <= 0 || in_ring() == 0 ? queued : 0;
  }
  [[nodiscard]] std::size_t size() const { return in_ring() + queue_.size(); }

  void push(ThreadContext& context, Task& task) { queue_.push(context, task); }
  // For a coroutine of priority 0 whose value has been set. Returns false if the ring is full.
  bool try_wake(Waiter& waiter, const Parcel* value) {
    prefetch_to_write(&tail_);
    // Acquire: the worker has emptied the places before this one.
    const std::uint64_t head = head_.load(std::memory_order_acquire);
    for (std::uint64_t tail = tail_.load(relaxed); tail - head < ring_.size();) {
      prefetch_to_write(&ring_[tail % ring_.size()]);
      if (!tail_.compare_exchange_weak(tail, tail + 1)) continue;
      Place& place = ring_[tail % ring_.size()];
      place.likely_value = Waiter::hint_for(value, value != nullptr ? value->total_bytes : 0);
      place.waiter.store(&waiter, std::memory_order_release);
      return true;
    }
    return false;
  }

  // Only for its worker. It may be null although top() is not, while a setter has yet to fill its place.
  Task* pop(ThreadContext& context) {
    if (queue_.top() > 0 || ++pops_ % pops_between_looks == 0) empty_ring(context);
    return queue_.pop();
  }

 private:
  // Each look at the ring takes its lines from the setters.
  static constexpr std::uint32_t pops_between_looks = 16;

  struct Place {
    std::atomic<Waiter*> waiter{nullptr};
    std::uintptr_t likely_value = 0;
  };

  [[nodiscard]] std::size_t in_ring() const {
    const std::uint64_t head = head_.load();
    return tail_.load() - head;
  }
  [[gnu::noinline]] void empty_ring(ThreadContext& context);

  RunQueue queue_{RunQueue::Equals::oldest_first};
  std::uint32_t pops_ = 0;
  alignas(64) std::atomic<std::uint64_t> head_{0};
  std::atomic<std::uint64_t> tail_{0};
  alignas(64) std::array<Place, 128> ring_;
};

}  // namespace troth::runtime
