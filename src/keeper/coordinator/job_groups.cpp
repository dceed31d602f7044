// A job that has groups: its crew, and the width of its trunk.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/seconds.hpp"
#include "keeper/coordinator/job.hpp"

namespace troth::keeper {

// A later cluster could not resume a group, and a trace is of one attempt.
bool Job::allows_groups() const {
  return record_.submission.checkpoints && !record_.submission.trace &&
         !leadership_.machine.config.leaves_checkpoints && record_.ungrouped.empty();
}

JobCrew::Look Job::crew_look() const {
  return [this](const std::string& name) -> JobCrew::Condition {
    const Roster::Entry* const entry = leadership_.roster.find(name);
    if (entry == nullptr || entry->state == "down") return {};
    const auto share = entry->report.shares.find(record_.submission.id);
    JobCrew::Condition condition{
        entry->report.member.boot,
        record_.held || leadership_.roster.is_retiring(name) || reclaimed_.contains(name),
        share != entry->report.shares.end() && !share->second.group_pids.empty()};
    if (entry->has_notice()) condition.patience = to_duration(entry->report.notice_seconds / 2);
    return condition;
  };
}

Names Job::own_machines() const {
  std::set<std::string, NaturalOrder> all;
  for (const Names& some : {current_ ? current_->run.working() : Names(), crew_.machines()})
    all.insert(some.begin(), some.end());
  return {all.begin(), all.end()};
}

void Job::tend_crew() {
  if (current_ && current_->running_since && !current_->signal.finishing && !current_->signal.paused) {
    const Order& order = current_->run.order();
    const Roster::Entry* const root = leadership_.roster.find(order.machines.front());
    if (!crew_.exists() && current_->tally.groups.out > 0)
      crew_.replace(current_->run.working(), crew_look());
    // What it has told its user is not worth doing again, however cheap.
    const double work_seconds = count_letters(true) > 0 ? HUGE_VAL : current_->progress.total().work_seconds;
    if (root != nullptr && crew_.watch_trunk({order.working, root->report.member.memory_bytes, work_seconds},
                                             current_->tally, now())) {
      record_.checkpoint = {};
      record_.checkpoint_seconds = 0;
      publish_crew();
      stop(stopped_to_narrow, true);
    }
  }
  review_crew();
}

void Job::review_crew() {
  // Reports come at each start of a group, and only a machine that is leaving need be looked at for those.
  if (std::exchange(crew_version_, leadership_.roster.version()) != crew_version_ || crew_.is_vacating() ||
      record_.held || !reclaimed_.empty())
    crew_.review(crew_look(), now());
  publish_crew();
}

void Job::publish_crew() {
  if (published_crew_ == crew_.record()) return;
  published_crew_ = crew_.record();
  if (!published_crew_) return publish(crew_prefix, nullptr);
  Json entry = *published_crew_;
  entry["machines"] = crew_.machines();  // who hears of it
  publish(crew_prefix, std::move(entry));
}

// A crew grows without a restart, so any one machine is worth having.
void Job::bid_for_crew(Bid& bid, const Fleet& fleet, const SharedNames& usual) {
  if (!current_) {
    if (!bid.claims || record_.held) crew_.replace({}, crew_look());
    if (const Names machines = crew_.machines(); !machines.empty()) bid.machines = machines;
    return publish_crew();
  }
  // The trunk's come first, since the last are the first to be taken.
  const Names all = own_machines();
  bid.machines = choose_machines(bid.machines, all, all.size());
  bid.most = record_.submission.machines == 0 ? fleet.size() : record_.submission.machines;
  bid.least = bid.machines.size() + 1;
  bid.acceptable = bid.gives_way && bid.least <= bid.most ? placement_.accepted_of(fleet, usual) : nullptr;
}

bool Job::crew_follows(const Grant& grant) {
  reclaimed_.clear();
  if (grant.action == Grant::Action::give_way)
    reclaimed_.insert(grant.machines.begin(), grant.machines.end());
  if (grant.action == Grant::Action::grow) crew_.add(grant.machines, crew_look());
  const auto is_reclaimed = [this](const std::string& name) { return reclaimed_.contains(name); };
  const bool suffices = std::ranges::none_of(current_->run.working(), is_reclaimed) &&
                        own_machines().size() >= reclaimed_.size() + record_.submission.least_machines;
  review_crew();
  return suffices || grant.action != Grant::Action::give_way;
}

Names Job::seat_crew(const Names& machines) {
  reclaimed_.clear();
  // The attempt makes a new one if it has groups.
  if (!crew_.wants_narrow_trunk()) {
    crew_.disband();
    publish_crew();
    return machines;
  }
  crew_.replace(machines, crew_look());
  publish_crew();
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
    crew_.note_loss(current_->run.order().working);
}

bool Job::changes_spare() {
  Run& run = current_->run;
  if (!crew_.exists() || run.order().working != 1 || run.has_lost(0) || current_->identity.empty())
    return false;
  const Names machines = placement_.choose(leadership_.roster.fleet(), run.working()).machines;
  if (machines.size() != 2) return false;
  log_line(fmt::format("job {}: {} takes its copies in place of {}", record_.submission.id, machines.back(),
                       run.order().machines.back()));
  run.replace_spare(leadership_.roster.find(machines.back())->report.member);
  latest_ = machines;
  publish(order_prefix, run.order());
  return true;
}

std::optional<Demand> Job::demand_of_crew() const {
  const bool is_narrow = current_->run.order().working == 1;
  if (!crew_.exists() || is_narrow == crew_.wants_narrow_trunk() || crew_.record()->boots.size() < 2)
    return std::nullopt;
  return Demand{
      .reason = is_narrow ? "it has work for all its machines, besides its groups" : stopped_to_narrow,
      .patience = FinalCut::longest_patience / 3,
      .forced = false};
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
  stop("it goes on without groups, since " + record_.ungrouped);
  publish_crew();
}

Json Job::group_figures(const GroupTally& latest) const {
  // A dispatcher counts through all the trunk's attempts, but a new one begins afresh.
  GroupTally all = latest;
  all.keep_events_of(record_.groups);
  Json figures{{"done", all.done},
               {"left", all.out},
               {"running", all.running},
               {"moved", all.moved},
               {"restarts", all.restarts},
               {"checkpoints", all.checkpoints},
               {"given_up", record_.ungrouped}};
  figures["trunk_machines"] = current_ ? current_->run.order().working : 0;
  return !crew_.exists() && all.done + all.out == 0 && record_.ungrouped.empty() ? Json() : figures;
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
