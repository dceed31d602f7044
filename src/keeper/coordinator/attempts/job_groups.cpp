// A job that has groups: its crew, and the width of its trunk.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/seconds.hpp"
#include "keeper/coordinator/attempts/job.hpp"

namespace troth::keeper {

namespace {

constexpr double most_seconds_paused_for_task = 3;

bool has_group(const Roster::Entry& machine, const std::string& job) {
  const auto share = machine.report.shares.find(job);
  return share != machine.report.shares.end() && share->second.has_group;
}

}  // namespace

// A later cluster could not resume a group, and a trace is of one attempt.
bool Job::allows_groups() const {
  return record_.submission.checkpoints && !record_.submission.trace && !record_.submission.driven &&
         !leadership_.machine.config.leaves_checkpoints && record_.ungrouped.empty();
}

std::optional<Leave> Job::leave_of_all() const {
  // Another job may be waiting for the trunk, which goes last.
  const auto is_reclaimed = [this](const std::string& name) { return reclaimed_.contains(name); };
  if (record_.held)
    return current_ && !reclaimed_.empty() && std::ranges::any_of(current_->working(), is_reclaimed)
               ? Leave::yield
               : Leave::hold;
  if (current_ ? !current_->demands().short_because.empty() : placement_.is_aside()) return Leave::yield;
  return std::nullopt;
}

JobCrew::Look Job::crew_look() const {
  const Roster& roster = leadership_.roster;
  const Roster::Entry* const root = latest_.empty() ? nullptr : roster.find(latest_.front());
  const bool is_hopeless = !current_ && leave_of_all() && (root == nullptr || root->state == "down");
  return [this, &roster, is_hopeless,
          moves = std::optional<bool>()](const std::string& name) mutable -> JobCrew::Condition {
    const Roster::Entry* const entry = roster.find(name);
    if (entry == nullptr || entry->is_given_up()) return {};
    JobCrew::Condition condition{entry->report.member.boot, leave_of_all(),
                                 has_group(*entry, record_.submission.id)};
    if (entry->has_notice()) {
      condition.leaves = Leave::notice;
      condition.patience = to_duration(entry->report.notice_seconds / 2);
    } else if (reclaimed_.contains(name) || left_out_.contains(name)) {
      condition.leaves = Leave::yield;
    } else if (!condition.leaves && roster.is_retiring(name)) {
      if (!moves) moves = can_move();
      if (*moves) condition.leaves = Leave::retire;
      // Otherwise no dispatcher is at work on it.
      if (record_.groups.vacating > 0) condition.patience = to_duration(HUGE_VAL);
    }
    if (is_hopeless) condition.patience = {};
    return condition;
  };
}

Names Job::own_machines() const {
  std::set<std::string, NaturalOrder> all;
  for (const Names& some : {current_ ? current_->working() : Names(), crew_.machines()})
    all.insert(some.begin(), some.end());
  return {all.begin(), all.end()};
}

void Job::watch_trunk() {
  if (current_->signal().finishing) return;
  if (!crew_.exists() && current_->tally().groups.out > 0 && current_->order().is_trunk) {
    crew_.replace(current_->working(), crew_look());
    crew_version_ = 0;
    review_crew();
  }
  const Order& order = current_->order();
  const Roster::Entry* const root = leadership_.roster.find(order.machines.front());
  if (!current_->is_running() || current_->signal().paused || root == nullptr) return;
  // What it has told its user is not worth doing again, however cheap.
  const double work_seconds = count_letters(true) > 0 ? HUGE_VAL : current_->progress().total().work_seconds;
  if (crew_.watch_trunk({order.working, root->report.member.memory_bytes, work_seconds}, current_->tally(),
                        now())) {
    drop_checkpoint(record_);
    give_way(stopped_to_narrow);
  }
}

Names Job::machines_with_groups() const {
  Names machines;
  for (const auto& [name, entry] : leadership_.roster.entries()) {
    if (!entry.is_given_up() && has_group(entry, record_.submission.id)) machines.push_back(name);
  }
  return machines;
}

// An attempt may stop before its crew is named, and a new coordinator may not have heard of that.
void Job::find_stray_groups() {
  if (const Names machines = machines_with_groups(); !machines.empty()) crew_.replace(machines, crew_look());
}

void Job::review_crew() {
  if (record_.attempts == 0 || has_ended(record_.state)) return;
  const Roster& roster = leadership_.roster;
  const std::optional<Leave> leave = leave_of_all();
  // Reports come at each start of a group, and only a machine that is leaving need be looked at for those.
  if (crew_version_ != roster.version() || reviewed_leave_ != leave || crew_.is_vacating() ||
      !reclaimed_.empty()) {
    crew_version_ = roster.version();
    reviewed_leave_ = leave;
    if (leave && !current_ && !crew_.exists() && allows_groups()) find_stray_groups();
    for (const std::string& name : current_ ? crew_.machines() : Names()) {
      if (const Roster::Entry* const entry = roster.find(name);
          entry != nullptr && entry->is_given_up() && has_group(*entry, record_.submission.id))
        current_->note_silent_crew(entry->heard_before_that);
    }
    if (crew_.review(crew_look(), now())) note_unsaved_groups();
    if (!crew_.is_vacating(Leave::yield)) left_out_.clear();
  }
  publish_crew();
}

void Job::note_unsaved_groups() {
  if (current_) {
    current_->note_unsaved_groups();
  } else if (record_.held) {
    waiting_ = std::string("it is held") + unsaved_work;
  }
}

void Job::publish_crew() {
  if (published_crew_ == crew_.record()) return;
  published_crew_ = crew_.record();
  if (!published_crew_) return publish(crew_prefix, nullptr);
  Json entry = *published_crew_;
  entry["machines"] = crew_.machines();  // who hears of it
  publish(crew_prefix, std::move(entry));
}

bool Job::crew_follows(const Grant& grant, const std::string& why) {
  reclaimed_.clear();
  if (grant.action == Grant::Action::give_way)
    reclaimed_.insert(grant.machines.begin(), grant.machines.end());
  const Names trunk = current_->working();
  // No grant names the trunk's own machines, which may have left the crew and now stay after all.
  Names joining = trunk;
  if (grant.action == Grant::Action::grow) {
    std::ranges::copy(grant.machines, std::back_inserter(joining));
  } else if (!leave_of_all() &&
             own_machines().size() < reclaimed_.size() + record_.submission.least_machines) {
    current_->demands().short_because = why;
  }
  const JobCrew::Look look = crew_look();
  std::erase_if(joining, [&](const std::string& name) {
    return crew_.record()->boots.contains(name) || !leadership_.roster.is_up(name) || look(name).leaves;
  });
  crew_.add(joining, look);
  review_crew();
  const auto is_reclaimed = [this](const std::string& name) { return reclaimed_.contains(name); };
  return current_->demands().short_because.empty() && std::ranges::none_of(trunk, is_reclaimed);
}

void Job::seat_crew(Names machines) {
  reclaimed_.clear();
  left_out_.clear();
  // The others stay until their groups have made their final cuts, which one that sits out is unfit for.
  Names others;
  std::ranges::set_difference(crew_.machines(), machines, std::back_inserter(others), NaturalOrder());
  for (const std::string& name : others) {
    if (!leadership_.roster.is_retiring(name)) {
      const Roster::Entry* const entry = leadership_.roster.find(name);
      if (entry == nullptr || entry->bench.holds(now())) continue;
      left_out_.insert(name);
    }
    machines.push_back(name);
  }
  if (crew_.exists() || crew_.wants_narrow_trunk()) {
    crew_.replace(machines, crew_look());
    crew_.review(crew_look(), now());
  }
  // The attempt makes a new one if it has groups.
  if (!crew_.wants_narrow_trunk() && !crew_.is_vacating()) crew_.disband();
  publish_crew();
}

Names Job::seat_trunk(const Names& machines) const {
  if (!crew_.wants_narrow_trunk()) return machines;
  // With no checkpoint it stays where its dispatcher is.
  Names holders = record_.checkpoint.attempt > 0 ? checkpointed_on_ : latest_;
  std::erase_if(holders, [&](const std::string& name) {
    return !std::ranges::binary_search(machines, name, NaturalOrder());
  });
  return {holders.empty() ? machines.front() : holders.front()};
}

void Job::note_wasted_start() {
  // What many machines have saved is gathered only if there are groups to wait for.
  if (allows_groups() &&
      (crew_.exists() || record_.checkpoint.attempt == 0 || record_.checkpoint_working == 1))
    crew_.note_loss(current_->order().working);
}

bool Job::changes_spare() {
  const Run& run = current_->run();
  if (!crew_.exists() || run.order().working != 1 || run.has_lost(0) || current_->identity().empty())
    return false;
  const Names machines = placement_.choose(leadership_.roster.fleet(), run.working()).machines;
  if (machines.size() != 2) return false;
  log_line(fmt::format("job {}: {} takes its copies in place of {}", record_.submission.id, machines.back(),
                       run.order().machines.back()));
  current_->replace_spare(leadership_.roster.find(machines.back())->report.member);
  latest_ = machines;
  publish(order_prefix, run.order());
  return true;
}

std::optional<Demand> Job::demand_of_crew() const {
  const bool is_narrow = current_->order().working == 1;
  if (crew_.count_staying() < 2 || (is_narrow && crew_.wants_narrow_trunk())) return std::nullopt;
  if (!is_narrow && !crew_.wants_narrow_trunk()) {
    const Tally& tally = current_->tally();
    const bool has_use = tally.groups.out == 0 || tally.ready > tally.groups.ready;
    if (has_use && crew_.count_staying() >= least_worth_growing_to()) return demand_to_grow();
    return std::nullopt;
  }
  // Groups run beside a wide trunk too, so no long task starts again for them.
  if (!is_narrow && current_->tally().longest_task_seconds >=
                        (current_->signal().paused ? most_seconds_paused_for_task : 1))
    return std::nullopt;
  return Demand{
      .reason = is_narrow ? "it has work for all its machines, besides its groups" : stopped_to_narrow,
      .patience = FinalCut::longest_patience / 3,
      .forced = false,
      .awaits_tasks = !is_narrow};
}

// To a client, an attempt goes on although its trunk has moved, and it has all the machines of its crew.
void Job::enter_in_history(const Order& order) {
  if (!last_failure_.starts_with(stopped_to_narrow)) {
    const auto machines = std::max(order.working, static_cast<std::uint32_t>(crew_.machines().size()));
    return history().begin(order.attempt - record_.narrowings, machines, unix_seconds());
  }
  ++record_.narrowings;
  last_failure_.clear();
  history().reopen();
}

void Job::ungroup(const std::string& why) {
  record_.ungrouped = why.substr(0, why.find('\n'));
  crew_ = {};
  record_.groups.out = 0;
  record_.groups.tasks_rerun += std::exchange(record_.groups.tasks, 0);
  stop("it goes on without groups, since " + record_.ungrouped);
}

}  // namespace troth::keeper
