// Jobs that move far more through a domain than its budget holds.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

constexpr std::size_t budget_bytes = std::size_t{24} << 20;
constexpr std::size_t block_bytes = std::size_t{512} << 10;
constexpr Word blocks = 10 * budget_bytes / block_bytes;
constexpr Word sum_of_blocks = blocks * (blocks - 1) / 2;

Settings small_memory(std::uint32_t domains) {
  Settings settings = unruly(domains);
  settings.memory_bytes = budget_bytes;
  return settings;
}

Block produce(Word word) {
  spend(50us);
  return filled(block_bytes, word);
}

Word consume(const Block& block) {
  spend(20ms);
  return word_of(block);
}

Word accumulate(Word sum, const Block& block) { return sum + consume(block); }

template <Word Producers>
future<Word> feed_a_chain(const Arguments& /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < blocks; ++i) {
    sum = spawn<accumulate>(pinned_to(0), sum,
                            spawn<produce>(pinned_to(Producers == 0 ? 0 : 1 + i % Producers), i));
  }
  return sum;
}

template <Word Producers>
future<Word> feed_a_crowd(const Arguments& /*unused*/) {
  std::vector<future<Word>> words;
  for (Word i = 0; i < blocks; ++i) {
    words.push_back(spawn<consume>(pinned_to(0), spawn<produce>(pinned_to(1 + i % Producers), i)));
  }
  return spawn<add_up>(words);
}

void expect_within_budget(std::uint32_t domains, const Program& program) {
  const Probes probes = run_seeds(2, small_memory(domains), program);
  EXPECT_LE(probes[Probe::peak_heap_bytes], budget_bytes);
  EXPECT_LE(probes[Probe::network_bytes], 2 * 3 * blocks * block_bytes);
}

TEST(Memory, FastProducersFeedASlowConsumerInOneDomain) {
  expect_within_budget(1, program_of<feed_a_chain<0>>(sum_of_blocks, 2 * blocks + 1));
}

TEST(MemoryTrap, PushesFillTheReceiverOfAChain) {
  expect_within_budget(7, program_of<feed_a_chain<6>>(sum_of_blocks, 2 * blocks + 1));
}

TEST(MemoryTrap, PushesFillTheReceiverOfManyReadyTasks) {
  expect_within_budget(7, program_of<feed_a_crowd<6>>(sum_of_blocks, 2 * blocks + 2));
}

// Live data that is over the producers' ceiling, so that the job goes on only by relief.
constexpr Word kept_blocks = budget_bytes / block_bytes * 5 / 6;

Word sum_blocks(const std::vector<Block>& all) {
  Word sum = 0;
  for (const Block& block : all) sum += word_of(block);
  return sum;
}

future<Word> keep_nearly_too_much(const Arguments& /*unused*/) {
  std::vector<future<Block>> all;
  for (Word i = 0; i < kept_blocks; ++i) all.push_back(spawn<produce>(pinned_to(1), Word{1}));
  return spawn<sum_blocks>(pinned_to(1), all);
}

TEST(Memory, CheckpointsBackToBackDoNotHideAStall) {
  const Program program = program_of<keep_nearly_too_much>(kept_blocks, kept_blocks + 2);
  const Probes probes = run_seeds(1, 12, [&](std::uint64_t seed) {
    return simulate({.seed = seed,
                     .memory_bytes = budget_bytes,
                     .network = {.latency = seed * 50us},
                     .checkpoints = true,
                     .checkpoint_interval = 1us,
                     .commit_time = 1us},
                    program);
  });
  EXPECT_GT(probes[Probe::steps_with_held_tasks], 0U);
}

constexpr Word inputs = 36;

future<Word> read_all_that_fits(const Arguments& /*unused*/) {
  std::vector<future<Word>> sums;
  for (Word task = 0; task < 4; ++task) {
    std::vector<future<Block>> all;
    for (Word i = 0; i < inputs; ++i) all.push_back(spawn<produce>(pinned_to(1 + i % 6), Word{1}));
    sums.push_back(spawn<sum_blocks>(pinned_to(0), all));
  }
  return spawn<add_up>(sums);
}

TEST(Memory, ACacheThatBarelyHoldsOneTasksInputsMakesProgress) {
  const Probes probes =
      run_seeds(4, small_memory(7), program_of<read_all_that_fits>(4 * inputs, 4 * (inputs + 1) + 2));
  EXPECT_LE(probes[Probe::peak_heap_bytes], budget_bytes);
}

}  // namespace
}  // namespace troth::sim
