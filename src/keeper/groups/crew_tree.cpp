#include "keeper/groups/crew_tree.hpp"

#include <algorithm>

namespace troth::keeper {

void CrewTree::set_crew(const Crew& crew) {
  Names seatless;
  for (auto member = members_.begin(); member != members_.end();) {
    const auto listed = crew.boots.find(member->first);
    if (listed != crew.boots.end() && listed->second == member->second.seat.boot) {
      ++member;
      continue;
    }
    std::ranges::move(unseat(member->first), std::back_inserter(seatless));
    member = members_.erase(member);
  }
  std::erase_if(seatless, [this](const std::string& name) { return !members_.contains(name); });
  for (const auto& [name, boot] : crew.boots) {
    if (members_.try_emplace(name, Place{{boot}}).second) seatless.push_back(name);
  }
  for (const std::string& name : seatless) members_.at(name).quiet_ticks = 0;
  reseat(std::move(seatless));
}

bool CrewTree::hear(const std::string& machine, std::uint64_t serial) {
  const auto member = members_.find(machine);
  if (member == members_.end() || member->second.seat.serial != serial) return false;
  member->second.quiet_ticks = 0;
  member->second.is_doubted = false;
  return true;
}

Names CrewTree::tick(unsigned patience) {
  Names quiet;
  Names lost;
  for (auto& [name, place] : members_) {
    if (++place.quiet_ticks > patience) {
      lost.push_back(name);
      place.quiet_ticks = 0;
    } else if (2 * place.quiet_ticks <= patience || place.is_doubted) {
      continue;
    }
    place.is_doubted = true;
    quiet.push_back(name);
  }
  reseat(std::move(quiet));
  return lost;
}

bool CrewTree::vacate(const std::string& machine, const Seat& seat) {
  if (!members_.contains(machine) || seat_of(machine) != seat) return false;
  reseat({machine});
  return true;
}

Names CrewTree::unseat(const std::string& machine) {
  if (const auto gang = gangs_.find(foreman_of(machine));
      gang != gangs_.end() && gang->second.erase(machine) > 0)
    untold_.insert(gang->first);
  Names orphans;
  if (const auto gang = gangs_.extract(machine)) {
    for (const auto& [name, seat] : gang.mapped()) orphans.push_back(name);
  }
  return orphans;
}

void CrewTree::reseat(Names machines) {
  for (std::size_t next = 0; next < machines.size(); ++next)
    std::ranges::move(unseat(machines[next]), std::back_inserter(machines));
  // The first lead, so one that has just failed to comes last. Boots are random, so the foremen are not
  // neighbours, which fail together.
  std::ranges::sort(machines, {}, [this](const std::string& name) {
    const Place& place = members_.at(name);
    return std::tuple(place.is_doubted, place.foreman.empty(), std::tie(place.seat.boot, name));
  });
  machines.erase(std::unique(machines.begin(), machines.end()), machines.end());
  for (const std::string& name : machines) seat(name);
}

// One that is in doubt goes to each foreman in turn, and any other to the one that has the fewest.
void CrewTree::seat(const std::string& machine) {
  Place& place = members_.at(machine);
  const bool leads = machine != own_ && gangs_.size() <= fan_out;
  auto gang = gangs_.begin();
  if (machine != own_ && !leads) {
    gang = std::ranges::min_element(std::next(gang), gangs_.end(), {}, [&](const auto& each) {
      return place.is_doubted ? std::size_t{each.first <= place.foreman} : each.second.size();
    });
  }
  place.foreman = gang->first;
  place.seat.serial = ++last_serial_;
  gang->second[machine] = place.seat;
  untold_.insert(place.foreman);
  if (leads) gangs_[machine];
}

std::map<std::string, Seats> CrewTree::take_seats() {
  std::map<std::string, Seats> changed;
  for (const std::string& foreman : std::exchange(untold_, {})) {
    if (const auto gang = gangs_.find(foreman); gang != gangs_.end()) changed.insert(*gang);
  }
  return changed;
}

void CrewTree::repeat_seats(const std::string& foreman) {
  if (const auto gang = gangs_.find(foreman); gang != gangs_.end() && !gang->second.empty())
    untold_.insert(foreman);
}

}  // namespace troth::keeper
