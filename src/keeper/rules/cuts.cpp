#include "keeper/rules/cuts.hpp"

#include <cmath>

#include "base/plant.hpp"
#include "base/require.hpp"
#include "base/seconds.hpp"
#include "control/policy.hpp"

namespace troth::keeper {

// Machines often come several at a time, and so do urgent jobs.
Demand demand_to_grow() {
  return {.reason = stopped_to_grow,
          .delay = std::chrono::seconds(2),
          .patience = FinalCut::longest_patience / 3,
          .forced = false,
          .keeps_machines = true};
}

Demand demand_for(Leave leave, std::string reason) {
  Demand demand{
      .reason = std::move(reason), .forced = leave != Leave::retire, .awaits_tasks = leave == Leave::hold};
  if (leave != Leave::yield)
    demand.patience = leave == Leave::notice ? to_duration(HUGE_VAL) : FinalCut::longest_patience;
  return demand;
}

void record_cut(JobRecord& record, const Checkpoint& cut, bool is_young) {
  if (!is_young || planted<"young-cut-committed">) {
    record.checkpoint = cut;
    record.young = {};
    ++record.checkpoints;
    return;
  }
  require(record.checkpoint.attempt != 0, "a young cut has no checkpoint beside it");
  if (record.young.cut.attempt == 0)
    record.young = {{}, record.checkpoint_seconds, record.checkpoint_at, record.checkpoint_effort};
  record.young.cut = cut;
  ++record.young_cuts;
}

void drop_young_cut(JobRecord& record) {
  if (record.young.cut.attempt == 0 || planted<"bad-young-cut-kept">) return;
  const YoungCut young = std::exchange(record.young, {});
  record.checkpoint_seconds = young.committed_seconds;
  record.checkpoint_at = young.committed_at;
  record.checkpoint_effort = young.committed_effort;
}

void drop_checkpoint(JobRecord& record) {
  record.checkpoint = {};
  record.young = {};
  record.checkpoint_seconds = 0;
}

bool Cuts::is_pending(const Tally& tally, std::size_t machines) const {
  return tally.epoch > settled_epoch_ && tally.is_pending &&
         (all_safe(tally, machines) || (planted<"pending-cut-unaudited"> && all_safe(tally, machines - 1)));
}

bool Cuts::is_safe(const Tally& tally, std::size_t machines) const {
  return (tally.epoch > settled_epoch_ || promotes(tally)) &&
         (!tally.is_pending || planted<"pending-cut-committed">)&&(
             all_safe(tally, machines) ||
             (planted<"young-cut-unaudited"> && tally.is_young && all_safe(tally, machines - 1)));
}

// A checkpoint passes running tasks, so by itself it shows nothing. But work that rests, as for a message,
// has nothing to get past.
bool Cuts::commit(const Tally& tally, Instant now) {
  const bool is_promoted = promotes(tally);
  young_epoch_ = tally.is_young ? std::optional(tally.epoch) : std::nullopt;
  if (!tally.is_young) saved_at_ = now;
  if (is_promoted) return false;
  settled_epoch_ = tally.epoch;
  const std::optional<std::uint64_t> before = std::exchange(tasks_at_commit_, tally.tasks);
  const bool rests = before && tally.passing_epoch != tally.epoch && tally.ready == tally.groups.ready;
  return tally.tasks != before.value_or(0) || rests;
}

// Only running again brings back a history that a disk refused. That is a sure loss against a possible one,
// so it must be small.
bool Cuts::should_regain_histories(const Tally& tally, Instant now) const {
  constexpr Duration most_undone = std::chrono::minutes(10);
  return tally.histories_would_fit && !tally.histories_would_not_fit && now < saved_at_ + most_undone;
}

Cuts::Outcome Cuts::give_way(const std::optional<Demand>& demand, FinalCut::Facts facts, Signal& signal) {
  facts.at_stake = facts.now - saved_at_;
  facts.settled_epoch = settled_epoch_;
  const FinalCut::Step step = final_cut_.decide(demand ? &*demand : nullptr, facts);
  if (step == FinalCut::Step::stop) return facts.has_worked ? Outcome::unsaved : Outcome::saved;
  signal.paused = step == FinalCut::Step::pause;
  return Outcome::goes_on;
}

Cuts::Outcome Cuts::give_way_at_commit(const std::optional<Demand>& demand, std::int64_t epoch,
                                       const Tally& tally, bool is_young) const {
  if (is_young && demand && !demand->keeps_machines && !planted<"young-cut-ends-a-hold">)
    return Outcome::goes_on;
  const bool passed_task = tally.passing_epoch == epoch;
  if (!demand || !final_cut_.ends_with(epoch, tally.final_epoch) || (passed_task && demand->awaits_tasks))
    return Outcome::goes_on;
  // A short task is passed too, if it has lost its core for a moment.
  return passed_task && tally.longest_task_seconds >= 1 ? Outcome::unsaved : Outcome::saved;
}

}  // namespace troth::keeper
