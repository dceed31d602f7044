// Jobs that move far more through a domain than its budget holds.
#include "runtime/task/worker.hpp"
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

// All that was pushed while the receiver stood still comes in one poll, before any of it can be evicted.
TEST(MemoryTrap, PushesPileUpForAReceiverThatIsPaused) {
  Settings settings = small_memory(7);
  settings.faults.pauses = 20;
  const Probes probes = run_seeds(8, settings, program_of<feed_a_crowd<6>>(sum_of_blocks, 2 * blocks + 2));
  EXPECT_LE(probes[Probe::peak_heap_bytes], budget_bytes);
}

// Arguments that are too small to need credit, and far more of them than the link can carry meanwhile.
template <std::size_t Words>
struct Flood {
  static constexpr Word tasks = 2 * budget_bytes / (Words * sizeof(Word) + 100);

  static void take(const std::vector<Word>& words) {
    expect(words.size() == Words, "G1: an argument is damaged");
  }
  static Word root(const Arguments& /*unused*/) {
    for (Word i = 0; i < tasks; ++i) {
      spawn<take>(pinned_to(1), std::vector<Word>(Words));
      spend(2us);
    }
    return tasks;
  }
  static void expect_held_back() {
    const Settings settings{.domains = 2,
                            .shape = {1, 2},
                            .memory_bytes = budget_bytes,
                            .network = {.bytes_per_nanosecond = 0.01},
                            .monitored = false};
    EXPECT_LE(run_seeds(1, settings, program_of<root>(tasks, tasks + 1))[Probe::peak_heap_bytes],
              budget_bytes);
  }
};

TEST(MemoryTrap, ASpawnerOutrunsASlowLink) {
  Flood<60>::expect_held_back();
  Flood<480>::expect_held_back();
}

// Live data that is over the producers' ceiling, so that the job goes on only by the stall breaker.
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
  // A standstill would end it too, but later.
  EXPECT_LT(probes[Probe::simulated_us], 2s / 1us);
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

// Larger than the room that a squeeze leaves.
std::string long_text() { return std::string(std::size_t{300} << 10, 'x'); }

future<std::string> dawdle(Word steps) {
  spend(500us);
  return steps == 0 ? spawn<long_text>() : spawn<dawdle>(pinned_to(steps), steps - 1);
}

future<std::string> dawdle_to_a_long_text(const Arguments& /*unused*/) { return spawn<dawdle>(Word{20}); }

// Domain 0 has only a copy of the result once a restore has given its part to another.
TEST(Memory, TheResultIsNotEvictedAfterARestoreHasMovedItsHome) {
  const Settings settings{.uneven = true,
                          .checkpoints = true,
                          .checkpoint_interval = 1ms,
                          .faults = {.ended_attempts = 1, .squeezes = 12},
                          .most_commits_before_end = 2,
                          .fault_window = 5ms};
  Program program{.entry = &detail::enter<dawdle_to_a_long_text>, .result = long_text(), .tasks = 23};
  program.watch = [copies = 0](const Sighting& seen) mutable {
    if (seen.is_copy() && seen.about == runtime::root_address)
      expect(++copies == 1, "G2: the result was fetched twice");
    return 0ns;
  };
  EXPECT_GT(run_seeds(40, settings, program)[Probe::restores], 0U);
}

Word survive_a_shortage(const Arguments& /*unused*/) {
  try {
    return filled(2 * budget_bytes, 1)[0];
  } catch (...) {
    violation("G4: a task caught a shortage of memory, and could make a value of it");
  }
}

TEST(Memory, ATaskCannotCatchAShortage) {
  const Program program{.entry = &detail::enter<survive_a_shortage>, .tasks = 1, .error = "out of memory"};
  EXPECT_EQ(run_seeds(2, small_memory(2), program)[Probe::expected_errors], 2U);
}

buffer<char> take_share(Word percent) { return buffer<char>(budget_bytes / 100 * percent); }
buffer<char> take_more() { return take_share(20); }
Word count_buffers(const buffer<char>& /*first*/, const buffer<char>& /*second*/) { return 2; }
Word after(const buffer<char>& /*unused*/) { return 0; }

// The task that blocks arrives just as the only worker there is falling asleep.
task<Word> block_a_drowsy_worker(Arguments /*unused*/) {
  const future<buffer<char>> most = spawn<take_share>(pinned_to(1), Word{65});
  co_await spawn<after>(pinned_to(1), most);
  const future<buffer<char>> more = spawn<take_more>(pinned_to(1));
  co_return co_await spawn<count_buffers>(pinned_to(1), most, more);
}

TEST(Memory, AWorkerThatSeemedAsleepAndThenBlocksWakesTheAgent) {
  // The worker must stay preempted until the last stray message has come.
  Settings settings{.domains = 2, .memory_bytes = budget_bytes, .preemption = {16, 1s}};
  for (const int variant : {0, 1, 2, 3}) {
    settings.surveys = variant % 2 != 0;
    settings.faults.refuses_spills = variant < 2;  // or an eviction may wake it
    const Probes probes =
        run_seeds(variant < 2 ? 1500 : 200, settings, program_of<block_a_drowsy_worker>(2, 5));
    EXPECT_GT(probes[Probe::steps_with_held_tasks], 0U);
  }
}

template <std::size_t Bytes>
std::uint64_t assign_braces(const Arguments& /*unused*/) {
  Block block = filled(Bytes, 1);
  future<Block> copy = ready(filled(Bytes, 1));
  block = {};
  copy = {};
  return 0;
}

TEST(Memory, AssigningBracesInATemplateFreesWhatWasHeld) {
  run_seeds(1, {.domains = 1}, program_of<assign_braces<1 << 20>>(0, 1));
}

Word resident_after(Word seconds, Word /*count*/) {
  spend(seconds * 1s);
  return runtime::Worker::current()->domain().heap.resident_bytes() >> 20;
}

Word count_blocks(const std::vector<Block>& all) { return all.size(); }

task<Word> free_a_stage(Arguments /*unused*/) {
  std::vector<future<Block>> all;
  for (Word i = 0; i < 256; ++i) all.push_back(spawn<produce>(i));
  const future<Word> count = spawn<count_blocks>(std::move(all));
  expect(co_await spawn<resident_after>(2, count) >= 128,
         "pages went back before a next stage could use them");
  expect(co_await spawn<resident_after>(3, count) < 40, "freed values stayed resident");
  co_return co_await count;
}

TEST(Memory, WhatAStageHasFreedGoesBackToTheSystem) {
  run_seeds(1, {.domains = 1, .monitored = false}, program_of<free_a_stage>(256, 260));
}

}  // namespace
}  // namespace troth::sim
