// A job's attempts: when one starts, commits a checkpoint, and stops.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <regex>
#include <sstream>

#include "keeper/coordinator/job.hpp"
#include "keeper/node/packed_layout.hpp"
#include "launch/resuming.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr unsigned least_searches = 3;  // for a part that a machine which is up may have
constexpr std::size_t max_crashed_tasks = 100;
constexpr std::size_t remembered_complaints = 16;
constexpr Duration complaint_window = 300ms;
constexpr Duration longest_wait_for_checkpoint = 10min;
constexpr Duration most_undone_for_histories = 10min;
constexpr Duration partition_patience = 2min;
constexpr unsigned max_bad_files = 3;  // on one machine, before it counts as unfit
constexpr Duration straggler_patience = 3s;
constexpr Duration least_bench = 5s;
constexpr std::uint32_t prompt_retries = 3;  // after nodes die
constexpr Duration retry_step = 50ms;

Duration back_off(unsigned failures) { return 100ms * ((1U << std::min(failures, 7U)) - 1); }

// An identity is words with spaces between, in quotes.
std::string words_only_in(const std::string& identity, const std::string& other) {
  const auto words_of = [](std::string text) {
    std::erase(text, '"');
    std::istringstream words(text);
    return std::set<std::string>(std::istream_iterator<std::string>(words), {});
  };
  Names own;
  std::ranges::set_difference(words_of(identity), words_of(other), std::back_inserter(own));
  return own.empty() ? "fewer libraries" : fmt::format("{}", fmt::join(own, ", "));
}

// The program and libraries that are not the same in both. Other words describe the processor.
std::string code_that_differs(const std::string& identity, const std::string& other) {
  static const std::regex code(R"((program|glibc|[^ =]*\.so[^ =]*)=)");
  const std::string words = words_only_in(identity, other) + ' ' + words_only_in(other, identity);
  const std::set<std::string> names(std::sregex_token_iterator(words.begin(), words.end(), code, 1), {});
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

// One that the job has been using all the same is not at fault.
void Job::bench(const Names& machines) {
  for (const std::string& name : machines) {
    if (std::ranges::count(current_->run.working(), name) > 0) continue;
    log_line(
        fmt::format("{} sits out, since job {} fails there and runs elsewhere", name, record_.submission.id));
    leadership_.roster.sit_out(name, least_bench);
  }
}

Order Job::idle_order() const {
  return {.submission = saved_.submission,
          .life = saved_.life,
          .submitted_at = saved_.submitted_at,
          .attempt = saved_.attempts,
          .whereabouts = whereabouts(),
          .restore = record_.checkpoint,
          .is_trunk = allows_groups()};
}

void Job::begin_attempt(Placement::Choice choice) {
  Order order = idle_order();
  order.machines = std::move(choice.machines);
  order.working = choice.working;
  order.is_trunk = order.is_trunk && (order.working > 1 || crew_.exists());
  for (const std::string& name : order.machines)
    order.boots.push_back(leadership_.roster.find(name)->report.member.boot);
  for (const Copy& copy : record_.copies) {
    if (leadership_.roster.is_up(copy.machine)) order.holders.push_back(copy.machine);
  }
  up_when_missed_.reset();
  mover_.reset();
  order.attempt = ++record_.attempts;
  note_casualties();  // some may have been given up since the last attempt stopped
  latest_ = order.machines;
  latest_began_ = now();
  enter_in_history(order);
  order.token = security::random_hex(8);
  record_.state = "running";
  current_ = std::make_unique<Current>(Current{Run(leadership_.roster, order),
                                               now(),
                                               {.attempt = order.attempt, .committed = order.restore},
                                               JobProgress(record_.checkpoint_effort)});
  current_->on_trial = choice.from_root;
  record_.cores = current_->run.cores(own_machines());
  waiting_ = "starting an attempt";
  log_line(
      fmt::format("job {}: attempt {} on {} machines", record_.submission.id, order.attempt, order.working));
  save([this, attempt = order.attempt] {
    if (current_ && current_->run.order().attempt == attempt) order_attempt();
  });
}

void Job::drive() {
  const Run& run = current_->run;
  if (handle_trouble() || gives_way() || awaits_parts()) return;
  if (current_->domains == 0) return lay_out();
  if (current_->identity.empty() && !check_identities()) return;
  note_running();
  if (now() > current_->began + straggler_patience) leadership_.roster.check_in_turn(run.order().machines);
  const std::string suspect = leadership_.roster.suspect_among(run.order().machines);
  waiting_ = suspect.empty() ? "" : "checking whether " + suspect + " is alive";
  if (current_->signal.paused) waiting_ = "saving its work, since " + demand().value_or(Demand()).reason;

  const Share& root = *run.share_of(0);
  if (root.result.hash.empty()) return settle_checkpoint();
  current_->signal.finishing = true;
  current_->figures = root.figures;
  publish(signal_prefix, current_->signal);
  std::vector<Blob> segments;
  segments.reserve(root.segments.size());
  for (const auto& [segment, writer] : root.segments) segments.push_back(segment);
  keep_result(root.result, segments);
  result_->at(root.result.hash).hint(run.order().machines.front());
  for (const auto& [segment, writer] : root.segments) result_->at(segment.hash).hint(writer);
  finish();
}

bool Job::handle_trouble() {
  const Run& run = current_->run;
  // A result that has been computed stands, whatever has happened to the other nodes since.
  const Share* root = run.share_of(0);
  if (root != nullptr && !root->result.hash.empty() && !current_->identity.empty()) return false;

  const std::vector<Run::Finding> findings = run.findings();
  const std::string lost = run.lost_machine();
  const Trouble trouble = findings.empty() ? Trouble::none : findings.front().verdict.trouble;
  // The fault may have come from another machine's damaged copy of the program or an input.
  const std::string unaudited =
      (trouble == Trouble::failed || trouble == Trouble::no_memory) && run.order().working > 1
          ? run.first_without(&Share::audited, run.order().working)
          : "";
  if (!unaudited.empty() && lost.empty()) {
    waiting_ = unaudited + " is checking its copy of the program";
    if (!std::exchange(current_->signal.failing, true)) publish(signal_prefix, current_->signal);
  } else if (!findings.empty() && unaudited.empty() &&
             trouble <= (lost.empty() ? Trouble::stalled : Trouble::crashed)) {
    handle(findings.front());
  } else if (!lost.empty()) {
    stop(lost + " was lost");
  } else if (!findings.empty()) {
    // Hear every side first, and let a machine that is simply dead be found so.
    if (!current_->complained_at) current_->complained_at = now();
    if (now() < *current_->complained_at + complaint_window ||
        !leadership_.roster.suspect_among(run.order().machines).empty())
      return true;
    std::vector<Complaint> complaints;
    for (const Run::Finding& finding : findings)
      complaints.push_back({finding.machine, finding.verdict.subject});
    const std::string culprit = blame(complaints, complaints_);
    complaints_.insert(complaints_.begin(), complaints.begin(), complaints.end());
    complaints_.resize(std::min(complaints_.size(), remembered_complaints));
    leadership_.roster.sit_out(culprit, 10s);
    leadership_.roster.examine(culprit);
    // One that is deaf complains of others too, and may have been spared.
    leadership_.roster.examine(complaints[0].from);
    leadership_.roster.examine(complaints[0].about);
    stop(fmt::format("{} cannot reach {}, so {} sits out", complaints[0].from, complaints[0].about, culprit));
  } else {
    return false;
  }
  return true;
}

void Job::handle(const Run::Finding& finding) {
  const Verdict& verdict = finding.verdict;
  const std::string reason = fmt::format("on {}, {}", finding.machine, verdict.text);
  switch (verdict.trouble) {
    case Trouble::failed:
      return end("failed", verdict.text);
    case Trouble::no_placing:
      if (!record_.submission.sources.empty() || !record_.submission.shared_inputs.empty())
        return end("failed",
                   "the job cannot read inputs in place, since " + verdict.text + "; build it again");
      record_.places_inputs = false;
      ++record_.narrowings;
      return stop("its inputs go to every machine, since " + verdict.text, true);
    case Trouble::ungrouped:
      return ungroup(verdict.text);
    case Trouble::no_memory:
      return handle_no_memory(verdict);
    case Trouble::crashed:
      return handle_crash(finding, reason);
    case Trouble::no_start:
      return handle_failed_start(reason);
    case Trouble::damaged:
    case Trouble::no_input:
    case Trouble::unfit:
      handle_unfit(finding);
      break;
    case Trouble::bad_part:
      if (current_->was_given_parts) ++spoilt_moves_;
      if (verdict.subject != whole_checkpoint) break;
      record_.checkpoint = {};
      record_.checkpoint_seconds = 0;
      return stop("it starts from its root, since " + verdict.text);
    case Trouble::exited:
    case Trouble::stalled:
      return handle_death(finding, reason);
    default:
      break;
  }
  stop(reason);
}

bool Job::awaits_sound_machine() {
  return placement_.awaits_sound_machine(leadership_.roster.fleet(), now());
}

void Job::retry_slowly() {
  not_before_ = now() + back_off(false_starts_++);
  placement_.step_aside();
}

void Job::handle_crash(const Run::Finding& finding, const std::string& reason) {
  const std::string& task = finding.verdict.subject;
  const std::uint32_t count = ++record_.crashes[task];
  FaultRecord& faults = placement_.faults();
  if (faults.note_crash(task, count, finding.machine, candidates()) ||
      record_.crashes.size() > max_crashed_tasks) {
    if (faults.count_crash_sites(task) > 1 || !awaits_sound_machine())
      return end("failed", fmt::format("after {} crashes, {}", count, finding.verdict.text));
    retry_slowly();
  }
  stop(reason);
}

// Nothing tells who sent a signal: the job, a killer of memory hogs, or somebody who will soon stop. Only
// time can.
void Job::handle_death(const Run::Finding& finding, const std::string& reason) {
  const std::uint32_t count = ++record_.exits_since_checkpoint;
  if (placement_.faults().note_death(count, finding.machine, candidates())) {
    if (!awaits_sound_machine() && !(finding.verdict.subject == signalled && placement_.is_patient(now()))) {
      return end("failed", fmt::format("the root's promise cannot be set: nodes died in {} attempts with "
                                       "no checkpoint between; last {}",
                                       count, reason));
    }
    retry_slowly();
  } else if (count > prompt_retries) {
    not_before_ = now() + retry_step * std::min(count, 20U);
  }
  stop(reason);
}

void Job::handle_unfit(const Run::Finding& finding) {
  inputs_->doubt(current_->run.working());
  // With nowhere else to go, do not spin.
  not_before_ = now() + back_off(false_starts_++);
  if (finding.verdict.trouble == Trouble::no_input) leadership_.roster.examine(finding.machine);
  if (finding.verdict.trouble != Trouble::unfit && ++bad_files_[finding.machine] < max_bad_files) return;
  leadership_.roster.sit_out(finding.machine, least_bench);
  placement_.note_unfit(finding.machine);
  // Its result may be too large for every disk, and then it must not keep them all busy for ever.
  if (current_->identity.empty() || ++wasted_runs_ <= prompt_retries) return;
  not_before_ = now() + back_off(wasted_runs_);
  placement_.step_aside();
}

void Job::handle_failed_start(const std::string& reason) {
  const Run& run = current_->run;
  if (run.count_with(&Share::started) > 0) placement_.faults().note_some_started();
  Names machines;
  for (const Run::Finding& each : run.findings()) {
    if (each.verdict.trouble == Trouble::no_start) machines.push_back(each.machine);
  }
  if (placement_.faults().note_failed_start(machines, candidates())) {
    // A program that has run is not to blame: its libraries' folder may be away. Nor is one that only a
    // single machine has tried.
    const bool has_run = record_.start_seconds >= 0;
    const bool awaits =
        (has_run || placement_.faults().count_failed_to_start() == 1) && awaits_sound_machine();
    if (!awaits && !(has_run && placement_.is_patient(now()))) return end("failed", reason);
    // It may come back on only some, and then the others must be left out again.
    if (has_run) placement_.faults().forget_failed_starts();
    retry_slowly();
  }
  stop(reason);
}

// The job is at fault only if it does not fit as it would have run with no fault: on all of its machines, and
// from its root. A checkpoint may lie unevenly, if it was made or loaded while a machine was away.
void Job::handle_no_memory(const Verdict& verdict) {
  if (crew_.wants_narrow_trunk()) {
    crew_.widen_trunk();
    return stop("on one of its machines, " + verdict.text);
  }
  const std::size_t working = current_->run.order().working;
  const Fleet fleet = leadership_.roster.fleet();
  const bool too_few = placement_.note_no_memory(working, fleet, now(), current_->restores);
  if (too_few || placement_.note_small_machines(current_->run.working(), fleet)) {
    if (record_.checkpoint.attempt != record_.attempts) current_->domains = 0;  // keep the checkpoint's order
    return stop(too_few ? fmt::format("on only {} of its machines, {}", working, verdict.text)
                        : "on smaller machines than it may have, " + verdict.text);
  }
  if (!current_->restores) return end("failed", verdict.text);
  record_.checkpoint = {};
  record_.checkpoint_seconds = 0;
  stop("it starts from its root, since after a restore it ran " + verdict.text);
}

void Job::lay_out() {
  const Run& run = current_->run;
  if (const std::string late = run.first_without(&Share::prepared, run.order().machines.size());
      !late.empty()) {
    examine_straggler(late, &Share::prepared);
    return set_waiting("sending the program and inputs to " + late);
  }
  Layout layout = run.lay_out(security::random_hex(32));
  if (current_->on_trial) {
    layout.restore.clear();
    layout.spreads.clear();
  } else if (layout.restore.empty() && run.order().restore.attempt > 0 && awaits_checkpoint()) {
    return;
  }
  current_->restores = !layout.restore.empty();
  if (current_->restores) {
    current_->restored_seconds = record_.checkpoint_seconds;
    history().note_origin(record_.checkpoints, record_.checkpoint_at);
  } else {
    history().note_origin(0, 0);
  }
  current_->domains = static_cast<std::uint32_t>(layout.domains.size());
  publish(layout_prefix, pack_layout(layout));
}

// A link that loses most packets, or is very thin, still carries heartbeats.
void Job::examine_straggler(const std::string& machine, bool Share::*step) {
  const Run& run = current_->run;
  const Duration patience = straggler_patience + 10 * leadership_.tree.allowance();
  if (now() < std::max(current_->began, current_->examined_at) + patience) return;
  current_->examined_at = now();
  if (2 * run.count_with(step) >= run.order().working) leadership_.roster.examine(machine);
}

// A part is missing. Its holders may be only cut off, so wait for them for as long as starting over would
// cost. That takes at most twice as long as knowing whether they will return.
bool Job::awaits_checkpoint() {
  const Roster& roster = leadership_.roster;
  const std::size_t up = roster.count_up();
  if (!root_at_) {
    searches_ = 0;
    missed_at_ = now();
    const std::chrono::duration<double> at_stake(record_.checkpoint_seconds);
    // Three holders far apart seldom die together, so a partition is the likelier cause, and those heal.
    const Duration least = partners_wanted(roster.entries().size()) > 1 ? partition_patience : 0s;
    root_at_ = now() +
               std::clamp(std::chrono::duration_cast<Duration>(at_stake), least, longest_wait_for_checkpoint);
  }
  // From now on, order_attempt() asks every machine.
  const std::string& problem = current_->moving_problem;
  if (++searches_ == 1 && current_->run.order().working < up) {
    stop("a machine that was left out may have the rest of the checkpoint");
  } else if (!problem.empty() && (searches_ < least_searches || now() < *root_at_)) {
    not_before_ = now() + 1s;
    stop("its checkpoint has not reached its machines, since " + problem);
    placement_.prefer(checkpointed_on_, checkpointed_on_.size());
  } else if (up < roster.entries().size() && now() < *root_at_) {
    not_before_ = *root_at_;
    up_when_missed_ = up;
    stop(
        fmt::format("machines that are down may have the rest of the checkpoint; unless they return within "
                    "{} s, the job starts from its root",
                    std::chrono::ceil<std::chrono::seconds>(*root_at_ - now()).count()));
  } else {
    log_line(fmt::format("job {}: a part of the checkpoint has no copy, so it starts from its root",
                         record_.submission.id));
  }
  return !current_;
}

bool Job::check_identities() {
  const Run& run = current_->run;
  if (const std::string late = run.first_without(&Share::started, run.order().working); !late.empty()) {
    waiting_ = "starting the nodes of " + late;
    if (now() < current_->began + straggler_patience) return false;
    if (run.count_with(&Share::started) == 0) {
      waiting_ = "the program has not yet called troth::run on any machine";
      return false;
    }
    examine_straggler(late, &Share::started);
    if (!std::exchange(current_->signal.started_somewhere, true)) publish(signal_prefix, current_->signal);
    return false;
  }
  const Names identities = run.identities();
  const std::string identity = record_.identity.empty() ? prevailing_identity(identities) : record_.identity;
  std::string stranger;
  for (std::size_t position = 0; position < identities.size(); ++position) {
    if (identities[position] == identity) continue;
    placement_.refuse(run.order().machines[position]);
    stranger = fmt::format("{} is refused: its nodes have {} and the job's have {}",
                           run.order().machines[position], words_only_in(identities[position], identity),
                           words_only_in(identity, identities[position]));
  }
  if (!stranger.empty()) {
    if (std::ranges::count(identities, identity) == 0 && record_.checkpoints == 0) {
      if (const std::string code = code_that_differs(identities.front(), identity); !code.empty()) {
        end("failed", launch::changed_code_error(code));
        return false;
      }
      // The checkpoint came from an earlier cluster, whose machines were of another kind.
      record_.checkpoint = {};
      record_.identity.clear();
      placement_.forget_refusals();
      stop("the job starts from its root, since " + stranger);
    } else {
      refusal_ = stranger;
      current_->domains = 0;  // keep the checkpoint's order
      stop(stranger);
    }
    return false;
  }
  if (current_->restores) root_at_.reset();
  current_->identity = identity;
  if (record_.start_seconds < 0) {
    record_.start_seconds = seconds();
    save();  // the next coordinator must know that the program can start
  }
  bench(placement_.faults().note_start());
  current_->signal.started = true;
  publish(signal_prefix, current_->signal);
  return true;
}

// The job may yet run out of memory, or get its machines back, so its checkpoint stays until it is overtaken.
bool Job::spares_checkpoint() {
  if (!current_->on_trial) return false;
  if (current_->tally.tasks >= record_.checkpoint_effort.tasks) {
    current_->on_trial = false;
    placement_.note_fits();
    return false;
  }
  if (placement_.has_enough(leadership_.roster.fleet())) {
    stop(stopped_to_grow, true);
  } else {
    current_->signal.abandoned_epoch = current_->settled_epoch;
    publish(signal_prefix, current_->signal);
  }
  return true;
}

// Only running again brings back a history that a disk refused. That is a sure loss against a possible one,
// so it must be small. No task is undone twice, in case the job fills the disk itself.
bool Job::should_regain_histories() const {
  return current_->tally.histories_would_fit && !current_->tally.histories_would_not_fit &&
         !current_->on_trial &&
         now() < std::max(current_->began, current_->committed_at) + most_undone_for_histories &&
         record_.checkpoint_effort.tasks >= undone_tasks_;
}

void Job::settle_checkpoint() {
  if (should_regain_histories()) {
    undone_tasks_ = current_->progress.total().tasks + 1;
    return stop("a disk has room again for histories that it refused, so the job goes back to save them");
  }
  const Tally& tally = current_->tally;
  const Order& order = current_->run.order();
  if (tally.failed_epoch > current_->settled_epoch) {
    // Only at the first failure does a new attempt lose little.
    if (!std::exchange(current_->failed_to_save, true) && tally.uncopied_epoch == tally.failed_epoch &&
        order.machines.size() > order.working &&
        placement_.replace_spare(order.machines.front(), order.machines.back(), leadership_.roster.fleet()))
      return stop(order.machines.back() + " takes no copy of a checkpoint");
    current_->signal.abandoned_epoch = current_->settled_epoch = tally.failed_epoch;
    publish(signal_prefix, current_->signal);
  }
  if (tally.epoch <= current_->settled_epoch || !all_safe(tally, order.working)) return;
  if (!current_->signal.paused && now() < current_->committed_at + leadership_.commit_gap) return;
  current_->settled_epoch = tally.epoch;
  if (spares_checkpoint()) return;
  record_.checkpoint = {order.attempt, tally.epoch, current_->domains, order.token};
  record_holders(order.machines);
  record_.checkpoint_working = order.working;
  record_.checkpoint_seconds =
      current_->restored_seconds + std::chrono::duration<double>(now() - current_->began).count();
  record_.checkpoint_at = unix_seconds();
  current_->committed_at = now();
  record_.checkpoint_effort = current_->progress.total();
  root_at_.reset();
  record_.identity = current_->identity;
  record_.exits_since_checkpoint = 0;
  bench(placement_.faults().note_progress());
  placement_.note_fit(order.machines);
  current_->failed_to_save = false;
  bad_files_.clear();
  false_starts_ = spoilt_moves_ = 0;
  ++record_.checkpoints;

  save([this, checkpoint = record_.checkpoint] {
    if (!current_ || current_->signal.attempt != checkpoint.attempt) return;
    checkpointed_on_ = current_->run.order().machines;
    if (const std::optional<Demand> asked = demand();
        asked && current_->final_cut.ends_with(checkpoint.epoch, current_->tally.final_epoch))
      return stop(asked->reason, true);
    current_->signal.committed = checkpoint;
    publish(signal_prefix, current_->signal);
  });
}

// Requires: every machine has started its nodes.
void Job::note_running() {
  const std::int64_t restored = current_->restores ? current_->run.share_of(0)->restored_tasks : 0;
  if (restored < 0) return;
  if (!current_->running_since) current_->running_since = now();
  history().note_running(static_cast<std::uint64_t>(restored), unix_seconds());
  current_->progress.note_restored(static_cast<std::uint64_t>(restored));
}

void Job::note_casualties() {
  std::vector<History::Casualty> casualties;
  for (const std::string& name : latest_) {
    if (const Roster::Entry* entry = leadership_.roster.find(name);
        entry != nullptr && entry->given_up_at > 0)
      casualties.push_back(
          {name, entry->heard_before_that, entry->given_up_at, entry->given_up < latest_began_});
  }
  history().note_casualties(std::move(casualties));
}

void Job::stop(const std::string& reason, bool gave_way) {
  history().end(reason, unix_seconds());
  note_casualties();
  if (!reason.empty())
    log_line(fmt::format("job {}: attempt {} stops: {}", record_.submission.id, record_.attempts, reason));
  last_failure_ = waiting_ = reason;
  note_spent(current_->tally);
  // The order that matters is the one in which the checkpoint was made.
  if ((current_->domains > 0 && !current_->on_trial) || !placement_.has_preference())
    placement_.prefer(current_->run.order().machines, current_->run.order().working);
  current_.reset();
  result_.reset();
  mover_.reset();
  sheltered_version_ = 0;
  shelters_at_ = now() + tick_period;  // the next attempt usually begins first
  Order idle = idle_order();
  idle.gave_way = gave_way;
  idle.stopped_because = reason.substr(0, reason.find('\n'));
  publish(order_prefix, idle);
  publish(layout_prefix, nullptr);
  leadership_.wake();
}

}  // namespace troth::keeper
