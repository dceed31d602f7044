// What follows when a group has lost a machine, or one of its machines reports trouble.
#include <algorithm>

#include "keeper/groups/group_plan.hpp"
#include "keeper/rules/history.hpp"

namespace troth::keeper {

namespace {

// Once so many more have failed than finished, the rest would only be run twice too.
constexpr std::ptrdiff_t decisive_majority = 3;

}  // namespace

Fleet GroupPlan::fleet(Instant now) const {
  Fleet all;
  for (const auto& [name, hand] : hands_)
    all.push_back({name, hand.heard && !hand.leaving && !hand.refused, hand.bench.holds(now)});
  // The trunk can go on with a group, so none waits for a machine.
  for (Standing& machine : all) machine.down_since = machine.up ? Instant::max() : Instant::min();
  return all;
}

bool GroupPlan::handle_trouble(Group& group, Instant now) {
  const GroupOrder& order = group.order;
  RestartPolicy::Facts facts{.now = now, .all_started = true};
  for (const std::string& name : order.machines) {
    if (!is_heard(name) || hands_.at(name).runs != order.id) {
      if (group.must_leave) ++past_.groups.cut_short;
      restart(group, name + " was lost");
      return true;
    }
    Hand& hand = hands_.at(name);
    const Share& share = hand.report.share;
    const bool is_own = share.token == order.token;
    if (is_own && share.started && share.identity != identity_) {
      hand.refused = true;
      restart(group, name + " was refused, since its nodes differ from the job's");
      return true;
    }
    if (is_own && share.verdict.trouble != Trouble::none) facts.findings.push_back({name, share.verdict});
    if (!is_own || !share.audited) facts.unaudited = name;
    facts.some_started |= is_own && share.started;
    facts.all_started &= is_own && share.started;
  }
  if (facts.findings.empty()) return false;
  judge(group, std::move(facts));
  return true;
}

void GroupPlan::judge(Group& group, RestartPolicy::Facts facts) {
  using Step = RestartPolicy::Step;
  GroupOrder& order = group.order;
  const Instant now = facts.now;
  // A group that crashes is only handed back, so it need not be as patient with a killed child as a job is.
  for (Finding& each : facts.findings) {
    if (each.verdict.subject.starts_with(child_of)) each.verdict.trouble = Trouble::crashed;
  }
  sort_by_trouble(facts.findings);
  facts.fleet = fleet(now);
  facts.working = order.machines;
  facts.restored = facts.was_given_parts = group.restores();
  if (!group.troubles) group.troubles = std::make_unique<Troubles>(order.machines.size(), now);
  Troubles& troubles = *group.troubles;
  const RestartPolicy::Decision decision = troubles.restarts.decide(facts);
  if (decision.step == Step::audit && !std::exchange(order.signal.failing, true)) publish(group);
  if (decision.step == Step::audit || decision.step == Step::wait) return;

  const auto& [machine, verdict] = facts.findings.front();
  if (const auto hand = hands_.find(decision.sits_out); hand != hands_.end()) {
    hand->second.bench.strike(now, decision.bench);
  } else {
    hands_.at(machine).bench.strike(now, {});
  }
  restart(group, decision.reason);
  group.not_before = now + decision.delay;
  if (decision.step == Step::restart_from_root || troubles.restarts.doubts_every_copy())
    order.signal.committed = {};
  // A job would wait for a machine that is fit, but the trunk may need nothing that a group does.
  const bool is_patient = troubles.placement.is_patient(now);
  if (decision.step == Step::fail && verdict.trouble == Trouble::no_memory) {
    failure_ = decision.reason;  // it may need what the others have
  } else if (decision.step == Step::fail || (++troubles.mishaps >= most_mishaps && !is_patient)) {
    hand_back(group, decision.reason);
  }
}

void GroupPlan::restart(Group& group, const std::string& why) {
  ++past_.groups.restarts;
  group.is_recovering = true;
  past_.groups.last_trouble = brief_reason(why);
  stop(group);
}

void GroupPlan::hand_back(const Group& group, const std::string& why) {
  for (const Bundle& bundle : group.order.bundles) handed_back_[bundle.key()] = {group.order.token, why};
  past_.groups.handed_back += group.order.bundles.size();
  is_sorted_out_ = false;
  if (++failed_majority_ >= decisive_majority) failure_ = why;
}

}  // namespace troth::keeper
