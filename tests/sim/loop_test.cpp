// Parallel loops whose tasks follow from their timing.
#include "scenario.hpp"

namespace troth::sim {
namespace {

constexpr std::uint64_t loop_terms = 256;
constexpr std::uint64_t loop_sum = loop_terms * (loop_terms - 1) / 2;

std::uint64_t timed_term(std::uint64_t index, std::int64_t nanoseconds) {
  spend(Duration(nanoseconds));
  return index;
}
std::uint64_t add_two(std::uint64_t left, std::uint64_t right) { return left + right; }

// A reduction and a plain loop for each of these costs of a term.
template <std::int64_t... Nanoseconds>
task<std::uint64_t> loops_of(const Arguments& /*unused*/) {
  std::uint64_t sum = 0;
  for (const std::int64_t cost : {Nanoseconds...}) {
    sum += co_await parallel_reduce<timed_term, add_two>({0, loop_terms}, cost);
    sum += co_await spawn<add_up>(parallel_for<timed_term>({0, loop_terms}, cost));
  }
  co_return sum;
}

template <std::int64_t... Nanoseconds>
Program program_of_loops() {
  Program program = program_of<loops_of<Nanoseconds...>>(2 * sizeof...(Nanoseconds) * loop_sum, 100'000);
  program.counts_tasks = false;
  return program;
}

TEST(Loop, OfBriefTermsIsTwoTasksFromItsSecondTime) {
  constexpr std::uint64_t first = 4 * loop_terms - 2;
  run_seeds(3, {.domains = 1, .shape = {1, 4}},
            program_of<loops_of<50, 50>>(4 * loop_sum, 1 + 2 * (first + 2) + 2));
}

TEST(Loop, ThatHasBecomeSlowStillUsesEveryWorker) {
  const Probes probes = run_seeds(3, {.domains = 1, .shape = {1, 8}}, program_of_loops<50, 1'000'000>());
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (2 * loop_terms * 1000 / 8 * 5 / 4));
}

TEST(Loop, GivesOneAnswerHoweverItIsSplitAndRestored) {
  run_seeds(20, often_restored(3), program_of_loops<50, 50, 30'000, 50, 50, 2000>());
}

}  // namespace
}  // namespace troth::sim
