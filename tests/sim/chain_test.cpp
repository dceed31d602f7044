// Jobs that are bound by a chain of tasks across machines: fetching ahead, and leaving slow machines out.
#include "scenario.hpp"

namespace troth::sim {
namespace {

Settings far_apart(std::uint32_t domains) {
  return {.domains = domains, .shape = {1, 2}, .network = {.latency = 1ms, .bytes_per_nanosecond = 0.25}};
}

double seconds_of(const Settings& settings, const Program& program) {
  return static_cast<double>(run_seeds(1, settings, program)[Probe::simulated_us]) / 1e6;
}

// Each link reads a value that was made on another machine, and is spawned only when its turn comes.
namespace fetching {

std::uint64_t one() { return 1; }
std::uint64_t add(std::uint64_t left, std::uint64_t right) { return left + right; }

template <bool Ahead, std::uint64_t Links>
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::vector<future<std::uint64_t>> ones;
  for (std::uint64_t i = 0; i < Links; ++i) ones.push_back(spawn<one>({.place = on_machine(1)}));
  if (Ahead) {
    prefetch({.place = on_machine(2)}, ones);
    prefetch({}, ones.back(), future<int>());
  }
  std::uint64_t total = 0;
  for (const auto& each : ones) total = co_await spawn<add>({.place = on_machine(2)}, total, each);
  co_return total;
}
template <bool Ahead, std::uint64_t Links>
Program program() {
  return program_of<root<Ahead, Links>>(Links, 2 * Links + 1);
}

}  // namespace fetching

TEST(Chain, AValueThatWasFetchedAheadCostsItsReaderNoTrip) {
  EXPECT_LT(seconds_of(far_apart(3), fetching::program<true, 200>()),
            0.6 * seconds_of(far_apart(3), fetching::program<false, 200>()));
}

TEST(Chain, FetchingAheadChangesNothingUnderFaults) {
  run_seeds(1, 200, [](std::uint64_t seed) {
    return simulate(hostile_settings(seed, true), fetching::program<true, 20>());
  });
}

namespace circling {

constexpr std::uint64_t links = 6000;

future<std::uint64_t> link(std::uint64_t done) {
  spend(500us);
  if (done == links) return ready(done);
  return spawn<link>({.place = on_machine(done)}, done + 1);
}
future<std::uint64_t> root(const Arguments& /*arguments*/) { return spawn<link>(std::uint64_t{1}); }

}  // namespace circling

// Going through the slow machine in its turn would take 1.6 times as long.
TEST(Chain, PlacesLeaveAMachineThatHoldsTheChainUp) {
  const Program program = program_of<circling::root>(circling::links, circling::links + 1);
  Settings one_slow = far_apart(6);
  one_slow.last_slowness = 12;
  EXPECT_LT(seconds_of(one_slow, program), 1.3 * seconds_of(far_apart(6), program));
}

// A machine that is mostly in one long task has a burst of that task's readers now and then.
namespace bursts {

constexpr std::uint64_t rounds = 20;
constexpr std::uint64_t readers = 15;

std::uint64_t open() {
  spend(100us);
  return 1;
}
std::uint64_t work(std::uint64_t one, std::int64_t microseconds) {
  spend(microseconds * 1us);
  return one;
}
template <std::int64_t Microseconds>
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (std::uint64_t round = 0; round < rounds; ++round) {
    const future<std::uint64_t> gate = spawn<open>();
    std::vector<future<std::uint64_t>> ones;
    for (std::uint64_t each = 0; each < readers; ++each) ones.push_back(spawn<work>(gate, Microseconds));
    total += co_await spawn<add_up>(ones);
    spend(20 * Microseconds * 1us);
  }
  co_return total;
}
template <std::int64_t Microseconds>
std::uint64_t stolen() {
  Settings settings = far_apart(4);
  settings.shape.workers = 4;
  const Program program = program_of<root<Microseconds>>(rounds * readers, rounds * (readers + 2) + 1);
  return run_seeds(1, settings, program)[Probe::stolen_tasks];
}

TEST(Chain, LinksAreStolenFromABurstOnlyIfItLastsManyTrips) {
  EXPECT_LT(stolen<4000>(), rounds);
  EXPECT_GT(stolen<40'000>(), rounds * readers / 4);
}

}  // namespace bursts

}  // namespace
}  // namespace troth::sim
