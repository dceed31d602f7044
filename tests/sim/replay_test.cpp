// What a restore costs in time and memory, and where it leaves tasks.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

constexpr std::size_t mebibyte = 1 << 20;

// The first attempt ends while the root rests, after all of its other work.
template <auto Root>
Probes restore(Word result, Settings settings = {.domains = 2, .shape = {1, 2}}) {
  settings.memory_bytes = 32 * mebibyte;
  settings.monitored = false;
  settings.checkpoints = true;
  settings.checkpoint_interval = 200ms;
  settings.loss = {.at = 1s, .replaced = true};
  Program program = program_of<Root>(result, 100'000);
  program.counts_tasks = false;
  const Probes probes = run_seeds(1, settings, program);
  EXPECT_GT(probes[Probe::restored_tasks], 0U);
  return probes;
}

future<Word> rest(Word steps) {
  spend(20ms);
  return steps == 0 ? ready<Word>(0) : spawn<rest>(steps - 1);
}
future<Word> rest_past_the_loss() { return spawn<rest>(Word{60}); }

struct Solution {
  Block answer;
  Block mesh;
};

Solution solve(const Block& mesh) { return {filled(512, 1), mesh}; }

// It then keeps `Kept` bytes of small buffers, which need the mesh's room.
template <std::size_t MeshBytes, std::size_t Kept>
task<Word> solve_often(Arguments /*unused*/) {
  Word sum = 0;
  future<Block> mesh = spawn<filled>(pinned_to(0), MeshBytes, Word{0});
  for (Word i = 0; i < 500; ++i) {
    const future<Solution> solution = spawn<solve>(pinned_to(0), mesh);
    sum += (co_await solution).answer[0];
  }
  mesh = {};
  co_await spawn<rest>(Word{10});
  std::vector<Block> rows;
  while (rows.size() < Kept / 2048) rows.push_back(filled(2048, 0));
  co_return sum + co_await rest_past_the_loss();
}

TEST(Replay, ReadsABufferThatManyAwaitsShareOnlyTwice) {
  EXPECT_LT((restore<solve_often<12 * mebibyte, 0>>(500)[Probe::simulated_us]), 2s / 1us);
}

TEST(Replay, GivesThatBuffersRoomToItsOwn) {
  EXPECT_LE((restore<solve_often<20 * mebibyte, 20 * mebibyte>>(500)[Probe::peak_heap_bytes]), 32 * mebibyte);
}

std::vector<Block> renew_one(std::vector<Block> tiles) {
  tiles[0] = filled(4096, 1);
  return tiles;
}

task<Word> step_tiles(Arguments /*unused*/) {
  std::vector<Block> tiles;
  while (tiles.size() < 100) tiles.push_back(filled(4096, 0));
  future<std::vector<Block>> state = ready(std::move(tiles));
  Word sum = 0;
  for (Word i = 0; i < 1500; ++i) {
    state = spawn<renew_one>(pinned_to(0), std::move(state));
    sum += (co_await state)[0][0];
  }
  co_return sum + co_await rest_past_the_loss();
}

// tests/open runs this.
TEST(Replay, DISABLED_TakesNoMemoryForEachAwaitOfSharedBuffers) {
  EXPECT_LE(restore<step_tiles>(1500)[Probe::peak_heap_bytes], 6 * mebibyte) << "it grew with the awaits";
}

Word node_after(Word /*gate*/) { return this_node(); }

task<Word> count_moved_children(future<Word> gate) {
  const Word node = co_await spawn<node_after>({.place = anywhere(), .pinned = true}, gate);
  co_return node != this_node() ? 1 : 0;
}

future<Word> pin_on_every_node(const Arguments& /*unused*/) {
  const future<Word> gate = rest_past_the_loss();
  std::vector<future<Word>> moved;
  for (Word node = 0; node < 6; ++node)
    moved.push_back(spawn<count_moved_children>({.place = on_node(node), .pinned = true}, gate));
  return spawn<add_up>(moved);
}

TEST(Replay, APinnedTaskWithNoPlaceKeepsItsNode) {
  restore<pin_on_every_node>(0, {.domains = 2, .shape = {3, 1}});
}

}  // namespace
}  // namespace troth::sim
