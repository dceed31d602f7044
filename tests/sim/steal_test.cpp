// No machine stays idle beside work that it could finish sooner, and none takes work that it would delay.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Words = std::vector<future<std::uint64_t>>;

constexpr std::size_t kibibyte = 1024;

Settings nearby(std::uint32_t domains) { return {.domains = domains, .shape = {1, 1}}; }

Settings far_apart(std::uint32_t domains) {
  return {.domains = domains, .shape = {1, 2}, .network = {.latency = 1ms, .bytes_per_nanosecond = 0.25}};
}

double seconds_of(const Settings& settings, const Program& program) {
  return static_cast<double>(run_seeds(1, settings, program)[Probe::simulated_us]) / 1e6;
}

double gain_of(Settings settings, const Program& program) {
  const double several = seconds_of(settings, program);
  settings.domains = 1;
  return seconds_of(settings, program) / several;
}

std::uint64_t work(std::int64_t microseconds) {
  spend(microseconds * 1us);
  return 1;
}
std::uint64_t work_on(const Block& /*block*/, std::int64_t microseconds) { return work(microseconds); }

// Nearly all twigs are one brief task, and the rest are long chains of the same function.
namespace heavy_tail {

constexpr std::uint64_t twigs = 2048;
constexpr std::uint64_t bush_every = 64;
constexpr std::uint64_t bush_tasks = 3000;

future<std::uint64_t> grow(std::uint64_t left, const Block& block) {
  spend(10us);
  return left == 1 ? ready<std::uint64_t>(1) : spawn<grow>(left - 1, block);
}
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  Words ones;
  for (std::uint64_t twig = 0; twig < twigs; ++twig)
    ones.push_back(spawn<grow>(twig % bush_every == 0 ? bush_tasks : 1, filled(8 * kibibyte, twig)));
  return spawn<add_up>(ones);
}

}  // namespace heavy_tail

TEST(Stealing, RareLargeFamiliesAmongBriefOnesAreShared) {
  using namespace heavy_tail;
  const std::uint64_t tasks = 2 + twigs + twigs / bush_every * (bush_tasks - 1);
  EXPECT_GT(gain_of(far_apart(4), program_of<root>(twigs, tasks)), 2);
}

// One call has far more children than any other.
future<std::uint64_t> fan(std::uint64_t children, std::uint64_t grandchildren) {
  spend(2us);
  Words ones(children);
  for (auto& one : ones) one = spawn<fan>(grandchildren, 0UL);
  return children == 0 ? ready<std::uint64_t>(1) : spawn<add_up>(ones);
}
future<std::uint64_t> wide_root(const Arguments& /*arguments*/) { return spawn<fan>(4000UL, 40UL); }

TEST(Stealing, AWideRootDoesNotMakeItsFunctionSeemCostlyToMove) {
  EXPECT_GT(gain_of(far_apart(4), program_of<wide_root>(4000 * 40, 3 + 4000 * 42)), 2.5);
}

// Machine 0 makes tables, each of whose readers begin on some other machine.
namespace tables {

struct Table {
  Block block;
  future<std::uint64_t> one;
};

Table load(std::uint64_t number) { return {filled(64 * kibibyte, number), spawn<work>(1L)}; }
future<std::uint64_t> read(std::uint64_t number, const Table& table) {
  expect(word_of(table.block) == number, "G1: a reader got the wrong table");
  spend(2ms);
  return table.one;
}
future<std::uint64_t> search(std::uint64_t number, int readers, const future<Table>& table) {
  Words ones(readers);
  for (auto& one : ones) one = spawn<read>({.place = anywhere()}, number, table);
  return spawn<add_up>(ones);
}
template <std::uint64_t Tables, int Readers>
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (std::uint64_t number = 0; number < Tables; ++number)
    total +=
        co_await spawn<search>(pinned_to(1 + number), number, Readers, spawn<load>(pinned_to(0), number));
  co_return total;
}
template <std::uint64_t Tables, int Readers>
Program program() {
  return program_of<root<Tables, Readers>>(Tables * Readers, 1 + Tables * (4 + Readers));
}

}  // namespace tables

TEST(Stealing, ThievesGetLargeInputsFromTheirVictims) {
  const Probes probes = run_seeds(1, far_apart(8), tables::program<6, 200>());
  EXPECT_GT(probes[Probe::relayed_values], 6U * 3);
}

TEST(Stealing, LentInputsSurviveFaults) {
  const Probes probes = run_seeds(1, 40, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.memory_bytes = Settings().memory_bytes;
    settings.domains = 3 + seed % 6;
    settings.network.plain_verbs = seed % 5 == 0;
    return simulate(settings, tables::program<4, 40>());
  });
  EXPECT_GT(probes[Probe::relayed_values], 40U);
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
}

task<std::uint64_t> brief_then_long(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (const auto& [count, microseconds] : {std::pair{1000, 1L}, {32, 120'000L}}) {
    Words ones(count);
    for (auto& one : ones) one = spawn<work_on>(filled(32 * kibibyte, 1), microseconds);
    total += co_await spawn<add_up>(ones);
  }
  co_return total;
}

TEST(Stealing, AFunctionWithLargeArgumentsIsStolenOnceItTurnsLong) {
  EXPECT_GT(gain_of(nearby(4), program_of<brief_then_long>(1032, 1035)), 3);
}

future<std::uint64_t> free_beside_pinned(const Arguments& /*arguments*/) {
  Words ones;
  for (int each = 0; each < 400; ++each) ones.push_back(spawn<work>({.priority = 1}, 8000L));
  for (int each = 0; each < 2000; ++each)
    ones.push_back(spawn<work_on>({.priority = 2, .pinned = true}, Block(), 1L));
  return spawn<add_up>(ones);
}

TEST(Stealing, PinnedTasksHideNoOthers) {
  EXPECT_GT(gain_of(nearby(4), program_of<free_beside_pinned>(2400, 2402)), 3);
}

namespace urgent {

future<std::uint64_t> batch(int count) {
  Words ones(count);
  for (auto& one : ones) one = spawn<work>({.place = anywhere()}, 2000L);
  return spawn<add_up>(ones);
}
template <int Workers>
task<std::uint64_t> root(Arguments /*arguments*/) {
  Words totals;
  for (int machine = 0; machine < 4; ++machine)
    totals.push_back(spawn<batch>({.priority = 100, .place = on_machine(machine)}, 1500));
  co_await spawn<work>(100'000L);
  const Instant began = Timeline::current().now();
  const std::uint64_t count = co_await spawn<batch>({.priority = -100}, 1000);
  expect(Timeline::current().now() - began < 1000 * 2ms / Workers / 2, "one machine ran most urgent tasks");
  co_return count + co_await spawn<add_up>(totals);
}

}  // namespace urgent

TEST(Stealing, UrgentWorkReachesMachinesThatRunLateWork) {
  run_seeds(1, nearby(4), program_of<urgent::root<1>>(7000, 7013));
  run_seeds(1, far_apart(4), program_of<urgent::root<2>>(7000, 7013));
}

template <int Rounds, int Tasks, std::size_t Bytes, std::int64_t Microseconds>
task<std::uint64_t> rounds(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (int round = 0; round < Rounds; ++round) {
    Words ones(Tasks);
    for (auto& one : ones) one = spawn<work_on>(filled(Bytes, 1), Microseconds);
    total += co_await spawn<add_up>(ones);
  }
  co_return total;
}
template <int Rounds, int Tasks, std::size_t Bytes, std::int64_t Microseconds>
Program in_rounds() {
  return program_of<rounds<Rounds, Tasks, Bytes, Microseconds>>(Rounds * Tasks, 1 + Rounds * (Tasks + 1));
}

TEST(Stealing, ASlowMachineDoesNotHoldUpShortRounds) {
  const Program program = in_rounds<40, 12, 8, 10'000>();
  Settings with_slow = nearby(4);
  with_slow.last_slowness = 10;
  EXPECT_LT(seconds_of(with_slow, program), 1.2 * seconds_of(nearby(3), program));
}

TEST(Stealing, ThinLinksDoNotHoldUpTasksWithLargeArguments) {
  Settings thin = nearby(3);
  thin.network.bytes_per_nanosecond = 0.02;
  EXPECT_GT(gain_of(thin, in_rounds<24, 32, 256 * kibibyte, 3000>()), 1 / 1.2);
  EXPECT_GT(gain_of(nearby(3), in_rounds<24, 32, 256 * kibibyte, 3000>()), 2);
}

TEST(Stealing, AThinLinkIsNotFilledBeforeItIsTimed) {
  Settings thin = nearby(3);
  thin.network.bytes_per_nanosecond = 0.02;
  EXPECT_GT(gain_of(thin, in_rounds<1, 300, 256 * kibibyte, 3000>()), 1 / 1.2);
}

TEST(Stealing, TasksThatCostMoreToMoveThanToRunStay) {
  const Probes probes = run_seeds(1, nearby(4), in_rounds<20, 2000, 64 * kibibyte, 2>());
  EXPECT_LT(probes[Probe::stolen_tasks], 20U * 2000 / 50);
}

TEST(Stealing, TheYardstickSharesALoop) {
  Settings plain = far_apart(8);
  plain.stealing.plain = true;
  EXPECT_GT(gain_of(plain, in_rounds<1, 1000, 8, 2000>()), 4);
}

TEST(Stealing, TasksFromTheMiddleOfAQueueSurviveFaults) {
  const Probes probes = run_seeds(1, 12, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.memory_bytes = Settings().memory_bytes;
    settings.faults.squeezes = 0;
    return simulate(settings, program_of<free_beside_pinned>(2400, 2402));
  });
  EXPECT_GT(probes[Probe::stolen_tasks], 0U);
}

}  // namespace
}  // namespace troth::sim
