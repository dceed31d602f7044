#include "keeper/coordinator/attempts/current_attempt.hpp"

#include <algorithm>

#include "base/seconds.hpp"
#include "keeper/rules/loss_rate.hpp"
#include "keeper/rules/packed_layout.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration straggler_patience = 3s;
constexpr double most_seconds_between_frequent_losses = 60;

// The job's own record outlasts a coordinator, and shows if its machines fail more often than others.
double expected_between_losses(const Roster& roster, const Order& order, double in_job) {
  std::vector<Duration> losses;
  for (const SilenceRecord::Loss& loss : roster.silences().losses()) losses.push_back(loss.at);
  const double share =
      order.working / static_cast<double>(std::max<std::size_t>(roster.count_up(), order.working));
  const double in_cluster = seconds_between(losses, roster.silences().watched(), share);
  return in_job == 0 || in_cluster == 0 ? std::max(in_job, in_cluster) : std::min(in_job, in_cluster);
}

}  // namespace

Tally with_spent_of(const Tally& earlier, Tally tally) {
  tally.tasks = std::max(tally.tasks, earlier.tasks);
  tally.peak_bytes = std::max(tally.peak_bytes, earlier.peak_bytes);
  tally.network_bytes = std::max(tally.network_bytes, earlier.network_bytes);
  tally.cpu_seconds = std::max(tally.cpu_seconds, earlier.cpu_seconds);
  tally.work_seconds = std::max(tally.work_seconds, earlier.work_seconds);
  tally.fraction = std::max(tally.fraction, earlier.fraction);
  tally.parts.include(earlier.parts);
  return tally;
}

CurrentAttempt::CurrentAttempt(Leadership& leadership, const Order& order, const Effort& checkpoint,
                               const PendingCut& pending, bool on_trial)
    : leadership_(leadership),
      run_(leadership.roster, order),
      signal_{.attempt = order.attempt, .committed = order.restore, .young = order.young},
      progress_(checkpoint),
      asked_(order.boots.begin(), order.boots.begin() + order.working),
      on_trial_(on_trial),
      pending_(pending) {}

void CurrentAttempt::hear(const Tally& tally, const JobRecord& record) {
  tally_ = with_spent_of(tally_, tally);
  // Its first checkpoint replaces none.
  tally_.is_young |= record.checkpoint.attempt != 0 && is_lone();
  progress_.note(tally_, now());
  if (!on_trial_ && cuts_.is_pending(tally_, order().working) && pending_.cut != latest_cut().cut)
    pending_ = latest_cut();
}

bool CurrentAttempt::is_lone() const {
  return order().machines.size() == 1 && leadership_.several_machines();
}

PendingCut CurrentAttempt::latest_cut() const {
  return {{order().attempt, tally_.epoch, domains_, order().token},
          restored_seconds_ + std::chrono::duration<double>(now() - began_).count(),
          unix_seconds(),
          progress_.total()};
}

void CurrentAttempt::publish_signal() {
  leadership_.tree.publish(board_key(signal_prefix, order().submission.id), signal_);
}

bool CurrentAttempt::has_asked_all_that_are_up() const {
  return std::ranges::all_of(leadership_.roster.entries(), [this](const auto& each) {
    return each.second.state != "up" || asked_.contains(each.second.report.member.boot);
  });
}

void CurrentAttempt::note_moved_parts(bool any, std::string problem) {
  was_given_parts_ = any;
  moving_problem_ = std::move(problem);
}

// A link that loses most packets, or is very thin, still carries heartbeats.
void CurrentAttempt::examine_straggler(const std::string& machine, bool Share::*step) {
  const Duration patience = straggler_patience + 10 * leadership_.tree.allowance();
  if (now() < std::max(began_, examined_at_) + patience) return;
  examined_at_ = now();
  if (2 * run_.count_with(step) >= order().working) leadership_.roster.examine(machine);
}

std::string CurrentAttempt::await_prepared() {
  const std::string late = run_.first_without(&Share::prepared, order().machines.size());
  if (late.empty()) return "";
  examine_straggler(late, &Share::prepared);
  return order().submission.shared_inputs.empty()
             ? "sending the program and inputs to " + late
             : late + " is fetching the program, or opening the shared inputs";
}

void CurrentAttempt::lay_out(const Layout& layout, const JobRecord& record) {
  restores_ = !layout.restore.empty();
  is_from_young_ = layout.is_past_checkpoint();
  signal_.young = record.young.cut;
  const bool is_from_pending = layout.origin == Layout::Origin::pending;
  if (!is_from_pending) drop_pending();
  progress_ = JobProgress(is_from_pending ? pending_.effort : record.checkpoint_effort);
  if (restores_) restored_seconds_ = is_from_pending ? pending_.seconds : record.checkpoint_seconds;
  domains_ = static_cast<std::uint32_t>(layout.domains.size());
  leadership_.tree.publish(board_key(layout_prefix, order().submission.id), pack_layout(layout));
}

std::string CurrentAttempt::await_started() {
  const std::string late = run_.first_without(&Share::started, order().working);
  if (late.empty()) return "";
  if (now() >= began_ + straggler_patience) {
    if (run_.count_with(&Share::started) == 0)
      return "the program has not yet called troth::run on any machine";
    examine_straggler(late, &Share::started);
    if (!std::exchange(signal_.started_somewhere, true)) publish_signal();
  }
  return "starting the nodes of " + late;
}

void CurrentAttempt::note_started(std::string identity, double seconds_between_losses) {
  identity_ = std::move(identity);
  signal_.started = true;
  signal_.seconds_between_losses =
      expected_between_losses(leadership_.roster, order(), seconds_between_losses);
  publish_signal();
}

std::optional<std::uint64_t> CurrentAttempt::note_running() {
  const std::int64_t restored = restores_ ? run_.share_of(0)->restored_tasks : 0;
  if (restored < 0) return std::nullopt;
  if (!running_since_) running_since_ = now();
  progress_.note_restored(static_cast<std::uint64_t>(restored));
  return restored;
}

void CurrentAttempt::check_links() {
  if (now() > began_ + straggler_patience) leadership_.roster.check_in_turn(order().machines);
}

RestartPolicy::Facts CurrentAttempt::facts(std::vector<Finding> findings, const std::string& lost) const {
  const Roster& roster = leadership_.roster;
  return {.now = now(),
          .fleet = roster.fleet(),
          .working = working(),
          .findings = std::move(findings),
          .lost = lost,
          .unaudited = is_audited_but_for_root() ? "" : run_.first_without(&Share::audited, order().working),
          .has_suspect = !roster.suspect_among(order().machines).empty(),
          .some_started = run_.count_with(&Share::started) > 0,
          .all_started = !identity_.empty(),
          .restored = restores_,
          .is_from_young = is_from_young_ && signal_.committed == order().restore,
          .was_given_parts = was_given_parts_};
}

void CurrentAttempt::ask_for_audits() {
  if (!std::exchange(signal_.failing, true)) publish_signal();
}

bool CurrentAttempt::should_regain_histories() const {
  return cuts_.should_regain_histories(tally_, now()) && !on_trial_;
}

bool CurrentAttempt::note_failed_cut() {
  return !std::exchange(failed_to_save_, true) && tally_.uncopied_epoch == tally_.failed_epoch &&
         order().machines.size() > order().working;
}

void CurrentAttempt::abandon_cut(std::int64_t epoch) {
  cuts_.abandon(epoch, signal_);
  publish_signal();
}

bool CurrentAttempt::has_cut_to_commit() const {
  return cuts_.is_safe(tally_, order().working) &&
         (signal_.paused || now() >= committed_at_ + leadership_.commit_gap);
}

bool CurrentAttempt::commit(JobRecord& record) {
  const PendingCut latest = latest_cut();
  drop_pending();
  record_cut(record, latest.cut, tally_.is_young);
  if (!cuts_.promotes(tally_)) {
    record.checkpoint_working = order().working;
    record.checkpoint_seconds = latest.seconds;
    record.checkpoint_at = latest.at;
    record.checkpoint_effort = latest.effort;
    record.identity = identity_;
    failed_to_save_ = false;
    // A cut begins after the last was recorded, but perhaps before later results of groups come. A paused
    // trunk gets none.
    groups_saved_ = groups_given_;
    if (tally_.groups.are_all_given) groups_given_ = record.groups.done;
    if (cuts_.is_final(tally_, signal_)) groups_saved_ = groups_given_;
  }
  if (!tally_.is_young) record.groups_saved = std::max(record.groups_saved, groups_saved_);
  committed_at_ = now();
  return cuts_.commit(tally_, now());
}

void CurrentAttempt::note_recorded(const Checkpoint& checkpoint, const Checkpoint& young,
                                   const std::optional<Demand>& asked, double seconds_between_losses) {
  const bool is_young = young.attempt != 0;
  // No wait would bring a lone attempt's copies.
  const bool awaits_copies = is_young && !is_lone();
  if (follow(cuts_.give_way_at_commit(asked, (is_young ? young : checkpoint).epoch, tally_, awaits_copies),
             asked))
    return;
  signal_.committed = checkpoint;
  signal_.young = young;
  signal_.seconds_between_losses =
      expected_between_losses(leadership_.roster, order(), seconds_between_losses);
  publish_signal();
}

std::size_t CurrentAttempt::least_worth_growing_to(double seconds_between_losses) const {
  if (!running_since_ || on_trial_ || failed_to_save_) return SIZE_MAX;
  Growth growth{
      .machines = order().working, .restart = *running_since_ - began_, .running = now() - *running_since_};
  // A final cut saves a running task as not yet begun.
  growth.restart += to_duration(tally_.longest_task_seconds);
  growth.in_all = growth.running + to_duration(restored_seconds_);
  if (const auto left = progress_.seconds_left(now())) growth.left = to_duration(*left);
  if (seconds_between_losses > 0 && seconds_between_losses < most_seconds_between_frequent_losses)
    growth.between_losses = to_duration(seconds_between_losses);
  // Once it is paused, most of the price has been paid.
  return signal_.paused ? growth.machines + 1 : least_to_grow_to(growth).value_or(SIZE_MAX);
}

bool CurrentAttempt::gives_way(const std::optional<Demand>& asked, bool is_crew_vacating) {
  // What follows troth::run cannot be saved, and gets the whole deadline.
  const FinalCut::Facts facts{.now = now(),
                              .has_worked = signal_.finishing || (running_since_ && !on_trial_),
                              .saves = order().submission.checkpoints && !signal_.finishing};
  const bool was_paused = signal_.paused;
  if (follow(cuts_.give_way(asked, facts, signal_), asked)) return true;
  if (signal_.paused != was_paused) publish_signal();
  if (was_paused && !asked) ++pauses_ended_;
  if (!asked && !is_crew_vacating) groups_lost_work_ = false;
  return false;
}

bool CurrentAttempt::follow(Cuts::Outcome outcome, const std::optional<Demand>& asked) {
  if (!asked || outcome == Cuts::Outcome::goes_on) return false;
  stop(asked->reason + (outcome == Cuts::Outcome::unsaved || groups_lost_work_ ? unsaved_work : ""),
       Ending::Kind::gives_way);
  return true;
}

bool CurrentAttempt::has_result() const {
  const Share* const root = run_.share_of(0);
  return root != nullptr && !root->result.hash.empty();
}

void CurrentAttempt::begin_finishing() {
  signal_.finishing = true;
  figures_ = run_.share_of(0)->figures;
  publish_signal();
}

bool CurrentAttempt::is_audited_but_for_root() const {
  return signal_.finishing && audited_.size() + 1 == order().working &&
         !audited_.contains(order().machines.front());
}

bool CurrentAttempt::is_in_main() const { return has_result() && run_.share_of(0)->is_in_main; }

std::optional<Finding> CurrentAttempt::collect_audits(std::string& waiting) {
  std::optional<Finding> of_exit;  // it stands only if no other machine has a worse one
  for (std::size_t position = 0; position < order().working; ++position) {
    const std::string& name = order().machines[position];
    if (audited_.contains(name)) continue;
    const Share* const share = run_.share_of(position);
    if (share == nullptr) {
      stop(name + (position == 0 ? " was lost before the program had exited"
                                 : " was lost before it had checked its copy of the program"));
      return std::nullopt;
    }
    const Trouble trouble = share->verdict.trouble;
    if (position == 0 && share->measured && trouble != Trouble::none && trouble != Trouble::unreachable) {
      of_exit = {name, share->verdict};
    } else if (position != 0 &&
               (trouble == Trouble::damaged || trouble == Trouble::failed || trouble == Trouble::unfit)) {
      return Finding{name, share->verdict};
    } else if (share->measured) {
      audited_.insert(name);
    } else {
      waiting = share->is_in_main ? "the program is running what follows troth::run, on " + name
                                  : name + " is checking its copy of the program";
    }
  }
  return is_audited_but_for_root() ? of_exit : std::nullopt;
}

void CurrentAttempt::stop(std::string reason, Ending::Kind kind) {
  if (!ending_) ending_ = {std::move(reason), kind};
}

}  // namespace troth::keeper
