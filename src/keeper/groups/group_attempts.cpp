// One group's attempts: when one starts, commits a checkpoint, and ends.
#include <algorithm>

#include "keeper/groups/group_plan.hpp"
#include "keeper/rules/layout.hpp"
#include "keeper/rules/packed_layout.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr std::uint32_t most_group_attempts = 65000;
// On a machine of few cores, taking a copy starves a group for a while. A change would break that copy off.
constexpr Duration patience_with_starved_partner = 5s;
constexpr Duration patience_with_late_start = 3s;

}  // namespace

void GroupPlan::Pace::note(std::uint64_t tasks, Instant now) {
  if (then != Instant() && now < then + window) return;
  if (then != Instant())
    rate = static_cast<double>(tasks - std::min(tasks, tasks_then)) / ((now - then) / 1.0s);
  tasks_then = tasks;
  then = now;
}

void GroupPlan::publish(Group& group) {
  const GroupOrder& order = group.order;
  Names told = order.machines;
  told.insert(told.end(), order.partners.begin(), order.partners.end());
  told.insert(told.end(), order.holders.begin(), order.holders.end());
  for (const std::string& name : group.told) {
    if (const auto hand = hands_.find(name); hand != hands_.end()) hand->second.orders.erase(order.id);
    untold_.insert(name);
  }
  for (const std::string& name : told) {
    if (const auto hand = hands_.find(name); hand != hands_.end()) hand->second.orders.insert(order.id);
    untold_.insert(name);
  }
  group.told = std::move(told);
}

// It makes do with fewer machines. Those that it had keep their positions, and holders come next.
void GroupPlan::start(Group& group, Names& idle, std::size_t width, Instant now) {
  GroupOrder& order = group.order;
  Names acceptable;
  if (group.troubles) {
    const Names all = group.troubles->placement.acceptable(fleet(now));
    std::ranges::copy_if(idle, std::back_inserter(acceptable), [&](const std::string& name) {
      return std::ranges::binary_search(all, name, NaturalOrder());
    });
    if (acceptable.empty()) return;
    group.troubles->restarts.note_attempt();
  }
  const Names& open = group.troubles ? acceptable : idle;
  // The last are asked for the parts first.
  const auto sound =
      std::ranges::stable_partition(order.holders, std::bind_front(&GroupPlan::is_starved, this));
  const Names preferred =
      group.last_machines.size() > 1 ? group.last_machines : Names(sound.begin(), sound.end());
  order.machines = preferred.empty() ? Names(open.begin(), open.begin() + std::min<long>(width, open.size()))
                                     : choose_machines(preferred, open, width);
  for (const std::string& name : order.machines) {
    Hand& hand = hands_.at(name);
    hand.runs = order.id;
    hand.fed_at = now;
    hand.cpu_when_fed = 0;
    idle.erase(std::ranges::find(idle, name));
  }
  if (const std::size_t wanted = std::exchange(group.grows_to, 0); wanted > 0)
    group.grew_in_vain = order.machines.size() < wanted ? wanted : 0;
  order.token = draw_();
  order.layout = nullptr;
  order.signal = {.attempt = order.signal.attempt + 1, .committed = order.signal.committed};
  if (order.signal.attempt == most_group_attempts) failure_ = "a group has had too many attempts";
  group.stage = Stage::running;
  group.attempt_began = now;
  group.tally = {};
  group.pace = {};
  group.earlier_cpu_seconds += std::exchange(group.committed_cpu_seconds, 0);
  group.cuts = Cuts(now);
  order.partners.clear();
  mend_partners(group);
  publish(group);
}

// One for each machine is enough, since the loss of both copies costs only this group its work. Machines in
// several failure domains keep each other's copies.
void GroupPlan::mend_partners(Group& group) {
  GroupOrder& order = group.order;
  const auto is_apart = [&](const std::string& name) {
    return hands_.at(name).report.failure_domain != hand_of(group).report.failure_domain;
  };
  const bool is_wide = order.machines.size() > 1;
  if (is_wide && order.partners.empty() && (!spans_domains_ || std::ranges::any_of(order.machines, is_apart)))
    return;
  const std::string& own = order.machines.front();
  // At least half of the machines are fed, if any is starved.
  const auto will_do = [this](const Hand& hand, Duration patience = {}) {
    const bool starves = hand.is_starved && (patience == 0s || hand.heard_at >= hand.fed_at + patience);
    return hand.heard && (!hand.leaving || staying_.empty()) &&
           !(starves && cores_are_own_ && staying_.size() > 2);
  };
  const auto still_does = [&](const std::string& name) {
    return is_heard(name) && will_do(hands_.at(name), group.moves_by ? 0s : patience_with_starved_partner);
  };
  if (!order.partners.empty() && std::ranges::all_of(order.partners, still_does)) return;
  Locations all;
  for (const auto& [name, hand] : hands_) {
    if (name == own || will_do(hand)) all.push_back({name, hand.report.failure_domain});
  }
  Names best = spare_order(own, all);
  if (is_wide) std::erase_if(best, std::not_fn(is_apart));
  // A holder has most of the next checkpoint already.
  std::ranges::stable_partition(
      best, [&, can_be_apart = !best.empty() && is_apart(best.front())](const auto& name) {
        return std::ranges::count(order.holders, name) > 0 && is_apart(name) == can_be_apart;
      });
  Names chosen;
  while (chosen.size() < std::min(order.machines.size(), best.size()))
    chosen.push_back(best[(group.partner_shift + chosen.size()) % best.size()]);
  if (std::exchange(order.partners, chosen) != chosen) publish(group);
}

bool GroupPlan::all_have(const Group& group, bool Share::*step) const {
  return std::ranges::all_of(group.order.machines, [&](const std::string& name) {
    const Share& share = hands_.at(name).report.share;
    return share.token == group.order.token && share.*step;
  });
}

bool GroupPlan::see_started(Group& group, Instant now) {
  GroupOrder& order = group.order;
  if (order.layout.is_null()) {
    if (all_have(group, &Share::prepared)) lay_out(group);
    return false;
  }
  if (!all_have(group, &Share::started)) {
    // Those that are late then give up in the end.
    const auto has_started = [&](const std::string& name) { return hands_.at(name).report.share.started; };
    if (now > group.attempt_began + patience_with_late_start &&
        std::ranges::any_of(order.machines, has_started) &&
        !std::exchange(order.signal.started_somewhere, true))
      publish(group);
    return false;
  }
  // Only the others need to know.
  if (!std::exchange(order.signal.started, true) && order.machines.size() > 1) publish(group);
  return true;
}

void GroupPlan::read_tally(Group& group) {
  GroupOrder& order = group.order;
  group.tally = {};
  for (const std::string& name : order.machines) merge(group.tally, hands_.at(name).report.tally);
  if (group.tally.tasks != 0) group.pace.note(group.tally.tasks, hand_of(group).heard_at);
  const std::int64_t restored = group.restores() ? hand_of(group).report.share.restored_tasks : 0;
  if (restored < 0 || group.restored_tasks) return;
  group.restored_tasks = restored;
  group.running_since = hand_of(group).heard_at;
  group.is_recovering = false;
  if (order.signal.committed.token == order.token) return;  // an earlier plan began the attempt
  past_.groups.tasks_rerun += order.saved_tasks - std::min(order.saved_tasks, *group.restored_tasks);
  order.saved_tasks = *group.restored_tasks;
}

std::optional<Leave> GroupPlan::leave_of(const Group& group) const {
  std::optional<Leave> leave;
  for (const std::string& name : group.order.machines) {
    if (const auto hand = hands_.find(name); hand != hands_.end())
      leave = std::max(leave, hand->second.leaving);
  }
  return leave;
}

std::optional<Demand> GroupPlan::demand_of(const Group& group, Instant now) const {
  if (const std::optional<Leave> leave = leave_of(group)) return demand_for(*leave);
  if (group.moves_by) return Demand{.patience = *group.moves_by - now};
  return group.grows_to > 0 ? std::optional(demand_to_grow()) : std::nullopt;
}

bool GroupPlan::follow(Group& group, Cuts::Outcome outcome) {
  if (outcome == Cuts::Outcome::goes_on) return false;
  ++past_.groups.moved;
  if (outcome == Cuts::Outcome::unsaved && group.must_leave) ++past_.groups.cut_short;
  stop(group);
  return true;
}

void GroupPlan::drive(Group& group, Instant now) {
  GroupOrder& order = group.order;
  if (order.is_finished) return finish(group, now);
  if (handle_trouble(group, now)) return;
  mend_partners(group);
  const bool has_started = see_started(group, now);
  if (has_started) read_tally(group);
  group.must_leave = leave_of(group).has_value();
  if (const Share& root = hand_of(group).report.share; has_started && !root.result.hash.empty()) {
    if (!std::exchange(order.signal.finishing, true)) publish(group);
    if (!all_have(group, &Share::measured)) return;
    order.result = root.result;
    order.saved_tasks = root.figures.value("tasks", std::uint64_t{0});
    return finish(group, now);
  }
  const bool was_paused = order.signal.paused;
  const FinalCut::Facts facts{.now = now, .has_worked = group.restored_tasks.has_value()};
  if (follow(group, group.cuts.give_way(demand_of(group, now), facts, order.signal))) return;
  if (order.signal.paused != was_paused) publish(group);
  if (!has_started) return;
  if (!stuck_.judge(group.tally.stillness, group.stirred_at, now).empty()) {
    ++past_.groups.moved;
    return stop(group);
  }
  if (order.machines.size() == 1) note_cpu(group);
  settle_checkpoint(group, now);
}

// If a part has no copy left, this group alone goes back to its start.
void GroupPlan::lay_out(Group& group) {
  GroupOrder& order = group.order;
  std::vector<PreparedMachine> machines;
  for (const std::string& name : order.machines) {
    const HandReport& report = hands_.at(name).report;
    machines.push_back({name, report.failure_domain, &report.share});
  }
  order.layout = pack_layout(make_layout(order.signal.attempt, draw_() + draw_() + draw_() + draw_(),
                                         order.signal.committed.parts, machines));
  publish(group);
}

void GroupPlan::settle_checkpoint(Group& group, Instant now) {
  GroupOrder& order = group.order;
  const Tally& tally = group.tally;
  if (group.cuts.should_regain_histories(tally, now) && order.saved_tasks >= group.undone_tasks) {
    group.undone_tasks = group.tasks() + 1;
    return restart(group, "a disk had room again for histories that it had refused");
  }
  if (group.cuts.has_failed(tally)) {
    group.cuts.abandon(tally.failed_epoch, order.signal);
    if (tally.uncopied_epoch == tally.failed_epoch) {
      order.partners.clear();
      ++group.partner_shift;
      mend_partners(group);
    }
    publish(group);
  }
  if (!group.cuts.is_safe(tally, order.machines.size())) return;
  if (group.cuts.commit(tally, now) && group.troubles) {
    group.troubles->restarts.note_checkpoint();
    (void)group.troubles->placement.faults().note_progress();
    group.troubles->placement.note_fit(order.machines);
    group.troubles->mishaps = 0;
  }
  const auto parts = static_cast<std::uint32_t>(order.layout.at("addresses").size());
  order.signal.committed = {order.signal.attempt, tally.epoch, parts, order.token};
  order.holders = order.machines;
  order.holders.insert(order.holders.end(), order.partners.begin(), order.partners.end());
  order.saved_tasks = group.tasks();
  group.committed_cpu_seconds = tally.cpu_seconds;
  ++past_.groups.checkpoints;
  if (!follow(group, group.cuts.give_way_at_commit(demand_of(group, now), tally.epoch, tally)))
    publish(group);
}

void GroupPlan::free_machines(Group& group) {
  for (const std::string& name : group.order.machines) {
    if (const auto hand = hands_.find(name); hand != hands_.end() && hand->second.runs == group.order.id)
      hand->second.runs.clear();
  }
  past_.cpu_seconds += group.tally.cpu_seconds;
  past_.fraction = std::max(past_.fraction, group.tally.fraction);
  past_.parts.include(group.tally.parts);
  group.moves_by.reset();
  group.restored_tasks.reset();
  group.must_leave = false;
  group.order.layout = nullptr;
  group.order.partners.clear();
}

// Its first machine keeps the result until the trunk has saved it.
void GroupPlan::finish(Group& group, Instant now) {
  GroupOrder& order = group.order;
  if (!group.is_adopted) {
    Hand& hand = hand_of(group);
    const double all = std::max(static_cast<double>(order.saved_tasks), 1.0);
    const double own = std::max(all - static_cast<double>(group.restored_tasks.value_or(0)), 1.0);
    const Work work{group.seconds_until(now), static_cast<double>(order.bundles.size()) * own / all, own};
    usual_ += work;
    hand.done = {hand.done.seconds / 2, 0, hand.done.tasks / 2};
    if (order.machines.size() == 1) hand.done += work;
  }
  group.bound_for.clear();
  group.is_recovering = false;
  --failed_majority_;
  free_machines(group);
  order.machines.resize(1);
  order.holders.clear();
  order.is_finished = true;
  order.is_fetched = false;  // whatever an earlier plan did
  group.stage = Stage::fetching;
  finished_.push_back({order.id, order.machines.front(), order.result});
  publish(group);
}

void GroupPlan::stop(Group& group) {
  past_.groups.tasks_rerun += group.tasks() - std::min(group.tasks(), group.order.saved_tasks);
  free_machines(group);
  group.last_machines = std::exchange(group.order.machines, {});
  group.stage = Stage::waiting;
  publish(group);
}

}  // namespace troth::keeper
