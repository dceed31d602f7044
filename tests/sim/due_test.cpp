// Programs that say what is due now.
#include "scenario.hpp"

namespace troth::sim {
namespace {

Settings far_apart(std::uint32_t domains) {
  return {.domains = domains, .shape = {1, 2}, .network = {.latency = 1ms}};
}

hints due_at(std::uint64_t priority, std::uint64_t machine) {
  return {.priority = priority, .place = on_machine(machine), .pinned = true};
}

constexpr std::uint64_t far_off = 1'000'000;

// Each step of a chain on one machine sends a task to another.
namespace side_work {

constexpr std::uint64_t steps = 10'000;

void aside() {}

template <std::uint64_t Lead>
future<std::uint64_t> step(std::uint64_t number) {
  spend(200us);
  now_due(static_cast<std::int64_t>(number));
  if (number == steps) return ready(number);
  spawn<aside>(due_at(number + Lead, 1));
  return spawn<step<Lead>>(due_at(number + 1, 0), number + 1);
}
template <std::uint64_t Lead>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  return step<Lead>(0);
}
template <std::uint64_t Lead>
std::uint64_t packets() {
  return run_seeds(1, far_apart(2), program_of<root<Lead>>(steps, 2 * steps + 1))[Probe::packets];
}

TEST(Due, TasksThatAreFarFromDueSharePackets) { EXPECT_LT(2 * packets<far_off>(), packets<0>()); }

}  // namespace side_work

// Each step makes a value, which `Askers` machines ask for with time to spare. Then the next step, on the
// machine that is `Stride` further on, waits for it.
namespace shared_input {

constexpr std::uint64_t steps = 200;

std::uint64_t make(std::uint64_t number) {
  spend(20ms);
  return number;
}

template <bool Tells, std::uint64_t Askers, std::uint64_t Stride>
struct Chain {
  static future<std::uint64_t> step(std::uint64_t number) {
    if (Tells) now_due(static_cast<std::int64_t>(number));
    if (number == steps) return ready(number);
    const std::uint64_t here = number * Stride;
    const future<std::uint64_t> next = spawn<make>(due_at(number, here), number + 1);
    for (std::uint64_t asker = 1; asker <= Askers; ++asker) prefetch(due_at(far_off, here + asker), next);
    spend(16ms);
    return spawn<step>(due_at(number + 1, here + Stride), next);
  }
  static future<std::uint64_t> root(const Arguments& /*arguments*/) { return step(0); }
  static Probes run(const Settings& settings, std::uint64_t seeds = 1) {
    return run_seeds(seeds, settings, program_of<root>(steps, 2 * steps + 1));
  }
};

TEST(Due, AValueDoesNotWaitForHavingBeenAskedForEarly) {
  const std::uint64_t untold = Chain<false, 1, 1>::run(far_apart(2))[Probe::simulated_us];
  const std::uint64_t told = Chain<true, 1, 1>::run(far_apart(2))[Probe::simulated_us];
  EXPECT_LT(told, untold + untold / 50);
}

TEST(Due, ChangesNoResultUnderFaults) {
  Settings settings = unruly(20);
  settings.network.latency = 1ms;
  settings.network.longest_delay = 10ms;
  settings.checkpoints = true;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 1s};
  EXPECT_EQ((Chain<true, 12, 10>::run(settings, 4)[Probe::restores]), 4);
}

}  // namespace shared_input

// One machine keeps three budgets of values, each read by its children in the tree and by others.
namespace widely_read {

constexpr std::uint64_t values = 22;
constexpr std::uint64_t readers = 12;

Block make() { return filled(1100 << 10, 1); }

future<std::uint64_t> read_now(std::uint64_t number, const future<Block>& value) {
  now_due(static_cast<std::int64_t>(number));
  return spawn<word_of>({.pinned = true}, value);
}

task<std::uint64_t> root(Arguments /*arguments*/) {
  std::vector<future<Block>> kept;
  std::uint64_t total = 0;
  for (std::uint64_t number = 1; number <= values; ++number) {
    kept.push_back(spawn<make>(pinned_to(0)));
    for (std::uint64_t reader = 1; reader <= readers; ++reader) {
      const future<std::uint64_t> word = spawn<read_now>(due_at(number, reader), number, kept.back());
      total += co_await word;
    }
  }
  co_return total;
}

TEST(Due, AHomeEvictsWhatUrgentReadersHaveFinishedWith) {
  Settings settings = far_apart(20);
  settings.memory_bytes = 8 << 20;
  const Probes probes =
      run_seeds(1, settings, program_of<root>(values * readers, 1 + values * (1 + 2 * readers)));
  EXPECT_GT(probes[Probe::evicted_bytes], settings.memory_bytes);
}

}  // namespace widely_read

}  // namespace
}  // namespace troth::sim
