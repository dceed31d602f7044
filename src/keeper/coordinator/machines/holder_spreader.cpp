#include "keeper/coordinator/machines/holder_spreader.hpp"

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration settling_time = 3s;  // a cluster that is forming would move its catalog again and again
constexpr Duration move_patience = 20s;

}  // namespace

void HolderSpreader::tick() {
  const catalog::Health health = leadership_.catalog.health();
  const std::size_t machines = leadership_.roster.entries().size();
  if (std::exchange(holders_, health.holders) != health.holders) changed_at_ = now();
  if (std::exchange(machines_, machines) != machines) changed_at_ = now();
  if (leadership_.roster.is_up(move_.joins) && std::ranges::count(holders_, move_.joins) == 0) {
    if (now() < move_began_ + move_patience) return;
    unable_.insert(move_.joins);
    goal_.clear();
  }
  move_ = health.backend == "etcd" && !health.healing ? next_move(holders_) : catalog::Move();
  move_began_ = now();
  leadership_.tree.publish(catalog_move_key,
                           move_.joins.empty() ? Json() : Json(Names{move_.joins, move_.leaves}));
}

catalog::Move HolderSpreader::next_move(Names holders) {
  const Roster& roster = leadership_.roster;
  const auto stays = [&](const std::string& name) { return roster.stays(name); };
  if (!std::ranges::all_of(holders, stays) || holders.size() % 2 == 0) return {};
  const auto first_not_in = [](const Names& names, const Names& others) {
    const auto found = std::ranges::find_if(
        names, [&](const std::string& name) { return std::ranges::count(others, name) == 0; });
    return found == names.end() ? "" : *found;
  };
  if (goal_.size() != holders.size() || !std::ranges::all_of(goal_, stays) ||
      first_not_in(goal_, holders).empty() || first_not_in(holders, goal_) == holders.front()) {
    goal_.clear();
    if (now() < changed_at_ + settling_time) return {};
    changed_at_ = now();
    Locations all = roster.locations();
    std::erase_if(all, [&](const Location& each) { return !stays(each.machine); });
    // The first holder makes the moves, and the coordinator is the best to keep after that.
    std::stable_partition(holders.begin() + 1, holders.end(),
                          [&](const std::string& name) { return name == leadership_.machine.self.name; });
    goal_ = spread_holders(holders, all, unable_);
    if (goal_ == holders) {
      goal_.clear();
      unable_.clear();
      return {};
    }
  }
  return {first_not_in(goal_, holders), first_not_in(holders, goal_)};
}

}  // namespace troth::keeper
