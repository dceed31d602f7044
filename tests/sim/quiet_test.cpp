// Places that follow the quiet machines.
#include "scenario.hpp"

namespace troth::sim {
namespace {

// A quarter of the machines stall for half of their time.
Settings partly_noisy() {
  return {.domains = 16,
          .shape = {1, 4},
          .network = {.latency = 500us,
                      .stalls = {.share = 0.01, .noisy_one_in = 4, .noisy_factor = 36, .stops_tasks = true}}};
}

namespace quiet_chain {

constexpr std::uint64_t links = 6000;

using PlaceOf = place (*)(std::uint64_t);
place in_turn(std::uint64_t index) { return on_machine(index % machines()); }
place ever_new(std::uint64_t index) { return due_soon(index); }
place round_and_round(std::uint64_t index) { return due_soon(index % 16); }

template <PlaceOf Of>
future<std::uint64_t> link(std::uint64_t done) {
  spend(500us);
  if (done == links) return ready(done);
  return spawn<link<Of>>({.place = Of(done)}, done + 1);
}
template <PlaceOf Of>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  return spawn<link<Of>>(std::uint64_t{1});
}
template <PlaceOf Of>
double time_on(const Settings& settings) {
  return static_cast<double>(
      run_seeds(1, settings, program_of<root<Of>>(links, links + 1))[Probe::simulated_us]);
}

TEST(Quiet, AChainKeepsToMachinesThatAreQuietForNow) {
  Settings settings = partly_noisy();
  settings.network.stalls.spell = 8s;
  EXPECT_LT(time_on<ever_new>(settings), 0.92 * time_on<in_turn>(settings));
}

TEST(Quiet, PlacesThatWereBoundBeforeAnyRankingAreBoundOnceMore) {
  EXPECT_LT(time_on<round_and_round>(partly_noisy()), 0.92 * time_on<in_turn>(partly_noisy()));
}

}  // namespace quiet_chain

// Each of these meets every stall of the machines that it uses, and gives no hints.
namespace unhinted {

constexpr std::uint64_t width = 32;
constexpr std::uint64_t steps = 2000;

std::uint64_t one() {
  spend(1ms);
  return 1;
}
task<std::uint64_t> rounds(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (std::uint64_t step = 0; step < steps; ++step) {
    std::vector<future<std::uint64_t>> parts;
    for (std::uint64_t each = 0; each < width; ++each) parts.push_back(spawn<one>());
    total += co_await spawn<add_up>(parts);
  }
  co_return total;
}

struct Stream {
  std::uint64_t value;
  future<Stream> next;
};
Stream flow(std::uint64_t left, const Stream& own, const Stream& beside) {
  spend(500us);
  return {(own.value + beside.value) / 2 + 1,
          left == 1 ? future<Stream>() : spawn<flow>(left - 1, own.next, beside.next)};
}
void feed(const Stream& end, promise<Stream> inlet) { inlet.set_value(end); }
future<std::uint64_t> last_of(const Stream& stream) {
  return stream.next.valid() ? spawn<last_of>(stream.next) : ready(stream.value);
}
future<std::uint64_t> ring(const Arguments& /*arguments*/) {
  std::vector<promise<Stream>> inlets(width);
  std::vector<future<Stream>> streams(width);
  for (std::uint64_t each = 0; each < width; ++each)
    streams[each] = ready(Stream{0, inlets[each].get_future()});
  const auto before = streams;
  for (std::uint64_t each = 0; each < width; ++each)
    streams[each] = spawn<flow>(steps, before[each], before[(each + 1) % width]);
  for (std::uint64_t each = 0; each < width; ++each) spawn<feed>(streams[each], std::move(inlets[each]));
  return spawn<last_of>(streams[0]);
}

Program of_rounds() { return program_of<rounds>(steps * width, steps * (width + 1) + 1); }
Program of_streams() { return program_of<ring>(steps, steps * (width + 1) + width + 1); }

double slowdown_of(const Program& program) {
  Settings noisy = partly_noisy();
  noisy.monitored = false;
  Settings quiet = noisy;
  quiet.network.stalls.noisy_factor = 1;
  return static_cast<double>(run_seeds(1, noisy, program)[Probe::simulated_us]) /
         static_cast<double>(run_seeds(1, quiet, program)[Probe::simulated_us]);
}

TEST(Quiet, ALoopIsNotDealtToNoisyMachines) { EXPECT_LT(slowdown_of(of_rounds()), 1.15); }

TEST(Quiet, StreamsLeaveNoisyMachines) { EXPECT_LT(slowdown_of(of_streams()), 1.15); }

TEST(Quiet, StreamsThatHaveMovedOutliveTheLossOfAMachine) {
  Settings settings = partly_noisy();
  settings.network.stalls.spell = 500ms;
  settings.monitored = false;
  settings.checkpoints = true;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 1500ms};
  EXPECT_EQ(run_seeds(1, settings, of_streams())[Probe::restores], 1);
}

}  // namespace unhinted

// Each place is first used in its own step. At the end, other machines ask where some are,
// which were bound well after the first rankings.
namespace revisiting {

using Nodes = std::vector<std::uint64_t>;

place place_of(std::uint64_t step) { return step % 2 == 0 ? due_soon(step) : due_later(step); }
hints at_step(std::uint64_t step) { return {.place = place_of(step), .pinned = true}; }

std::uint64_t differs(std::uint64_t node) { return this_node() != node ? 1 : 0; }
future<std::uint64_t> ask(std::uint64_t step, std::uint64_t node) {
  return spawn<differs>(at_step(step), node);
}

template <std::uint64_t Steps>
future<std::uint64_t> visit(Nodes nodes) {
  spend(10ms);
  nodes.push_back(this_node());
  if (const std::uint64_t step = nodes.size(); step < 2 * Steps)
    return spawn<visit<Steps>>(at_step(step), nodes);
  std::vector<future<std::uint64_t>> moved;
  for (std::uint64_t step = Steps / 2; step < Steps; ++step)
    moved.push_back(spawn<ask>(pinned_to(step), step, nodes[step]));
  return spawn<add_up>(moved);
}
template <std::uint64_t Steps>
future<std::uint64_t> root(const Arguments& /*arguments*/) {
  return spawn<visit<Steps>>(at_step(0), Nodes());
}
constexpr std::uint64_t steps = 200;
Program program() { return program_of<root<steps>>(0, 3 * steps + 2); }

}  // namespace revisiting

TEST(Quiet, EveryMachineFindsAPlaceWhereItWasBound) {
  Settings settings = partly_noisy();
  settings.network.stalls.spell = 1s;
  run_seeds(4, settings, revisiting::program());
}

TEST(Quiet, BindingsOutliveTheLossOfAMachine) {
  Settings settings = partly_noisy();
  settings.checkpoints = true;
  settings.checkpoint_interval = 100ms;
  settings.loss = {.at = 4s, .replaced = true};
  EXPECT_EQ(run_seeds(2, settings, revisiting::program())[Probe::restores], 2);
}

namespace both_tiers {

constexpr std::uint64_t places = 60;

std::uint64_t step(std::uint64_t before) {
  spend(2ms);
  return before + 1;
}
task<std::uint64_t> root(Arguments /*arguments*/) {
  std::uint64_t total = 0;
  for (std::uint64_t index = 0; index < places; ++index) {
    const future<std::uint64_t> first = spawn<step>({.place = due_soon(index * 5000, index % 4)}, total);
    total = co_await spawn<step>({.place = due_later(index), .team = part(0, 1 + index % 3)}, first);
  }
  co_return total;
}

}  // namespace both_tiers

TEST(Quiet, TiersChangeNoResultUnderFaults) {
  using namespace both_tiers;
  run_seeds(1, 30, [](std::uint64_t seed) {
    return simulate(hostile_settings(seed, true), program_of<root>(2 * places, 2 * places + 1));
  });
}

}  // namespace
}  // namespace troth::sim
