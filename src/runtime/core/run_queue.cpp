#include "runtime/core/run_queue.hpp"

#include <mutex>

#include "runtime/core/actor.hpp"

namespace troth::runtime {

void TaskHeap::push(Actor& actor, Task& task, std::int64_t order) {
  entries_.extend(actor);
  settle(entries_.size() - 1, {task.spec.priority, order, &task});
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
  for (; hole > 0 && entry.before(entries[(hole - 1) / 2]); hole = (hole - 1) / 2) {
    entries[hole] = entries[(hole - 1) / 2];
  }
  for (std::size_t child = 2 * hole + 1; child < entries.size(); child = 2 * hole + 1) {
    if (child + 1 < entries.size() && entries[child + 1].before(entries[child])) ++child;
    if (!entries[child].before(entry)) break;
    entries[hole] = entries[child];
    hole = child;
  }
  entries[hole] = entry;
}

void RunQueue::publish() {
  size_.store(static_cast<std::uint32_t>(listed_ + heap_.size()), std::memory_order_relaxed);
  const std::int64_t top = std::min(heap_.top(), listed_ != 0 ? 0 : no_priority);
  const std::int64_t before = top_.load(std::memory_order_relaxed);
  if (top == before) return;
  // The first task must be visible before its pusher looks for sleepers.
  if (before == no_priority) {
    top_.store(top);
  } else {
    top_.store(top, std::memory_order_relaxed);
  }
}

void RunQueue::unlink(Task& task) {
  (task.newer != nullptr ? task.newer->older : newest_) = task.older;
  (task.older != nullptr ? task.older->newer : oldest_) = task.newer;
  --listed_;
}

void RunQueue::push(Actor& actor, Task& task) {
  const std::lock_guard hold(lock_);
  if (task.spec.priority == 0) {
    task.newer = nullptr;
    task.older = newest_;
    (newest_ != nullptr ? newest_->newer : oldest_) = &task;
    newest_ = &task;
    ++listed_;
  } else {
    heap_.push(actor, task, --order_);
  }
  publish();
}

Task* RunQueue::pop() {
  const std::lock_guard hold(lock_);
  Task* task = nullptr;
  if (newest_ != nullptr && heap_.top() > 0) {
    task = newest_;
    unlink(*task);
  } else if (heap_.size() != 0) {
    task = &heap_.remove(0);
  }
  publish();
  return task;
}

Task* RunQueue::steal() {
  // A long list is a loop of spawns rather than a recursion, and is worth taking in batches.
  constexpr std::uint32_t recursion_depth = 64;
  constexpr std::uint32_t batch = 32;
  if (!lock_.try_lock()) return nullptr;
  const std::lock_guard hold(lock_, std::adopt_lock);
  Task* first = nullptr;
  if (oldest_ != nullptr && heap_.top() > 0) {
    first = oldest_;
    Task* last = nullptr;
    for (std::uint32_t left = listed_ > recursion_depth ? batch : 1; left > 0; --left) {
      last = oldest_;
      unlink(*last);
    }
    last->newer = nullptr;
  } else if (heap_.size() != 0) {
    first = &heap_.remove(0);
    first->newer = nullptr;
  }
  publish();
  return first;
}

void RunQueue::shed(std::size_t limit, const std::function<bool(Task&)>& take) {
  const std::lock_guard hold(lock_);
  for (Task* task = oldest_; task != nullptr && limit > 0; --limit) {
    Task* const next = task->newer;
    if (take(*task)) unlink(*task);
    task = next;
  }
  for (std::size_t index = heap_.size(); index-- > 0 && limit > 0; --limit) {
    if (index < heap_.size() && take(heap_.at(index))) heap_.remove(index);
  }
  publish();
}

}  // namespace troth::runtime
