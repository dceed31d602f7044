// The machines of places that follow the quiet ones.
#include "runtime/domain/bindings.hpp"

#include <gtest/gtest.h>

#include <set>
#include <thread>

namespace troth::runtime {
namespace {

using Machines = std::vector<std::uint16_t>;

// One domain's view of a cluster of 16.
struct View {
  [[nodiscard]] DomainIndex at(place where, Team team = {}) {
    return logical_machines.locate(team, bindings.resolve(logical_machines, team, where)).domain;
  }
  [[nodiscard]] std::set<DomainIndex> spread(place first, std::uint32_t count, Team team = {}) {
    std::set<DomainIndex> found;
    for (; count-- != 0; ++first.first) found.insert(at(first, team));
    return found;
  }

  Topology topology{std::vector<Topology::Shape>(16, {1, 1})};
  std::vector<LogicalMachines::LogicalMachine> rows =
      std::vector<LogicalMachines::LogicalMachine>(topology.most_logical_machines() + 1);
  std::vector<std::uint32_t> logical_of_domain = std::vector<std::uint32_t>(16);
  LogicalMachines logical_machines{topology, rows, logical_of_domain};
  std::vector<std::atomic<std::uint32_t>> words = std::vector<std::atomic<std::uint32_t>>(Bindings::words);
  Bindings bindings{words};
};

TEST(Bindings, WithNoSeatsEachRoundTakesEveryMachine) {
  View view;
  EXPECT_EQ(view.spread(due_soon(32), 16).size(), 16);
  EXPECT_EQ(view.spread(due_later(0, 5), 100).size(), 5);
}

TEST(Bindings, NewSeatsTakeOnlyNewPlaces) {
  View view;
  view.bindings.seat(Tier::soon, Machines{1, 2, 3});
  view.bindings.seat(Tier::later, Machines{8, 9});
  EXPECT_EQ(view.spread(due_soon(0), 30), (std::set<DomainIndex>{1, 2, 3}));
  view.bindings.seat(Tier::soon, Machines{4, 5});
  EXPECT_EQ(view.spread(due_soon(0), 30), (std::set<DomainIndex>{1, 2, 3}));
  EXPECT_EQ(view.spread(due_soon(30), 30), (std::set<DomainIndex>{4, 5}));
  EXPECT_EQ(view.spread(due_later(0), 30), (std::set<DomainIndex>{8, 9}));
}

TEST(Bindings, APartOfTheClusterKeepsItsPlaces) {
  View view;
  view.bindings.seat(Tier::soon, Machines{1, 2, 3});
  EXPECT_EQ(view.spread(due_soon(0), 30, Team{}.divided(part(3, 4))),
            (std::set<DomainIndex>{12, 13, 14, 15}));
  EXPECT_FALSE(view.bindings.in_use());
}

TEST(Bindings, TheFirstVerdictOverrulesEveryProposal) {
  View judge;
  View other;
  judge.bindings.seat(Tier::later, Machines{1});
  other.bindings.seat(Tier::later, Machines{2});
  EXPECT_NE(judge.at(due_later(70'000)), other.at(due_later(70'000)));
  const Binding first = judge.bindings.proposals(9).at(0);
  EXPECT_TRUE(judge.bindings.decide(first));
  EXPECT_FALSE(judge.bindings.decide(other.bindings.proposals(9).at(0)));
  other.bindings.decide(first);
  EXPECT_EQ(judge.at(due_later(70'000)), 1);
  EXPECT_EQ(other.at(due_later(70'000)), 1);
}

TEST(Bindings, ProposalsThatDidNotFitComeNextTime) {
  View view;
  std::ignore = view.spread(due_soon(0), 25);
  std::size_t decided = 0;
  for (int wave = 0; wave < 3; ++wave) {
    for (const Binding& proposal : view.bindings.proposals(10))
      decided += view.bindings.decide(proposal) ? 1 : 0;
  }
  EXPECT_EQ(decided, 25);
}

TEST(Bindings, ALongRowGoesOnFollowingTheSeats) {
  View view;
  view.bindings.seat(Tier::soon, Machines{1});
  EXPECT_EQ(view.at(due_soon(7)), 1);
  view.bindings.seat(Tier::soon, Machines{2});
  EXPECT_EQ(view.at(due_soon(7 + Bindings::slots_a_tier)), 2);
  EXPECT_FALSE(view.bindings.decide({.index = 7, .logical = 1}));
  EXPECT_EQ(view.at(due_soon(7 + Bindings::slots_a_tier)), 2);
}

TEST(Bindings, ThreadsAgreeWhileTheSeatsChange) {
  View view;
  constexpr std::uint32_t places = 20'000;
  std::array<std::vector<DomainIndex>, 3> seen;
  {
    const std::jthread agent([&](const std::stop_token& stop) {
      for (std::uint16_t turn = 0; !stop.stop_requested(); ++turn)
        view.bindings.seat(Tier::soon, Machines(1 + turn % 5, turn % 16));
    });
    std::vector<std::jthread> workers;
    for (std::vector<DomainIndex>& own : seen) {
      workers.emplace_back([&] {
        for (std::uint32_t index = 0; index < places; ++index) own.push_back(view.at(due_soon(index)));
      });
    }
  }
  EXPECT_EQ(seen[0], seen[1]);
  EXPECT_EQ(seen[0], seen[2]);
  EXPECT_EQ(view.bindings.all().size(), places);
}

}  // namespace
}  // namespace troth::runtime
