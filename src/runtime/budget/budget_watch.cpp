#include "runtime/budget/budget_watch.hpp"

namespace troth::runtime {
namespace {

// Small allocations may overdraw the budget for a while, and by an eighth or this much.
constexpr std::chrono::seconds longest_overdraft{3};
constexpr std::size_t small_overdraft_bytes = std::size_t{16} << 20;
constexpr std::chrono::milliseconds reclaim_interval{20};
// Reclaiming may take one part in this many of the time.
constexpr int reclaim_share = 20;
// Free pages are kept for the next stage this long, and some for good.
constexpr std::chrono::seconds longest_unused{4};
constexpr std::size_t least_spare_bytes = std::size_t{32} << 20;
constexpr std::size_t return_step_bytes = std::size_t{64} << 20;

}  // namespace

// The program's own allocations, and other jobs, may need what an earlier stage has freed.
void BudgetWatch::return_unused_pages(Instant now) {
  memory::Heap& heap = domain_.heap;
  const std::size_t resident = heap.resident_bytes();
  const std::size_t kept = heap.used_bytes() / 2 * 3 + least_spare_bytes;
  unused_since_ = resident > kept ? std::min(unused_since_, now) : Instant::max();
  if (resident <= kept || now - unused_since_ < longest_unused || now < next_reclaim_) return;
  heap.return_free_pages(std::max(kept, resident - std::min(resident, return_step_bytes)));
  if (heap.resident_bytes() >= resident) unused_since_ = now;
  next_reclaim_ = now + reclaim_share * (domain_.clock.now() - now);
}

void BudgetWatch::tend(Instant now) {
  Budget& budget = domain_.budget;
  budget.limit_resident_heap();
  domain_.attempt.disk->follow_heap(domain_.heap.resident_bytes() + domain_.cells.resident_bytes(),
                                    !domain_.links.restoring.load());
  const std::int64_t unfinished = domain_.total(&WorkerState::unfinished);
  budget.count_unfinished(unfinished);
  const bool is_short = budget.used() > budget.tight();
  if (std::exchange(was_short_, is_short) || is_short) budget.follow_trickle(unfinished);
  if (is_short) context_.trim();
  if (now >= next_reclaim_ && (is_short || budget.held_tasks() != 0 || budget.has_excess_pages())) {
    budget.reclaim();
    next_reclaim_ = now + std::max<Duration>(reclaim_interval, reclaim_share * (domain_.clock.now() - now));
  }
  return_unused_pages(now);
  // First, since the memory is freed before this falls.
  const bool is_kept = domain_.cut.keeps_memory.load();
  const std::size_t used = budget.used();
  const std::uint64_t evicted = domain_.store.evicted_bytes.load(relaxed);
  if (used < budget.limit() / 2 && budget.ceiling_is_raised() && budget.held_tasks() == 0)
    budget.restore_ceiling();
  if (used <= budget.limit()) {
    over_budget_since_ = Instant::max();
    return room_.renew();
  }
  if (std::exchange(evicted_bytes_, evicted) != evicted) room_.renew();
  // What a checkpoint keeps comes back soon: it is written or given up.
  const bool room_is_coming = (!domain_.links.restoring.load() && room_.ask(1)) || is_kept;
  over_budget_since_ = room_is_coming ? now : std::min(over_budget_since_, now);
  const std::size_t allowed =
      std::max(budget.limit() / 8, small_overdraft_bytes) + (room_is_coming ? budget.limit() : 0);
  const bool too_far = used - budget.limit() > allowed;
  if (too_far || now - over_budget_since_ > longest_overdraft) budget.fail(used);
}

}  // namespace troth::runtime
