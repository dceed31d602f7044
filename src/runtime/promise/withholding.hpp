// How any thread of a trunk's first domain hands a marked task to job/groups.hpp.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// A stage that follows can only join tasks that are withheld already. After a restore those come in any
// order, and their results may have their homes anywhere.
inline bool is_worth_withholding(const Domain& domain, const Task& task) {
  // A restore leaves a task where it was loaded if its cold arguments do not fit in memory.
  if (!is_withheld(domain, task.spec) || domain.index != 0) return false;
  if ((task.spec.flags & TaskSpec::follows) == 0) return true;
  const bool is_restored = task.result->address.creator < domain.attempt.space_of(0);
  const auto may_be_theirs = [&](const Handle& handle) {
    return handle.cell != nullptr && (is_restored || !handle.cell->away) && !handle.cell->is_set();
  };
  return (is_restored || domain.withheld_tasks.load() != 0) &&
         std::ranges::any_of(task.arguments->handles(), may_be_theirs);
}

[[gnu::noinline]] inline void withhold(ThreadContext& context, Task& task) {
  Domain& domain = context.domain();
  auto* const entry =
      new (context.allocate(sizeof(Waiter))) Waiter{domain.newly_withheld.load(), &task, nullptr};
  domain.withheld_tasks.fetch_add(1);
  while (!domain.newly_withheld.compare_exchange_weak(entry->next, entry)) {
  }
}

}  // namespace troth::runtime
