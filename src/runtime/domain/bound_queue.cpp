#include "runtime/domain/bound_queue.hpp"

namespace troth::runtime {

void BoundQueue::empty_ring(ThreadContext& context) {
  const std::uint64_t head = head_.load(relaxed);
  const std::size_t taken = tail_.load(relaxed) - head;
  const auto place_at = [&](std::size_t index) -> Place& { return ring_[(head + index) % ring_.size()]; };
  for (std::size_t index = 0; index < taken; index += detail::line_bytes / sizeof(Place))
    prefetch_to_write(&place_at(index));
  std::array<Task*, std::tuple_size_v<decltype(ring_)>> tasks;  // NOLINT(*-member-init)
  std::size_t count = 0;
  for (; count < taken; ++count) {
    Place& place = place_at(count);
    Waiter* const waiter = place.waiter.load(std::memory_order_acquire);
    if (waiter == nullptr) break;
    waiter->likely_value = place.likely_value;
    place.waiter.store(nullptr, relaxed);
    tasks[count] = waiter->task;
  }
  if (count == 0) return;
  queue_.push(context, std::span(tasks).first(count));
  head_.store(head + count, std::memory_order_release);
}

}  // namespace troth::runtime
