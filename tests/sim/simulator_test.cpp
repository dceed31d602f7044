// Random programs, and the simulator's own promises.
#include "scenario.hpp"
#include "sim/programs/hot.hpp"
#include "sim/programs/random_tasks.hpp"

namespace troth::sim {
namespace {

Probes run_random(std::uint64_t seed, bool with_faults) {
  const Settings settings = hostile_settings(seed, with_faults);
  return simulate(settings, random_program(seed, settings.domains));
}

Probes with_faults(std::uint64_t seed) { return run_random(seed, true); }

TEST(RandomPrograms, MatchASequentialEvaluation) {
  const Probes probes = run_seeds(1, 200, [](std::uint64_t seed) { return run_random(seed, false); });
  EXPECT_EQ(probes[Probe::runs], 200U);
}

TEST(RandomPrograms, MatchItOnTheVerbsOfACardToo) {
  const Probes probes = run_seeds(5001, 150, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, false);
    settings.network.plain_verbs = true;
    return simulate(settings, random_program(seed, settings.domains));
  });
  EXPECT_EQ(probes[Probe::runs], 150U);
}

TEST(RandomPrograms, SurviveFaultsAndReachEveryRareState) {
  const Probes probes = run_seeds(1, 800, with_faults);
  for (auto probe = Probe::runs; probe < Probe::out_of_memory;
       probe = Probe{std::uint8_t(std::size_t(probe) + 1)}) {
    // About one seed in a thousand reaches this, so eviction_test.cpp aims at it.
    if (probe == Probe::damaged_files_saved) continue;
    EXPECT_GT(probes[probe], 0U) << Probes::names.at(std::size_t(probe));
  }
}

TEST(RandomPrograms, SurviveAFewMachinesLeavingAndJoining) {
  const Probes probes = run_seeds(2001, 200, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.attrition = true;
    return simulate(settings, random_program(seed, settings.domains));
  });
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

// Each once found a fault in the runtime. A change to the runtime or the simulator gives them other runs.
TEST(RandomPrograms, PassWithSeedsThatOnceFailed) {
  for (const std::uint64_t seed : {76, 95, 200, 688, 841, 9739, 9950, 9961, 10787, 19539, 29714, 29995, 31311,
                                   39461, 39799, 40277, 50575, 50914})
    EXPECT_EQ(run_seeds(seed, 1, with_faults)[Probe::runs], 1U);
}

TEST(Simulator, ASeedReplaysExactly) {
  const Probes first = run_seeds(1, 20, with_faults);
  const Probes second = run_seeds(1, 20, with_faults);
  for (const Probe probe : {Probe::steps, Probe::simulated_us, Probe::network_bytes, Probe::commits}) {
    EXPECT_EQ(first[probe], second[probe]);
  }
}

TEST(Simulator, AWrongResultFailsItsSeed) {
  const auto run = [](std::uint64_t seed) {
    Program program = random_program(seed, 2);
    if (seed == 2) program.result += '0';
    return simulate(unruly(2), program);
  };
  const Findings findings =
      sweep({.seeds = 3, .replay = [](std::uint64_t) { return "(this failure is wanted)"; }}, run);
  EXPECT_EQ(findings.failed_seeds, std::vector<std::uint64_t>{2});
}

TEST(Simulator, ReachesTwoThousandNodesOfSixtyFourWorkers) {
  const Probes probes =
      run_seeds(1, {.domains = 2000, .shape = {1, 64}}, hot_program({.bytes = 1024, .fan_out = 8}));
  EXPECT_GT(probes[Probe::tasks], 8000U);
  EXPECT_LT(probes[Probe::steps], 24'700'000U);    // it takes 23 million
  EXPECT_LT(probes[Probe::idle_steps], 392'000U);  // and 365,000
}

}  // namespace
}  // namespace troth::sim
