// How any thread of a trunk's first domain hands a marked task to job/groups.hpp.
#pragma once

#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

// A stage that follows can only join tasks that are withheld already.
inline bool is_worth_withholding(const Domain& domain, const Task& task) {
  // A restore leaves a task where it was loaded if its cold arguments do not fit in memory.
  if (!is_withheld(domain, task.spec) || domain.index != 0) return false;
  const auto may_be_theirs = [](const Handle& handle) {
    return handle.cell != nullptr && !handle.cell->away && !handle.cell->is_set();
  };
  return (task.spec.flags & TaskSpec::follows) == 0 ||
         (domain.withheld_tasks.load() != 0 && std::ranges::any_of(task.arguments->handles(), may_be_theirs));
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
