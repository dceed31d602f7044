#include "keeper/coordinator/attempts/job_progress.hpp"

#include <algorithm>

namespace troth::keeper {

namespace {

double seconds_of(Duration time) { return std::chrono::duration<double>(time).count(); }

// The share of the job that one machine has yet to do in turn, if `width` parts run at once, the furthest
// first.
double longest_turn(const launch::PartProgress& parts, std::size_t width) {
  std::string levels = parts.levels;
  levels.resize(parts.count, launch::PartProgress::nothing);
  std::ranges::sort(levels);
  double left = 0;
  for (std::size_t index = 0; index < levels.size(); index += width)
    left += launch::PartProgress::everything - levels[index];
  return left / (launch::PartProgress::everything - launch::PartProgress::nothing) / parts.count;
}

}  // namespace

void JobProgress::note(const Tally& tally, Instant at) {
  since_ = {tally.tasks, tally.work_seconds, tally.fraction, start_.parts};
  since_.parts.include(tally.parts);
  since_.fraction = std::max(since_.fraction, since_.parts.fraction());
  note_groups(tally.groups, at);
  if (since_.fraction <= std::max({0.0, start_.fraction, latest_.fraction})) return;
  if (first_.fraction >= 0 && group_seconds_ > 0)
    by_groups_ = {by_groups_.fraction + since_.fraction - latest_.fraction,
                  by_groups_.seconds + group_seconds_};
  group_seconds_ = 0;
  latest_ = {since_.fraction, at};
  if (first_.fraction < 0) first_ = latest_;
}

void JobProgress::note_groups(const GroupTally& groups, Instant at) {
  group_seconds_ += static_cast<double>(groups_at_once()) * seconds_of(at - std::exchange(heard_at_, at));
  groups_ = groups;
  // A finished group's tasks leave its dispatcher's count a moment before they enter the trunk's.
  const std::uint64_t run = since_.tasks + groups.tasks + groups.tasks_rerun;
  if (run < most_run_ && groups.done > done_by_then_) return;
  most_run_ = run;
  done_by_then_ = groups.done;
}

// 0 unless the job tells its groups' progress apart.
std::size_t JobProgress::groups_at_once() const {
  return since_.parts.count >= groups_.running ? groups_.running : 0;
}

void JobProgress::describe(Json& summary, Instant now) const {
  const Effort effort = total();
  summary.update({{"tasks", effort.tasks}, {"progress", nullptr}, {"seconds_left", nullptr}});
  if (effort.fraction >= 0) summary["progress"] = effort.fraction;
  if (const std::optional<double> left = seconds_left(now)) summary["seconds_left"] = *left;
}

std::optional<double> JobProgress::seconds_left(Instant now) const {
  if (latest_.fraction <= first_.fraction || (groups_.recovering > 0 && groups_.running == 0))
    return std::nullopt;
  // A group keeps its pace when another's machine is lost, and that other then waits for its turn.
  const double needed =
      groups_at_once() > 0 && by_groups_.fraction > 0
          ? by_groups_.seconds / by_groups_.fraction * longest_turn(since_.parts, groups_at_once())
          : seconds_of(latest_.at - first_.at) / (latest_.fraction - first_.fraction) *
                (1 - latest_.fraction);
  // A job that has been silent for longer than it should have needed is not about to end.
  const double left = needed - seconds_of(now - latest_.at);
  return left >= 0 ? std::optional(left) : std::nullopt;
}

}  // namespace troth::keeper
