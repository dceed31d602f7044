// What the tests on the simulator share.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/simulation.hpp"
#include "sim/sweep.hpp"
#include "sim/timeline.hpp"
#include "troth/troth.hpp"

namespace troth::sim {

using Arguments = std::vector<std::string>;
using runtime::Topic;

// Fails the test unless every seed passes.
inline Probes run_seeds(std::uint64_t first, std::uint64_t count,
                        const std::function<Probes(std::uint64_t)>& run) {
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  const auto replay = [&](std::uint64_t) {
    return fmt::format("sim_test --gtest_filter={}.{}", test.test_suite_name(), test.name());
  };
  const Findings findings =
      sweep({.first_seed = first, .seeds = count, .jobs = 2, .most_failures = 1, .replay = replay}, run);
  EXPECT_EQ(findings.failed_seeds, std::vector<std::uint64_t>());
  return findings.probes;
}

// The test sim_plain_verbs runs some of these tests a second time, with every chain lowered.
inline bool on_plain_verbs() { return std::getenv("TROTH_TEST_PLAIN_VERBS") != nullptr; }

inline Probes run_seeds(std::uint64_t count, Settings settings, const Program& program) {
  settings.network.plain_verbs |= on_plain_verbs();
  return run_seeds(1, count, [&](std::uint64_t seed) {
    settings.seed = seed;
    return simulate(settings, program);
  });
}

// `tasks` counts the root.
template <auto Root>
Program program_of(std::uint64_t result, std::uint64_t tasks) {
  return {.entry = &detail::enter<Root>, .result = std::to_string(result), .tasks = tasks};
}

inline Program delaying(Program program, Topic topic, Duration delay) {
  program.watch = [=](const Sighting& seen) { return seen.topic == topic ? delay : 0ns; };
  return program;
}

// Threads are late and chains pass each other, but nothing fails.
inline Settings unruly(std::uint32_t domains) {
  return {.domains = domains,
          .shape = {1, 2},
          .network = {.delayed_one_in = 4, .longest_delay = 200us},
          .jitter = 10us,
          .preemption = {16, 100us}};
}

inline Settings often_restored(std::uint32_t domains) {
  Settings settings = unruly(domains);
  settings.checkpoints = true;
  settings.checkpoint_interval = 100us;
  settings.commit_time = 20us;
  settings.faults.ended_attempts = 8;
  return settings;
}

inline hints pinned_to(std::uint64_t machine) { return {.place = on_machine(machine), .pinned = true}; }

inline std::uint64_t add_up(const std::vector<std::uint64_t>& terms) {
  std::uint64_t sum = 0;
  for (const std::uint64_t term : terms) sum += term;
  return sum;
}

using Block = buffer<std::uint64_t>;

inline Block filled(std::size_t bytes, std::uint64_t word) {
  Block block(bytes / sizeof word);
  std::fill_n(block.mutable_data(), block.size(), word);
  return block;
}

inline std::uint64_t word_of(const Block& block) {
  expect(std::ranges::count(block, block[0]) == std::ssize(block), "G1: a block is damaged");
  return block[0];
}

}  // namespace troth::sim
