// What a job reports of its groups, through all its attempts and dispatchers.
#include <algorithm>

#include "keeper/coordinator/attempts/job.hpp"

namespace troth::keeper {

// A dispatcher counts through the trunk's attempts, but a new one begins afresh.
void Job::note_groups(GroupTally latest) {
  if (latest.dispatcher.empty() || !allows_groups()) return;
  if (latest.dispatcher != record_.groups.dispatcher) {
    GroupTally& last = record_.groups;
    last.tasks_rerun += last.tasks - std::min(last.tasks, latest.tasks);
    // The trunk asks again for the results that its checkpoint lacks.
    const std::uint64_t asked_again = std::max(latest.done + latest.out, last.out) - last.out;
    last.done -= std::min(asked_again, last.done - std::min(last.done, record_.groups_saved));
    record_.earlier_groups = last;
  }
  latest.add_events_of(record_.earlier_groups);
  if (latest.done < record_.groups.done) return;  // the result has overtaken it
  latest.keep_events_of(record_.groups);
  const GroupTally before = std::exchange(record_.groups, latest);
  if (!current_) return;
  if (latest.cut_short > before.cut_short && current_->is_running()) note_unsaved_groups();
  history().note_group_tasks(record_.attempts - record_.narrowings > 1 ? latest.tasks : 0);
  const double silent_at = latest.restarts > before.restarts ? current_->take_silent_crew() : 0;
  history().note_group_losses(before, latest, count_tasks(), silent_at, unix_seconds());
}

bool Job::has_unsaved_groups() const {
  const GroupTally& all = record_.groups;
  return all.out > 0 || all.done > record_.groups_saved;
}

std::uint64_t Job::count_tasks() const {
  if (!current_) return record_.checkpoint_effort.tasks + record_.groups.tasks;
  const JobProgress& progress = current_->progress();
  return std::max(progress.total().tasks + record_.groups.tasks, progress.tasks_with_groups());
}

Json Job::group_figures() const {
  const GroupTally& all = record_.groups;
  if (!crew_.exists() && all.done + all.out + all.handed_back == 0 && record_.ungrouped.empty())
    return nullptr;
  return {{"done", all.done},
          {"left", all.out},
          {"running", current_ ? std::min(all.running, current_->tally().groups.running) : 0},
          {"moved", all.moved},
          {"restarts", all.restarts},
          {"checkpoints", all.checkpoints},
          {"cut_short", all.cut_short},
          {"handed_back", all.handed_back},
          {"given_up", record_.ungrouped},
          {"trunk_machines", current_ ? current_->order().working : 0}};
}

// Groups run through the trunk's attempts, and on other machines, so the last attempt says nothing by itself.
void Job::span_all_attempts(Json& figures, Usage& usage, double restored_work_seconds) const {
  std::uint64_t workers = 0;
  for (const std::string& name : own_machines()) {
    if (const Roster::Entry* const entry = leadership_.roster.find(name))
      workers += std::uint64_t{entry->report.member.nodes} * entry->report.member.workers;
  }
  figures["workers"] = workers;
  figures["work_seconds"] = figures.value("work_seconds", 0.0) + restored_work_seconds;
  figures["run_seconds"] = seconds() - record_.start_seconds;
  usage.cpu_seconds += record_.earlier_cpu_seconds;
}

}  // namespace troth::keeper
