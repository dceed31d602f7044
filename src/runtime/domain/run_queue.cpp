#include "runtime/domain/run_queue.hpp"

#include <mutex>

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

void TaskHeap::push(ThreadContext& context, Task& task, std::int64_t priority, std::int64_t order) {
  entries_.extend(context);
  settle(entries_.size() - 1, {priority, order, &task});
}

Task& TaskHeap::remove(std::size_t index) {
  Task& task = at(index);
  const Entry last = entries_.items().back();
  entries_.truncate(entries_.size() - 1);
  if (index < entries_.size()) settle(index, last);
  return task;
}

void TaskHeap::settle(std::size_t hole, Entry entry) {
  const std::span<Entry> entries = entries_.items();
  for (; hole > 0 && entry.before(entries[(hole - 1) / arity]); hole = (hole - 1) / arity) {
    entries[hole] = entries[(hole - 1) / arity];
  }
  for (std::size_t first = arity * hole + 1; first < entries.size(); first = arity * hole + 1) {
    std::size_t best = first;
    for (std::size_t child = first + 1; child < std::min(first + arity, entries.size()); ++child) {
      if (entries[child].before(entries[best])) best = child;
    }
    if (!entries[best].before(entry)) break;
    entries[hole] = entries[best];
    hole = best;
  }
  entries[hole] = entry;
}

void TaskList::push(ThreadContext& context, Task& task) {
  if (size_ != 0) {
    if (size_ > capacity_) grow(context);
    slot(size_ - 1) = newest_;
  }
  newest_ = &task;
  ++size_;
}

Task& TaskList::pop_newest() {
  Task& task = *newest_;
  if (--size_ != 0) newest_ = slot(size_ - 1);
  return task;
}

void TaskList::drop_oldest(std::uint32_t count) {
  first_ += count;
  size_ -= count;
}

void TaskList::grow(ThreadContext& context) {
  const std::uint32_t capacity = std::max(32U, 2 * capacity_);
  auto** const ring = static_cast<Task**>(context.allocate(capacity * sizeof(void*)));
  for (std::uint32_t index = 0; index < capacity_; ++index) ring[index] = slot(index);
  if (ring_ != nullptr) context.deallocate(ring_, capacity_ * sizeof(void*));
  ring_ = ring;
  first_ = 0;
  capacity_ = capacity;
}

void RunQueue::publish() {
  size_.store(static_cast<std::uint32_t>(list_.size() + heap_.size()), std::memory_order_relaxed);
  const std::int64_t top = std::min(heap_.top(), list_.size() != 0 ? 0 : no_priority);
  const std::int64_t before = top_.load(std::memory_order_relaxed);
  if (top == before) return;
  // The first task must be visible before its pusher looks for sleepers.
  if (before == no_priority) {
    top_.store(top);
  } else {
    top_.store(top, std::memory_order_relaxed);
  }
}

void RunQueue::push(ThreadContext& context, std::span<Task* const> tasks) {
  prefetch_to_write(this);
  const std::lock_guard hold(lock_);
  for (Task* const task : tasks) {
    if (task->spec.priority == 0) {
      list_.push(context, *task);
    } else {
      heap_.push(context, *task, task->spec.priority, equals_ == Equals::newest_first ? --order_ : ++order_);
    }
  }
  publish();
}

// A coroutine that resumes follows a row of pointers to lines that others wrote. Each of the next few takes
// one step along it at each pop, so its misses pass while those before it run.
void RunQueue::prefetch_oldest() {
  const auto coroutine_at = [&](std::uint32_t index) {
    return index < list_.size() ? list_.at(index)->coroutine : nullptr;
  };
  if (list_.size() > 3) list_.at(3)->prefetch_record(false);
  if (const Coroutine* const third = coroutine_at(2)) prefetch_to_write<3>(third);
  if (const Coroutine* const second = coroutine_at(1)) {
    prefetch_to_write<3>(second->frame);
    prefetch_to_write<2>(second->waiter.cell);
    second->waiter.prefetch_value();
    if (second->handle_order != nullptr) prefetch_to_write(second->handle_order);
    const std::span<std::byte> events = second->history.events.items();
    if (!events.empty()) prefetch_to_write<2>(&events.back());
  }
  if (const Coroutine* const first = coroutine_at(0); first != nullptr && first->handle_order != nullptr)
    first->handle_order->prefetch_next();
}

Task* RunQueue::pop() {
  const std::lock_guard hold(lock_);
  Task* task = nullptr;
  if (list_comes_first() && equals_ == Equals::oldest_first) {
    task = list_.at(0);
    list_.drop_oldest(1);
    if (list_.size() != 0) prefetch_oldest();
  } else if (list_comes_first()) {
    task = &list_.pop_newest();
    if (list_.size() != 0) list_.newest()->prefetch_record(false);
  } else if (heap_.size() != 0) {
    task = &heap_.remove(0);
    if (heap_.size() != 0) heap_.at(0).prefetch_record(true);
  }
  publish();
  return task;
}

std::span<Task*> RunQueue::steal(std::span<Task*, largest_theft> room) {
  // A long list is a loop of spawns rather than a recursion, and is worth taking in batches.
  constexpr std::uint32_t recursion_depth = 64;
  if (!lock_.try_lock()) return {};
  const std::lock_guard hold(lock_, std::adopt_lock);
  std::uint32_t count = 0;
  if (list_comes_first()) {
    count = list_.size() > recursion_depth ? std::min<std::uint32_t>(list_.size() / 2, room.size()) : 1;
    for (std::uint32_t index = 0; index < count; ++index) room[index] = list_.at(index);
    list_.drop_oldest(count);
  } else if (heap_.size() != 0) {
    room[count++] = &heap_.remove(0);
  }
  publish();
  return room.first(count);
}

std::size_t RunQueue::steal_more(std::span<Task*> room) {
  if (size() <= 2 * room.size() || !lock_.try_lock()) return 0;
  const std::lock_guard hold(lock_, std::adopt_lock);
  const std::size_t count = std::min(room.size(), heap_.size() / 2);
  for (Task*& task : room.first(count)) task = &heap_.remove(0);
  publish();
  return count;
}

void RunQueue::shed(std::size_t skip, const std::function<Verdict(Task&)>& judge) {
  const std::lock_guard hold(lock_);
  Verdict verdict = Verdict::stays;
  const auto shed_heap = [&] {
    const std::size_t passed = std::min(skip, heap_.size());
    skip -= passed;
    for (std::size_t index = heap_.size() - passed; index-- > 0 && verdict != Verdict::stop;) {
      verdict = judge(heap_.at(index));
      if (verdict == Verdict::leaves) heap_.remove(index);
    }
  };
  const bool heap_is_last = heap_.top() > 0;
  if (heap_is_last) shed_heap();
  const auto first = static_cast<std::uint32_t>(std::min<std::size_t>(skip, list_.size()));
  skip -= first;
  std::uint32_t gaps = 0;
  for (std::uint32_t index = first; index < list_.size() && verdict != Verdict::stop; ++index) {
    verdict = judge(*list_.at(index));
    if (verdict != Verdict::leaves) continue;
    list_.at(index) = nullptr;
    gaps = index + 1;
  }
  // Those that stay close up towards the newer end.
  for (std::uint32_t index = gaps; index-- > 0;) {
    if (Task* const task = list_.at(index)) list_.at(--gaps) = task;
  }
  list_.drop_oldest(gaps);
  if (!heap_is_last) shed_heap();
  publish();
}

}  // namespace troth::runtime
