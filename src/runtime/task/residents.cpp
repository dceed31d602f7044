#include "runtime/task/residents.hpp"

namespace troth::runtime {

bool Residents::deal_to_emptiest(Task& task) {
  std::optional<std::uint32_t>& brief_at = was_brief_at(task.spec.kind);
  if (brief_at && now() - *brief_at < trusted_microseconds) return false;
  brief_at.reset();  // the clock wraps
  Scheduler& scheduler = context_.domain().scheduler;
  // One round for each resident. A series of brief coroutines would otherwise be sent away for ever.
  if (newest_->dealt + 1 >= scheduler.workers_each_node()) return false;
  const auto [emptiest, fewest] = scheduler.emptiest_worker(thread_, context_.domain().clock.now());
  fair_share_ = fewest + fewest / 16;
  if (emptiest == thread_ || count_.get() <= fair_share_) return false;
  ++newest_->dealt;
  scheduler.deal(context_, emptiest, task);
  return true;
}

bool Residents::deal_to_idle(Task& task) {
  Scheduler& scheduler = context_.domain().scheduler;
  const std::uint32_t idle = scheduler.emptiest_idle_worker(thread_);
  if (idle != thread_) scheduler.deal(context_, idle, task);
  return idle != thread_;
}

}  // namespace troth::runtime
