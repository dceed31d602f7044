#include "keeper/rules/restart_policy.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::size_t max_crashed_tasks = 100;
constexpr std::uint32_t max_killed_children = 20;  // of one task
constexpr std::size_t remembered_parents = 32;
constexpr std::size_t max_exit_sites = 32;
constexpr std::size_t remembered_complaints = 16;
constexpr Duration complaint_window = 300ms;
constexpr Duration bench_for_broken_links = 10s;
constexpr unsigned max_bad_files = 3;        // on one machine, before it counts as unfit
constexpr std::uint32_t prompt_retries = 3;  // after nodes die
constexpr Duration retry_step = 50ms;
constexpr Duration longest_wait_for_others = 3s;

Duration back_off(unsigned failures) { return 100ms * ((1U << std::min(failures, 7U)) - 1); }

}  // namespace

TROTH_JSON(Complaint, from, about)

void sort_by_trouble(std::vector<Finding>& findings) {
  std::ranges::stable_sort(findings, {}, [](const Finding& finding) { return finding.verdict.trouble; });
}

RestartPolicy::RestartPolicy(JobRecord& record, Placement& placement)
    : record_(record), placement_(placement) {
  for (const std::string& machine : record.exit_sites) placement.faults().note_failure(machine);
}

void RestartPolicy::note_checkpoint() {
  record_.exits_since_checkpoint = 0;
  record_.exit_sites.clear();
  bad_files_.clear();
  false_starts_ = spoilt_moves_ = refused_restores_ = 0;
}

void RestartPolicy::list(Lessons& lessons) {
  placement_.list(lessons);
  stuck_.list(lessons);
  lessons.of_job("spoilt_moves", spoilt_moves_);
  lessons.of_machines("judged_at", judged_at_);
  lessons.of_machines("complaints", complaints_);
  lessons.of_machines("false_starts", false_starts_);
  lessons.of_machines("wasted_runs", wasted_runs_);
  lessons.of_machines("bad_files", bad_files_);
}

std::string RestartPolicy::judge_stillness(const launch::Stillness& seen, Instant now) {
  std::string reason = stuck_.judge(seen, stirred_at_, now);
  placement_.shun(stuck_.shunned(now));
  judged_at_ = now;
  return reason;
}

void RestartPolicy::note_waiting(Instant now) {
  if (now < judged_at_ + longest_wait_for_others) return;
  stuck_.forget_machines();
  placement_.shun({});
}

RestartPolicy::Decision RestartPolicy::decide(const Facts& facts) {
  const Trouble trouble = facts.findings.empty() ? Trouble::none : facts.findings.front().verdict.trouble;
  // The fault may have come from another machine's damaged copy of the program or an input.
  const bool needs_audit = (trouble == Trouble::failed || trouble == Trouble::no_memory) &&
                           facts.working.size() > 1 && !facts.unaudited.empty();
  if (!facts.lost.empty() && (needs_audit || trouble == Trouble::none || trouble > Trouble::crashed))
    return {.reason = facts.lost + " was lost"};
  if (needs_audit) return {Step::audit, facts.unaudited + " is checking its copy of the program"};
  return trouble == Trouble::unreachable ? on_complaints(facts) : on_finding(facts);
}

RestartPolicy::Decision RestartPolicy::on_complaints(const Facts& facts) {
  // Hear every side first, and let a machine that is simply dead be found so.
  if (!complained_at_) complained_at_ = facts.now;
  if (facts.now < *complained_at_ + complaint_window || facts.has_suspect) return {Step::wait};
  std::vector<Complaint> complaints;
  for (const Finding& finding : facts.findings)
    complaints.push_back({finding.machine, finding.verdict.subject});
  const std::string culprit = blame(complaints, complaints_);
  complaints_.insert(complaints_.begin(), complaints.begin(), complaints.end());
  complaints_.resize(std::min(complaints_.size(), remembered_complaints));
  const auto& [from, about] = complaints.front();
  // One that is deaf complains of others too, and may have been spared.
  return {.reason = fmt::format("{} cannot reach {}, so {} sits out", from, about, culprit),
          .sits_out = culprit,
          .bench = bench_for_broken_links,
          .examined = {culprit, from, about}};
}

RestartPolicy::Decision RestartPolicy::on_finding(const Facts& facts) {
  const auto& [machine, verdict] = facts.findings.front();
  Decision restart{.reason = fmt::format("on {}, {}", machine, verdict.text)};
  switch (verdict.trouble) {
    case Trouble::failed:
      return {Step::fail, verdict.text};
    case Trouble::ungrouped:
      return {Step::ungroup, verdict.text};
    case Trouble::no_memory:
      return on_no_memory(facts);
    case Trouble::crashed:
      return on_crash(facts, restart);
    case Trouble::no_start:
      return on_failed_start(facts, restart);
    case Trouble::damaged:
    case Trouble::no_input:
    case Trouble::unfit:
      return on_unfit(facts, restart);
    case Trouble::bad_part:
      if (facts.was_given_parts) ++spoilt_moves_;
      if (verdict.subject != whole_checkpoint) return restart;
      return go_back(facts, verdict.text);
    case Trouble::exited:
    case Trouble::stalled:
      return is_killed_in_every_run(verdict.subject) ? on_crash(facts, restart) : on_death(facts, restart);
    default:
      return restart;
  }
}

// A driver has forgotten the calls that the checkpoint has. Memory can be added at any time. But a task that
// goes on differing from its history is not deterministic, and nothing will ever load that checkpoint.
RestartPolicy::Decision RestartPolicy::go_back(const Facts& facts, const std::string& why) {
  if (facts.is_from_young)
    return {Step::restart_from_commit, "it goes back to its last checkpoint, since " + why};
  const bool lacks_room = facts.findings.front().verdict.trouble == Trouble::no_memory;
  if (!record_.submission.driven || (!lacks_room && !placement_.is_patient(facts.now)))
    return {Step::restart_from_root, "it starts from its root, since " + why};
  placement_.step_aside();
  return {Step::restart_when_changed,
          fmt::format("it keeps its driver's remotes, and {}, since {}",
                      lacks_room ? "waits for more memory or machines, or for `troth cancel`"
                                 : "tries its checkpoint again for up to ten minutes",
                      why),
          lacks_room ? 1s * (1U << std::min(refused_restores_++, 8U)) : back_off(++refused_restores_)};
}

RestartPolicy::Decision RestartPolicy::slowly(Decision restart) {
  restart.delay = back_off(false_starts_++);
  placement_.step_aside();
  return restart;
}

// A child that is killed is a node's death until one task has lost too many, and then that task's crash. The
// count outlasts checkpoints, since other tasks may advance for ever. See
// journal/interfaces/killed-children.md.
bool RestartPolicy::is_killed_in_every_run(const std::string& subject) {
  if (!subject.starts_with(child_of)) return false;
  auto& counts = record_.crashes;
  if (counts.size() >= remembered_parents && !counts.contains(subject)) {
    const auto rarest = std::ranges::min_element(counts, {}, [](const auto& each) {
      return std::pair(!each.first.starts_with(child_of), each.second);
    });
    if (rarest->first.starts_with(child_of)) counts.erase(rarest);
  }
  if (counts[subject] + 1 >= max_killed_children) return true;
  ++counts[subject];
  return false;
}

RestartPolicy::Decision RestartPolicy::on_crash(const Facts& facts, Decision restart) {
  const auto& [machine, verdict] = facts.findings.front();
  const std::string& task = verdict.subject;
  const std::uint32_t count = ++record_.crashes[task];
  FaultRecord& faults = placement_.faults();
  if (!faults.note_crash(task, count, machine, placement_.candidates(facts.fleet)) &&
      record_.crashes.size() <= max_crashed_tasks)
    return restart;
  if (faults.count_crash_sites(task) > 1 || !placement_.awaits_sound_machine(facts.fleet, facts.now))
    return {Step::fail, fmt::format("after {} crashes, {}", count, verdict.text)};
  return slowly(std::move(restart));
}

// Nothing tells who sent a signal: the job, a killer of memory hogs, or somebody who will soon stop. Only
// time can.
RestartPolicy::Decision RestartPolicy::on_death(const Facts& facts, Decision restart) {
  const auto& [machine, verdict] = facts.findings.front();
  const std::uint32_t count = ++record_.exits_since_checkpoint;
  if (record_.exit_sites.size() < max_exit_sites) record_.exit_sites.push_back(machine);
  if (!placement_.faults().note_death(count, machine, placement_.candidates(facts.fleet))) {
    if (count > prompt_retries) restart.delay = retry_step * std::min(count, 20U);
    return restart;
  }
  if (placement_.awaits_sound_machine(facts.fleet, facts.now) ||
      (verdict.subject == signalled && placement_.is_patient(facts.now)))
    return slowly(std::move(restart));
  return {Step::fail, fmt::format("the root's promise cannot be set: nodes died in {} attempts with no "
                                  "checkpoint between; last {}",
                                  count, restart.reason)};
}

RestartPolicy::Decision RestartPolicy::on_unfit(const Facts& facts, Decision restart) {
  const auto& [machine, verdict] = facts.findings.front();
  restart.doubts_inputs = true;
  // With nowhere else to go, do not spin.
  restart.delay = back_off(false_starts_++);
  if (verdict.trouble == Trouble::no_input) restart.examined = {machine};
  if (verdict.trouble != Trouble::unfit && ++bad_files_[machine] < max_bad_files) return restart;
  restart.sits_out = machine;
  placement_.note_unfit(machine);
  // Its result may be too large for every disk, and then it must not keep them all busy for ever.
  if (!facts.all_started || ++wasted_runs_ <= prompt_retries) return restart;
  restart.delay = back_off(wasted_runs_);
  placement_.step_aside();
  return restart;
}

RestartPolicy::Decision RestartPolicy::on_failed_start(const Facts& facts, Decision restart) {
  FaultRecord& faults = placement_.faults();
  if (facts.some_started) faults.note_some_started();
  Names machines;
  for (const Finding& each : facts.findings) {
    if (each.verdict.trouble == Trouble::no_start) machines.push_back(each.machine);
  }
  if (!faults.note_failed_start(machines, placement_.candidates(facts.fleet))) return restart;
  // A program that has run is not to blame: its libraries' folder may be away. Nor is one that only a single
  // machine has tried.
  const bool has_run = record_.start_seconds >= 0;
  const bool awaits = (has_run || faults.count_failed_to_start() == 1) &&
                      placement_.awaits_sound_machine(facts.fleet, facts.now);
  if (!awaits && !(has_run && placement_.is_patient(facts.now))) return {Step::fail, restart.reason};
  // It may come back on only some, and then the others must be left out again.
  if (has_run) faults.forget_failed_starts();
  return slowly(std::move(restart));
}

// The job is at fault only if it does not fit as it would have run with no fault: on all of its machines, and
// from its root. A checkpoint may lie unevenly, if it was made or loaded while a machine was away.
RestartPolicy::Decision RestartPolicy::on_no_memory(const Facts& facts) {
  const auto& [machine, verdict] = facts.findings.front();
  const std::string& text = verdict.text;
  if (facts.is_narrow_trunk) return {Step::restart_wide, "on one of its machines, " + text};
  if (verdict.subject == "disk" && placement_.note_full_disk(machine, facts.fleet))
    return {Step::restart, fmt::format("it does without {}, where it ran {}", machine, text)};
  // A driver's job would lose its remotes in a trial from its root.
  const bool may_try_root = facts.restored && !record_.submission.driven;
  if (placement_.note_no_memory(facts.working.size(), facts.fleet, facts.now, may_try_root))
    return {Step::restart_on_more, fmt::format("on only {} of its machines, {}", facts.working.size(), text)};
  if (placement_.note_small_machines(facts.working, facts.fleet))
    return {Step::restart_on_more, "on smaller machines than it may have, " + text};
  if (!facts.restored) return {Step::fail, text};
  return go_back(facts, "after a restore it ran " + text);
}

}  // namespace troth::keeper
