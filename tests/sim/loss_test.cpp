// Where placed work runs after machines are lost. The bytes counted are those of the last attempt.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Count = std::uint64_t;
constexpr std::uint32_t all_machines = 16;
constexpr std::size_t block_bytes = 256 << 10;
constexpr Count blocks = 64;
constexpr std::size_t machine_bytes = blocks * block_bytes / all_machines;
constexpr Count rounds = 40;

Settings losing(Loss loss) {
  loss.at = 50ms;
  return {.domains = all_machines,
          .shape = {2, 2},
          .checkpoints = true,
          .checkpoint_interval = 10ms,
          .loss = loss};
}

Block make() { return filled(block_bytes, 1); }
Count read(const Block& block, Count total) {
  spend(5ms);
  return total + block[0];
}
// The block is made once, and then read again and again at the same place.
future<Count> read_often(place where) {
  const hints there{.place = where, .pinned = true};
  const future<Block> block = spawn<make>(there);
  future<Count> total = spawn<read>(there, block, ready<Count>(0));
  for (Count round = 1; round < rounds; ++round) total = spawn<read>(there, block, total);
  return total;
}

using HintsOf = hints (*)(Count);
hints in_own_team(Count block) { return {.place = on_machine(0), .team = part(block, blocks)}; }
hints in_team_of_four(Count block) { return {.place = on_machine(block / 4), .team = part(block % 4, 4)}; }
hints by_machine(Count block) { return {.place = on_machine(block)}; }
hints by_node(Count block) { return {.place = on_node(block)}; }
hints by_tile(Count block) { return {.place = tile(block / 8, block % 8)}; }

template <HintsOf Of>
future<Count> start(Count block) {
  return read_often(Of(block).place);
}
template <HintsOf Of>
future<Count> root(const Arguments& /*arguments*/) {
  std::vector<future<Count>> totals;
  for (Count block = 0; block < blocks; ++block) totals.push_back(spawn<start<Of>>(Of(block), block));
  return spawn<add_up>(totals);
}

// How many machines' worth of blocks the last attempt moved, to the nearest.
template <HintsOf Of>
Count machines_moved(Loss loss) {
  const Probes probes =
      run_seeds(1, losing(loss), program_of<root<Of>>(blocks * rounds, blocks * (rounds + 2) + 2));
  EXPECT_EQ(probes[Probe::restores], loss.times);
  return (probes[Probe::network_bytes] + machine_bytes / 2) / machine_bytes;
}

TEST(Loss, OnlyTheTeamsOfALostMachineMove) {
  EXPECT_LE(machines_moved<in_own_team>({}), 1U);
  EXPECT_LE(machines_moved<in_own_team>({.machines = 3}), 3U);
  EXPECT_LE(machines_moved<in_own_team>({.times = 3}), 3U);
}

TEST(Loss, OnlyTheLostPlacesOfAWideTeamMove) {
  EXPECT_LE(machines_moved<by_machine>({}), 1U);
  EXPECT_LE(machines_moved<by_node>({}), 1U);
  EXPECT_LE(machines_moved<by_tile>({}), 1U);
  EXPECT_LE(machines_moved<in_team_of_four>({}), 1U);
  EXPECT_LE(machines_moved<by_machine>({.times = 3}), 3U);
}

TEST(Loss, AReplacementTakesOnlyTheLostWork) {
  EXPECT_EQ(machines_moved<in_own_team>({.replaced = true}), 1U);
  EXPECT_EQ(machines_moved<by_machine>({.machines = 2, .replaced = true}), 2U);
}

Count is_on(std::uint32_t node) { return this_node() == node ? 1 : 0; }
future<Count> visit_nodes(Count /*after*/) {
  std::vector<future<Count>> found;
  for (std::uint32_t node = 0; node < nodes(); ++node)
    found.push_back(spawn<is_on>({.place = on_node(node), .pinned = true}, node));
  return spawn<add_up>(found);
}
future<Count> visit_nodes_late(const Arguments& /*arguments*/) {
  return spawn<visit_nodes>(read_often(on_machine(0)));
}

TEST(Loss, EveryNodeThatIsLeftHasANumberBelowTheirCount) {
  constexpr Count left = Count{2} * (all_machines - 4);
  run_seeds(1, losing({.machines = 2, .times = 2}), program_of<visit_nodes_late>(left, rounds + left + 4));
}

future<Count> read_on_machine_one(const Arguments& /*arguments*/) { return read_often(on_machine(1)); }

// The machine that has the work is never told of the cut. It is also the one that a loss takes.
Probes cut_finally(std::vector<Duration> news, Loss loss) {
  return run_seeds(
      1, {.checkpoints = true, .checkpoint_interval = 1min, .final_cut_news = std::move(news), .loss = loss},
      program_of<read_on_machine_one>(rounds, rounds + 2));
}

TEST(FinalCut, AMachineThatHasNotHeardRunsNothingAfterIt) {
  const Probes probes = cut_finally({52ms}, {.at = 150ms});
  EXPECT_EQ(probes[Probe::restores], 1);
  EXPECT_EQ(probes[Probe::tasks_rerun], 0);
}

TEST(FinalCut, AMachineThatNeverHearsGoesOnIfItIsCalledOff) {
  const Probes probes = cut_finally({52ms, 100ms}, {});
  EXPECT_EQ(probes[Probe::commits], 1);
  EXPECT_LT(probes[Probe::simulated_us] * 1us, 1500ms);
}

}  // namespace
}  // namespace troth::sim
