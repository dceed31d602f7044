// A coroutine that is saved inside a helper, with a floating-point mode of its own, is restored as it was.
#include <cfenv>

#include "scenario.hpp"

namespace troth::sim {
namespace {

constexpr std::uint64_t drivers = 4;
constexpr std::uint64_t rounds = 20;

std::uint64_t is_rounding_as_usual() {
  spend(100us);
  return std::fegetround() == FE_TONEAREST ? 1 : 0;
}

task<std::uint64_t> descend(std::uint64_t depth) {
  const std::uint64_t own = co_await spawn<is_rounding_as_usual>({.place = on_machine(depth)});
  co_return own + (depth == 0 ? 0 : co_await descend(depth - 1));
}

task<std::uint64_t> drive() {
  std::fesetround(FE_UPWARD);
  std::uint64_t total = 0;
  for (std::uint64_t round = 0; round < rounds; ++round) {
    total += co_await descend(2);
    total += std::fegetround() == FE_UPWARD ? 1 : 0;
  }
  co_return total;
}

future<std::uint64_t> root(const Arguments& /*arguments*/) {
  std::vector<future<std::uint64_t>> totals;
  for (std::uint64_t each = 0; each < drivers; ++each)
    totals.push_back(spawn<drive>({.place = on_machine(each)}));
  return spawn<add_up>(totals);
}

TEST(Helpers, AreReplayedWithTheirCallers) {
  const Program program = program_of<root>(4 * drivers * rounds, 2 + drivers * (1 + 3 * rounds));
  const Probes probes =
      run_seeds(1, 100, [&](std::uint64_t seed) { return simulate(hostile_settings(seed, true), program); });
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

}  // namespace
}  // namespace troth::sim
