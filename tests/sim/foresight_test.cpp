// Across a slow network, values are asked for before their readers exist, with no hint.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

constexpr Word links = 200;
constexpr Duration step_time = 3ms;
const Settings far_apart{.domains = 2, .shape = {1, 2}, .network = {.latency = 1ms}};

Block make(std::size_t bytes) { return filled(bytes, 1); }

Word work(Word total) {
  spend(step_time);
  return total;
}
Word add(Word total, const Block& block) { return total + word_of(block); }

struct Pair {
  future<Block> read;
  future<Block> unread;
};

// Each link waits for a step of work, and only then spawns the reader of a value from the other machine.
future<Word> link(Word total, const Pair& pair, std::vector<future<Pair>> rest) {
  future<Word> more = spawn<add>(pinned_to(0), total, pair.read);
  if (rest.empty()) return more;
  const future<Pair> next = rest.back();
  rest.pop_back();
  return spawn<link>(pinned_to(0), spawn<work>(pinned_to(0), more), next, std::move(rest));
}

constexpr std::size_t unread_bytes = 64 << 10;

template <Word Links>
task<Word> root(Arguments /*unused*/) {
  Word total = 0;
  // In short runs, since a task's depth is part of a route.
  for (Word run = 0; run < Links / 4; ++run) {
    std::vector<future<Pair>> pairs(4);
    for (future<Pair>& pair : pairs)
      pair =
          ready(Pair{spawn<make>(pinned_to(1), std::size_t{512}), spawn<make>(pinned_to(1), unread_bytes)});
    const future<Pair> first = pairs.back();
    pairs.pop_back();
    total = co_await spawn<link>(pinned_to(0), spawn<work>(pinned_to(0), total), first, std::move(pairs));
  }
  co_return total;
}

// Asking late would add a round trip of 2 ms to each step.
TEST(Foresight, FetchesTheFuturesInAnInputThatAreUsuallyReadAndNoOthers) {
  const Probes probes = run_seeds(1, far_apart, program_of<root<links>>(links, 5 * links + 1));
  EXPECT_LT(probes[Probe::simulated_us], links * (step_time + 1ms) / 1us);
  EXPECT_LT(probes[Probe::network_bytes], links * unread_bytes / 10);
}

TEST(Foresight, ChangesNothingUnderFaults) {
  run_seeds(1, 24, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, true);
    settings.network.latency = 600us;
    return simulate(settings, program_of<root<60>>(60, 301));
  });
}

task<Word> await_in_turn(std::vector<future<Block>> blocks) {
  Word total = 0;
  for (const future<Block>& block : blocks) total += word_of(co_await block);
  co_return total;
}

task<Word> gather_often(Arguments /*unused*/) {
  Word total = 0;
  for (Word round = 0; round < links / 10; ++round) {
    std::vector<future<Block>> blocks(10);
    for (future<Block>& block : blocks) block = spawn<make>(pinned_to(1), std::size_t{512});
    total += co_await spawn<await_in_turn>(pinned_to(0), std::move(blocks));
  }
  co_return total;
}

TEST(Foresight, ACoroutineThatAwaitsValuesInTurnComesToAskForThemAtOnce) {
  const Probes probes = run_seeds(1, far_apart, program_of<gather_often>(links, links + links / 10 + 1));
  EXPECT_LT(probes[Probe::simulated_us], links * 1000);
}

Block trial(bool is_endless) {
  spend(is_endless ? 10s : 1ms);
  return filled(512, 1);
}

task<Word> read_unless(bool skips, future<Block> block) { co_return skips ? 1 : word_of(co_await block); }

// The other machine learns that it reads these, and the last is one that it does not.
task<Word> skip_the_last(Arguments /*unused*/) {
  Word total = 0;
  for (Word round = 0; round <= 20; ++round) {
    promise<bool> is_endless;
    const future<Word> word = spawn<read_unless>(
        pinned_to(1), round == 20,
        spawn<trial>({.place = on_machine(0), .pinned = true, .droppable = true}, is_endless.get_future()));
    if (round != 20) is_endless.set_value(false);
    total += co_await word;
    if (round != 20) continue;
    for (int step = 0; step < 300; ++step) co_await spawn<work>(pinned_to(0), total);
    is_endless.set_value(true);
  }
  co_return total;
}

TEST(Foresight, DoesNotKeepDroppableWorkNeeded) {
  Program program = program_of<skip_the_last>(21, 400);
  program.counts_tasks = false;
  EXPECT_LT(run_seeds(1, far_apart, program)[Probe::work_us], 5'000'000U);
}

}  // namespace
}  // namespace troth::sim
