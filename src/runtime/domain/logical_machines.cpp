#include "runtime/domain/logical_machines.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace troth::runtime {
namespace {

// A team as wide as a vacant logical machine goes to up to this many machines, so that none has to do twice
// its share.
constexpr std::uint64_t machines_for_a_logical = 8;
// The narrower teams of a logical machine go to at most this many, so that those divided finely stay
// together.
constexpr std::uint64_t slices_of_a_logical = 32;

// The unit that has `rank` others before it, of those that `before` counts.
template <class Count>
std::uint32_t unit_of_rank(std::uint32_t begin, std::uint32_t end, std::uint32_t rank, const Count& before) {
  while (begin + 1 < end) {
    const std::uint32_t middle = begin + (end - begin) / 2;
    (before(middle) <= rank ? begin : end) = middle;
  }
  return begin;
}

// Who serves `unit`, a logical machine or a node, the `turn`th time that places come round to it. The deal
// begins with the units past the number that are occupied, so the places below that number all mean different
// ones.
template <class Count>
std::uint32_t occupant(std::uint32_t begin, std::uint32_t end, std::uint32_t unit, std::uint64_t turn,
                       const Count& occupied_before) {
  if (occupied_before(unit + 1) != occupied_before(unit)) return unit;
  const std::uint32_t base = occupied_before(begin);
  const std::uint32_t occupied = occupied_before(end) - base;
  const std::uint32_t vacant_before = unit - begin - (occupied_before(unit) - base);
  const std::uint64_t dealt = turn * (end - begin - occupied) + vacant_before;
  const auto rank = static_cast<std::uint32_t>((occupied_before(begin + occupied) - base + dealt) % occupied);
  return unit_of_rank(begin, end, base + rank, occupied_before);
}

}  // namespace

Team Team::divided(team share) const {
  const std::uint64_t width = std::uint64_t{last} - first + 1;
  const std::uint64_t begin = width * share.index / share.count;
  const std::uint64_t end = std::max(begin + 1, width * (share.index + std::uint64_t{1}) / share.count);
  return {static_cast<std::uint32_t>(first + begin), static_cast<std::uint32_t>(first + end - 1)};
}

LogicalMachines::LogicalMachines(const Topology& topology, std::span<LogicalMachine> rows,
                                 std::span<std::uint32_t> logical_of_domain)
    : topology_(topology), rows_(rows), logical_of_domain_(logical_of_domain) {
  std::vector<Holding> fresh(topology.domains());
  for (DomainIndex domain = 0; domain < fresh.size(); ++domain) {
    const auto number = static_cast<std::uint16_t>(domain);
    fresh[domain] = {number, static_cast<std::uint16_t>(topology.shape(domain).nodes), 0, number};
  }
  lay_out(fresh);
}

void LogicalMachines::lay_out(std::span<const Holding> holdings) {
  LogicalMachine next{};
  for (const Holding& held : holdings) {
    next.held = held;
    rows_[held.logical] = next;
    next.first_node += held.nodes;
    if (held.vacant != 0) continue;
    logical_of_domain_[held.domain] = held.logical;
    ++next.occupied_before;
    next.occupied_nodes_before += held.nodes;
  }
  count_ = static_cast<std::uint32_t>(holdings.size());
  rows_[count_] = next;
}

std::vector<Holding> LogicalMachines::held_by(DomainIndex domain) const {
  std::vector<Holding> holdings;
  for (const LogicalMachine& logical : rows_.first(count_)) {
    if (logical.held.domain == domain) holdings.push_back(logical.held);
  }
  return holdings;
}

bool LogicalMachines::inherit(std::vector<Holding> holdings) {
  if (holdings.size() > topology_.most_logical_machines()) return false;
  std::ranges::sort(holdings, {}, &Holding::logical);
  for (std::size_t logical = 0; logical < holdings.size(); ++logical) {
    const Holding& held = holdings[logical];
    if (held.logical != logical || held.nodes == 0 || held.domain >= topology_.domains()) return false;
  }
  if (!choose_occupants(holdings)) return false;
  lay_out(holdings);
  return true;
}

// Returns false if a domain is left without a logical machine.
bool LogicalMachines::choose_occupants(std::span<Holding> holdings) const {
  // A domain has the values of every logical machine that it loaded, but the places of a vacant one have
  // moved away.
  const auto cost = [](const Holding& held) {
    return std::pair(held.vacant, std::abs(held.logical - held.domain));
  };
  std::vector<Holding*> own(topology_.domains());
  for (Holding& held : holdings) {
    Holding*& best = own[held.domain];
    if (held.nodes == topology_.shape(held.domain).nodes && (best == nullptr || cost(held) < cost(*best)))
      best = &held;
  }
  std::vector<Holding*> vacant;
  for (Holding& held : holdings) {
    held.vacant = own[held.domain] != &held ? 1 : 0;
    if (held.vacant != 0) vacant.push_back(&held);
  }
  for (DomainIndex domain = 0; domain < own.size(); ++domain) {
    if (own[domain] != nullptr) continue;
    const auto fitting = std::ranges::find(vacant, topology_.shape(domain).nodes, &Holding::nodes);
    if (fitting == vacant.end()) return false;
    (*fitting)->domain = static_cast<std::uint16_t>(domain);
    (*fitting)->vacant = 0;
    vacant.erase(fitting);
  }
  return true;
}

std::uint32_t LogicalMachines::logical_of(std::uint32_t node) const {
  // Right at once if the machines are alike.
  const std::uint32_t guess = std::min(node / rows_[0].held.nodes, count_ - 1);
  if (rows_[guess].first_node <= node && node < rows_[guess + 1].first_node) return guess;
  return unit_of_rank(0, count_ + 1, node,
                      [this](std::uint32_t logical) { return rows_[logical].first_node; });
}

std::uint32_t LogicalMachines::occupied_nodes_before(std::uint32_t node) const {
  const LogicalMachine& logical = rows_[logical_of(node)];
  return logical.occupied_nodes_before + (logical.held.vacant != 0 ? 0 : node - logical.first_node);
}

LogicalMachines::Stretch LogicalMachines::whole(Range logical_machines) const {
  return {{rows_[logical_machines.begin].first_node, rows_[logical_machines.end].first_node},
          logical_machines};
}

// At least one of its logical machines is occupied.
LogicalMachines::Stretch LogicalMachines::stretch_of(Team team) const {
  // These are in 2^-32 parts of a node.
  const std::uint64_t begin = std::uint64_t{team.first} * all_nodes();
  const std::uint64_t width = (std::uint64_t{team.last} - team.first + 1) * all_nodes();
  const std::uint64_t middle = begin + width / 2;
  const auto node_at = [](std::uint64_t edge) { return static_cast<std::uint32_t>(edge >> 32); };
  constexpr std::uint64_t half = std::uint64_t{1} << 31;
  Range nodes{node_at(begin + half), node_at(begin + width + half)};
  if (nodes.size() <= 1) nodes = {node_at(middle), node_at(middle) + 1};
  const Range logical_machines{logical_of(nodes.begin), logical_of(nodes.end - 1) + 1};
  if (rows_[logical_machines.begin].occupied_before != rows_[logical_machines.end].occupied_before)
    return {nodes, logical_machines};
  return whole(refuge(middle, width));
}

// The vacant logical machines, laid end to end, are stretched over the occupied ones.
LogicalMachines::Range LogicalMachines::refuge(std::uint64_t middle, std::uint64_t width) const {
  const LogicalMachine& vacant = rows_[logical_of(static_cast<std::uint32_t>(middle >> 32))];
  const std::uint64_t logical_width = std::uint64_t{vacant.held.nodes} << 32;
  const std::uint64_t slice =
      (vacant.held.logical - vacant.occupied_before) * slices_of_a_logical +
      (middle - (std::uint64_t{vacant.first_node} << 32)) * slices_of_a_logical / logical_width;
  const std::uint64_t occupied = topology_.domains();
  const std::uint64_t vacancies = count_ - occupied;
  const std::uint64_t centre = slice * occupied / (vacancies * slices_of_a_logical);
  const std::uint64_t spread = std::min(machines_for_a_logical, occupied / vacancies);
  // A team's width was rounded down when it was divided.
  const std::uint64_t machines =
      std::clamp<std::uint64_t>((width + all_nodes()) * spread / logical_width, 1, occupied);
  const std::uint64_t first = std::min(centre - std::min(centre, machines / 2), occupied - machines);
  const auto logical_of_rank = [this](std::uint64_t rank) {
    return unit_of_rank(0, count_, static_cast<std::uint32_t>(rank),
                        [this](std::uint32_t each) { return rows_[each].occupied_before; });
  };
  return {logical_of_rank(first), logical_of_rank(first + machines - 1) + 1};
}

std::uint32_t LogicalMachines::logical_machines_in(Team team) const {
  return team.is_whole() ? count_ : stretch_of(team).logical_machines.size();
}

std::uint32_t LogicalMachines::machines_in(Team team) const {
  const Range logical_machines = stretch_of(team).logical_machines;
  return rows_[logical_machines.end].occupied_before - rows_[logical_machines.begin].occupied_before;
}

std::uint32_t LogicalMachines::nodes_in(Team team) const {
  const Range nodes = stretch_of(team).nodes;
  return occupied_nodes_before(nodes.end) - occupied_nodes_before(nodes.begin);
}

bool LogicalMachines::contains(Team team, DomainIndex domain) const {
  const Range logical_machines = stretch_of(team).logical_machines;
  return logical_machines.begin <= logical_of_domain_[domain] &&
         logical_of_domain_[domain] < logical_machines.end;
}

Team LogicalMachines::team_of(DomainIndex domain) const {
  const auto edge = [&](std::uint64_t node) { return (node << 32) / all_nodes(); };
  const Range nodes = whole({logical_of_domain_[domain], logical_of_domain_[domain] + 1}).nodes;
  return {static_cast<std::uint32_t>(edge(nodes.begin)), static_cast<std::uint32_t>(edge(nodes.end) - 1)};
}

Location LogicalMachines::locate(Team team, place where) const {
  const auto [nodes, logical_machines] = stretch_of(team);
  if (where.by != place::rule::machine && where.by != place::rule::tile) {
    const std::uint32_t index = where.by == place::rule::node ? where.first : 0;
    const std::uint32_t node =
        occupant(nodes.begin, nodes.end, nodes.begin + index % nodes.size(), index / nodes.size(),
                 [this](std::uint32_t each) { return occupied_nodes_before(each); });
    const LogicalMachine& logical = rows_[logical_of(node)];
    return {logical.held.domain, node - logical.first_node};
  }

  std::uint32_t machine = where.first % logical_machines.size();
  std::uint32_t turn = where.first / logical_machines.size();
  if (where.by == place::rule::tile) {
    const Topology::Grid grid = topology_.grid(logical_machines.size());
    machine = where.first % grid.rows * grid.columns + where.second % grid.columns;
    turn = where.first / grid.rows * 7 + where.second / grid.columns;
  }
  const LogicalMachine& logical =
      rows_[occupant(logical_machines.begin, logical_machines.end, logical_machines.begin + machine, turn,
                     [this](std::uint32_t each) { return rows_[each].occupied_before; })];
  const Range own{std::max(nodes.begin, logical.first_node),
                  std::min(nodes.end, logical.first_node + logical.held.nodes)};
  return {logical.held.domain, own.begin + turn % own.size() - logical.first_node};
}

std::uint32_t LogicalMachines::node_number(Location where) const {
  const std::uint32_t node = rows_[logical_of_domain_[where.domain]].first_node + where.node;
  const std::uint32_t occupied = rows_[count_].occupied_nodes_before;
  if (node < occupied) return node;
  return unit_of_rank(0, occupied, occupied_nodes_before(node) - occupied_nodes_before(occupied),
                      [this](std::uint32_t each) { return each - occupied_nodes_before(each); });
}

}  // namespace troth::runtime
