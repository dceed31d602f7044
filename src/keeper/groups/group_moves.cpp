// Keeps a job's last groups off its slow machines.
//
// A machine is known to be slow from the groups that it has finished, or because its group has tasks ready
// and gets little CPU. Its group then *moves*, by a final cut. Where neither says so, a group that lags moves
// all the same, since only another machine can tell a slow machine from a slow kind of group.
#include <algorithm>

#include "base/seconds.hpp"
#include "keeper/groups/group_plan.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// Of a machine's cores: a group that gets less than the first for this long is starved, if most groups get
// the second.
constexpr double starved_share = 1.0 / 3;
constexpr double fed_share = 0.6;
constexpr Duration least_starvation = 1s;
// A starved group takes the machine of one that has had this many times its CPU.
constexpr double envied_lead = 1.25;
// Forecasts are rough, so another machine must promise to take no more than this share of the time.
constexpr double worth_waiting = 0.9;
// So that no machine is passed over for long.
constexpr double least_speed = 0.1;
// The kind of group may be to blame after all.
constexpr unsigned most_moves = 3;
// A group lags at this share of the usual pace.
constexpr double lagging_pace = 0.6;
constexpr Duration patience_without_example = 30s;

}  // namespace

void GroupPlan::note_cpu(const Group& group) {
  Hand& hand = hand_of(group);
  const double each_core = group.tally.cpu_seconds / hand.report.workers;
  hand.cpu_share = each_core / std::max(group.seconds_until(hand.heard_at), 1e-3);
  // One that was starved stays so while its next group is being restored.
  if (group.tally.tasks == 0 && hand.is_starved) return;
  if (group.tally.ready == 0 ||
      each_core - hand.cpu_when_fed > starved_share * ((hand.heard_at - hand.fed_at) / 1.0s)) {
    hand.fed_at = hand.heard_at;
    hand.cpu_when_fed = each_core;
    hand.is_starved = false;
  } else if (hand.heard_at >= hand.fed_at + least_starvation) {
    hand.is_starved = true;
  }
}

bool GroupPlan::is_starved(const std::string& machine) const {
  return cores_are_own_ && is_heard(machine) && hands_.at(machine).is_starved;
}

void GroupPlan::judge_speeds(Instant now) {
  std::ptrdiff_t fed_majority = 0;
  for (const auto& [name, hand] : hands_) {
    if (hand.cpu_share) fed_majority += *hand.cpu_share > fed_share && !hand.is_starved ? 1 : -1;
  }
  cores_are_own_ = fed_majority >= 0;
  for (auto& [name, hand] : hands_) {
    Work work = hand.done;
    if (!hand.runs.empty()) {
      const Group& group = groups_.at(hand.runs);
      hand.busy_at = now;
      if (group.pace.rate && group.order.machines.size() == 1)
        work += {group.seconds_until(hand.heard_at), 0, static_cast<double>(group.tally.tasks)};
    }
    hand.speed =
        hand.done.tasks > 0 && usual_.tasks > 0 ? std::max(work.pace() / usual_.pace(), least_speed) : 1;
    if (is_starved(name)) hand.speed = std::min(hand.speed, starved_share);
  }
}

// At the usual speed. With no example, a group is taken to be half done.
double GroupPlan::seconds_left(const Group& group, Instant now) const {
  if (usual_.tasks == 0) return (now - group.began) / 1.0s;
  const double all = usual_.tasks / usual_.bundles * static_cast<double>(group.order.bundles.size());
  return std::abs(all - static_cast<double>(group.tasks())) / usual_.pace();
}

// In the last round, a quick machine that is busy may well end a group sooner than a slow one that is idle.
Names GroupPlan::pass_over_slow(Names& idle, Instant now) const {
  if (idle.empty() || usual_.tasks == 0) return {};
  std::size_t needed = queue_.size();
  for (const auto& [id, group] : groups_) needed += group.stage == Stage::waiting ? 1 : 0;
  if (needed == 0) return {};
  const double each = usual_.seconds / usual_.bundles;
  std::vector<double> ends;
  for (const std::string& name : idle) ends.push_back(each / hands_.at(name).speed);
  for (const auto& [name, hand] : hands_) {
    if (!hand.runs.empty() && !hand.leaving)
      ends.push_back((seconds_left(groups_.at(hand.runs), now) + each) / hand.speed);
  }
  if (needed >= ends.size()) return {};
  const auto last_needed = ends.begin() + static_cast<std::ptrdiff_t>(needed - 1);
  std::ranges::nth_element(ends, last_needed);
  // The busy ones may never end, so it waits no longer than the group would have taken it.
  const auto slow = std::ranges::stable_partition(idle, [&](const std::string& name) {
    const Hand& hand = hands_.at(name);
    const double seconds = each / hand.speed;
    return *last_needed > worth_waiting * seconds || now > hand.busy_at + to_duration(seconds);
  });
  Names passed_over(slow.begin(), slow.end());
  idle.erase(slow.begin(), slow.end());
  return passed_over;
}

// A long task would start again.
bool GroupPlan::Group::may_move() const {
  return stage == Stage::running && order.machines.size() == 1 && !order.signal.finishing && !moves_by &&
         moves < most_moves && tally.longest_task_seconds < 2;
}

double GroupPlan::Group::seconds_to_move() const {
  return 0.5 + static_cast<double>(tally.memory_bytes) / launch::stream_pace;
}

// Its final cut gets as long as the work that it would save took, unless that is hopeless.
void GroupPlan::move(Group& group, const std::string& machine, Instant now) {
  const Hand& hand = hand_of(group);
  double at_stake = (group.tally.cpu_seconds - group.committed_cpu_seconds) / hand.report.workers;
  // Tasks that wait, as for a disk, take time but no CPU.
  if (!is_starved(group.order.machines.front()) && usual_.tasks > 0) {
    const auto unsaved =
        static_cast<double>(group.tasks() - std::min(group.tasks(), group.order.saved_tasks));
    at_stake = std::max(at_stake, std::min(unsaved / usual_.pace(), group.seconds_until(now)));
  }
  // A young attempt's tally has no tasks only because it is sampled.
  const bool is_at_a_stand = group.tally.tasks == 0 && now > group.attempt_began + Pace::window;
  const bool is_hopeless =
      is_at_a_stand || (hand.is_starved && at_stake * starved_share < group.seconds_to_move());
  group.moves_by = now + to_duration(is_hopeless ? 0 : std::max(at_stake, group.seconds_to_move()));
  group.bound_for = machine;
  group.moves = machine.empty() ? 0 : group.moves + 1;
  // A partner that has the last checkpoint needs only what is new.
  if (machine.empty() || !group.order.holders.empty()) return;
  group.order.partners = {machine};
  publish(group);
}

void GroupPlan::complete_moves(Names& idle, Instant now) {
  for (auto& [id, group] : groups_) {
    if (group.bound_for.empty()) continue;
    const auto hand = hands_.find(group.bound_for);
    const auto other = groups_.find(hand == hands_.end() ? "" : hand->second.runs);
    if (std::erase(idle, group.bound_for) != 0) {
      if (!may_start(group, now)) continue;
      Names own{std::exchange(group.bound_for, {})};
      start(group, own, 1, now);
    } else if (other == groups_.end() || !(other->second.may_move() || other->second.moves_by)) {
      group.bound_for.clear();
    } else if (group.stage == Stage::waiting && other->second.may_move()) {
      move(other->second, "", now);
    }
  }
}

// A group that has less than its share takes idle machines, when a job would.
void GroupPlan::offer_to_grow(std::size_t idle, Instant now) {
  // One that has stopped for them comes first.
  if (std::ranges::any_of(groups_, [this](const auto& each) { return is_being_stopped(each.second); }))
    return;
  for (auto& [id, group] : groups_) {
    if (group.stage != Stage::running) continue;
    group.grows_to = 0;
    if (idle == 0 || !group.restored_tasks) continue;
    Growth growth{
        .machines = group.order.machines.size(),
        .restart = group.running_since - group.attempt_began + to_duration(group.tally.longest_task_seconds),
        .running = now - group.running_since,
        .in_all = now - group.began};
    if (usual_.tasks > 0) growth.left = to_duration(seconds_left(group, now));
    const std::size_t width = std::min(width_of(group.order.bundles.front()), growth.machines + idle);
    if (width <= std::max(growth.machines, group.grew_in_vain) ||
        (!group.order.signal.paused && width < least_to_grow_to(growth).value_or(SIZE_MAX)))
      continue;
    group.grows_to = width;
    idle -= width - growth.machines;
  }
}

// With no machine to spare, it changes places with the group that is furthest ahead. Both then have less
// left when the others end.
void GroupPlan::relieve_starved(Instant now) {
  if (!cores_are_own_) return;
  std::multimap<double, Group*> starved;
  std::multimap<double, const Group*, std::greater<>> fed;
  std::set<std::string> promised;
  for (auto& [id, group] : groups_) {
    promised.insert(group.bound_for);
    if (group.may_move() && hand_of(group).is_starved) starved.emplace(group.cpu_a_bundle(), &group);
  }
  for (const auto& [id, group] : groups_) {
    if (starved.empty() || !group.may_move()) continue;
    const std::string& machine = group.order.machines.front();
    if (!hands_.at(machine).is_starved && !promised.contains(machine))
      fed.emplace(group.cpu_a_bundle(), &group);
  }
  for (auto leader = fed.begin(); const auto& [cpu, group] : starved) {
    if (leader == fed.end() || leader->first < std::max(envied_lead * cpu, cpu + group->seconds_to_move()))
      return;
    move(*group, leader++->second->order.machines.front(), now);
  }
}

void GroupPlan::move_laggards(Names& idle, Instant now) {
  std::multimap<double, Group*> by_pace;
  for (auto& [id, group] : groups_) {
    if (!idle.empty() && lags(group, now)) by_pace.emplace(group.pace.rate.value_or(0), &group);
  }
  for (const auto& [rate, group] : by_pace) {
    if (idle.empty()) return;
    if (usual_.seconds != 0 && rate >= lagging_pace * usual_.pace() * hands_.at(idle.front()).speed) return;
    // What its machine did before no longer counts.
    const double seconds = group->seconds_until(now);
    hand_of(*group).done = {seconds, 0, 1 + rate * seconds};
    group->may_lag_from = now + (now - group->began);
    move(*group, idle.front(), now);
    idle.erase(idle.begin());
  }
}

bool GroupPlan::lags(const Group& group, Instant now) const {
  if (!group.may_move() || now < std::max(group.may_lag_from, group.attempt_began + 2 * Pace::window))
    return false;
  const double rate = group.pace.rate.value_or(0);
  const bool awaits_message = group.order.signal.started && rate == 0 && group.tally.ready == 0;
  if (awaits_message) return false;
  if (usual_.seconds == 0) return rate == 0 && now > group.began + patience_without_example;
  const double due = usual_.seconds / usual_.bundles * static_cast<double>(group.order.bundles.size());
  const double expected = usual_.pace() * std::min(hands_.at(group.order.machines.front()).speed, 1.0);
  const double left = seconds_left(group, now);
  return now - group.began > due / 2 * 1s &&
         rate * (left + group.seconds_to_move()) < lagging_pace * expected * left;
}

}  // namespace troth::keeper
