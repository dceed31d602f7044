// What teams and places mean as machines leave and join.
#include "runtime/domain/logical_machines.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <memory>
#include <random>
#include <set>

namespace troth::runtime {
namespace {

using Nodes = std::vector<std::uint32_t>;  // of each domain

struct Cluster {
  explicit Cluster(const Nodes& each) : nodes(each), topology(shapes_of(each)) {}

  static std::vector<Topology::Shape> shapes_of(const Nodes& each) {
    std::vector<Topology::Shape> shapes;
    for (const std::uint32_t count : each) shapes.push_back({count, 1});
    return shapes;
  }

  // The next attempt. A lost domain's part goes to the first survivor, and newcomers come last.
  [[nodiscard]] std::unique_ptr<Cluster> without(const std::set<DomainIndex>& lost,
                                                 const Nodes& newcomers = {}) const {
    Nodes next;
    std::vector<Holding> holdings;
    for (DomainIndex domain = 0; domain < nodes.size(); ++domain) {
      for (Holding held : logical_machines.held_by(domain)) {
        held.domain = static_cast<std::uint16_t>(lost.contains(domain) ? 0 : next.size());
        holdings.push_back(held);
      }
      if (!lost.contains(domain)) next.push_back(nodes[domain]);
    }
    next.insert(next.end(), newcomers.begin(), newcomers.end());
    auto cluster = std::make_unique<Cluster>(next);
    cluster->logical_machines.inherit(holdings);
    return cluster;
  }
  [[nodiscard]] DomainIndex at(place where, Team team = {}) const {
    return logical_machines.locate(team, where).domain;
  }

  Nodes nodes;
  Topology topology;
  std::vector<LogicalMachines::LogicalMachine> rows =
      std::vector<LogicalMachines::LogicalMachine>(topology.most_logical_machines() + 1);
  std::vector<std::uint32_t> logical_of_domain = Nodes(topology.domains());
  LogicalMachines logical_machines{topology, rows, logical_of_domain};
};

Team part_of_all(std::uint64_t index, std::uint64_t count) { return Team{}.divided(part(index, count)); }

void expect_distinct_places(const Cluster& cluster, Team team) {
  const LogicalMachines& logical_machines = cluster.logical_machines;
  std::set<DomainIndex> machines;
  for (std::uint32_t index = 0; index < logical_machines.machines_in(team); ++index)
    EXPECT_TRUE(machines.insert(cluster.at(on_machine(index), team)).second);
  std::set<std::uint32_t> nodes;
  for (std::uint32_t index = 0; index < logical_machines.nodes_in(team); ++index)
    EXPECT_TRUE(
        nodes.insert(logical_machines.node_number(logical_machines.locate(team, on_node(index)))).second);
  for (DomainIndex domain = 0; domain < cluster.nodes.size(); ++domain)
    EXPECT_EQ(logical_machines.contains(team, domain), machines.contains(domain));
  for (const std::uint32_t index : {0U, 5U, 77U, UINT32_MAX}) {
    for (const place where : {on_machine(index), on_node(index), tile(index, 3), anywhere()}) {
      const Location found = logical_machines.locate(team, where);
      ASSERT_TRUE(machines.contains(found.domain));
      ASSERT_LT(found.node, cluster.nodes[found.domain]);
      EXPECT_TRUE(nodes.contains(logical_machines.node_number(found)));
    }
  }
}

void expect_sound(const Cluster& cluster) {
  const LogicalMachines& logical_machines = cluster.logical_machines;
  EXPECT_EQ(logical_machines.machines_in({}), cluster.nodes.size());
  for (DomainIndex domain = 0; domain < cluster.nodes.size(); ++domain) {
    EXPECT_EQ(logical_machines.nodes_in(logical_machines.team_of(domain)), cluster.nodes[domain]);
    EXPECT_EQ(cluster.at(on_machine(1), logical_machines.team_of(domain)), domain);
    for (std::uint32_t node = 0; node < cluster.nodes[domain]; ++node) {
      const std::uint32_t number = logical_machines.node_number({domain, node});
      EXPECT_LT(number, logical_machines.nodes_in({}));
      const Location found = logical_machines.locate({}, on_node(number));
      EXPECT_EQ(std::pair(found.domain, found.node), std::pair(domain, node));
    }
  }
  for (const std::uint32_t count : {1U, 2U, 7U, 50U}) {
    for (std::uint32_t index = 0; index < count; ++index)
      expect_distinct_places(cluster, part_of_all(index, count));
  }
}

TEST(LogicalMachines, PlacesBelowATeamsSizeAreDistinctWhoeverLeavesAndJoins) {
  for (std::uint32_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::minstd_rand dice(seed);
    const auto draw_nodes = [&](std::size_t domains) {
      Nodes nodes(domains);
      for (std::uint32_t& each : nodes) each = seed % 2 == 0 ? 2 : 1 + dice() % 4;
      return nodes;
    };
    auto cluster = std::make_unique<Cluster>(draw_nodes(2 + dice() % 40));
    for (int attempt = 0; attempt < 5; ++attempt) {
      expect_sound(*cluster);
      std::set<DomainIndex> lost;
      for (DomainIndex domain = 0; domain < cluster->nodes.size(); ++domain) {
        if (dice() % 10 == 0 && lost.size() + 1 < cluster->nodes.size()) lost.insert(domain);
      }
      cluster = cluster->without(lost, draw_nodes(dice() % 4 / 3));
    }
  }
}

TEST(LogicalMachines, SurvivorsKeepTheirPlacesAndShareTheLostOnesEvenly) {
  const auto cluster = Cluster(Nodes(10, 2)).without({7})->without({3});
  const std::map<std::uint32_t, DomainIndex> survivors{{0, 0}, {1, 1}, {2, 2}, {4, 3},
                                                       {5, 4}, {6, 5}, {8, 6}, {9, 7}};
  Nodes load(8);
  for (std::uint32_t index = 0; index < 80; ++index) {
    const DomainIndex domain = cluster->at(on_machine(index));
    ++load.at(domain);
    EXPECT_TRUE(!survivors.contains(index % 10) || survivors.at(index % 10) == domain) << index;
  }
  EXPECT_EQ(load, Nodes(8, 10));
}

// The most that any machine gets of `count` equal teams, as a multiple of what each had before the loss.
double greatest_load(const Cluster& cluster, std::uint32_t machines_before, std::uint32_t count) {
  std::vector<double> load(cluster.nodes.size());
  for (std::uint32_t index = 0; index < count; ++index) {
    const Team team = part_of_all(index, count);
    const std::uint32_t machines = cluster.logical_machines.machines_in(team);
    for (std::uint32_t machine = 0; machine < machines; ++machine)
      load[cluster.at(on_machine(machine), team)] += 1.0 / machines;
  }
  return std::ranges::max(load) * machines_before / count;
}

TEST(LogicalMachines, NoMachineGetsMuchOfTheLostOnesTeams) {
  const Cluster first(Nodes(1000, 16));
  for (const auto& next : {first.without({0}), first.without({5, 6, 7, 100, 333, 334, 600, 800, 998, 999})}) {
    for (const std::uint32_t each : {1U, 2U, 4U, 8U, 12U})
      EXPECT_LE(greatest_load(*next, 1000, 1000 * each), 1.125) << each;
  }
}

TEST(LogicalMachines, SeveralLostMachinesOfAFewDoNotShareARefuge) {
  EXPECT_LE(greatest_load(*Cluster(Nodes(16, 4)).without({5, 6, 7}), 16, 16), 1.25);
}

TEST(LogicalMachines, FineTeamsOfALostMachineStayWithTheirParents) {
  const auto cluster = Cluster(Nodes(1000, 2)).without({7});
  const Team parent = part_of_all(7, 1000).divided(part(5, 32)).divided(part(1, 3));
  for (std::uint32_t index = 0; index < 10; ++index)
    EXPECT_EQ(cluster->at(anywhere(), parent.divided(part(index, 10))), cluster->at(anywhere(), parent));
}

TEST(LogicalMachines, AMachineThatJoinsLaterTakesAVacantLogicalMachine) {
  const auto cluster = Cluster(Nodes(10, 2)).without({3})->without({}, {2});
  EXPECT_EQ(cluster->at(on_machine(3)), 9U);
  EXPECT_EQ(cluster->at(on_machine(4)), 3U);
}

TEST(LogicalMachines, GrowthAStrangerOrALargeLossStartsAfresh) {
  const Cluster first(Nodes(10, 2));
  for (const auto& next : {first.without({3}, {2, 2}), first.without({3}, {4}), first.without({1, 2, 3})}) {
    for (std::uint32_t index = 0; index < 30; ++index)
      EXPECT_EQ(next->at(on_machine(index)), index % next->nodes.size());
  }
}

}  // namespace
}  // namespace troth::runtime
