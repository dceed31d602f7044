// Looks at a domain's memory at every tick, on behalf of the small allocations, which do not ask the budget.
#pragma once

#include "runtime/budget/disk_worker.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {

class BudgetWatch {
 public:
  explicit BudgetWatch(ThreadContext& context) : context_(context), domain_(context.domain()) {
    domain_.budget.limit_resident_heap();
  }

  // Gives free pages back while memory is short or they have lain unused, and ends a job that stays over its
  // budget.
  void tend(Instant now);

 private:
  void return_unused_pages(Instant now);

  ThreadContext& context_;
  Domain& domain_;
  RoomRequest room_{domain_};
  std::uint64_t evicted_bytes_ = 0;
  bool was_short_ = false;
  Instant next_reclaim_;
  Instant unused_since_ = Instant::max();
  Instant over_budget_since_ = Instant::max();
};

}  // namespace troth::runtime
