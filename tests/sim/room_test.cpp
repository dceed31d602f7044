// Jobs that fit their budget only if what is charged is what is live, nothing arrives without room, and held
// tasks resume in a good order.
#include "runtime/domain/names.hpp"
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;
using Words = std::vector<future<Word>>;
using Blocks = std::vector<future<Block>>;

constexpr std::size_t kibibyte = 1 << 10;
constexpr std::size_t mebibyte = 1 << 20;
constexpr std::size_t budget_bytes = 32 * mebibyte;

Settings cluster_of(std::uint32_t domains, std::uint32_t workers = 2) {
  return {.domains = domains,
          .shape = {1, workers},
          .memory_bytes = budget_bytes,
          .jitter = 5us,
          .monitored = false};
}

// The simulator fails a job that runs out of memory, hangs or leaks.
template <auto Root>
Probes expect_result(const Settings& settings, Word result) {
  Program program = program_of<Root>(result, 100'000);
  program.counts_tasks = false;
  return run_seeds(2, settings, program);
}

template <auto Root>
void expect_fits(const Settings& settings, Word result) {
  EXPECT_LE(expect_result<Root>(settings, result)[Probe::peak_heap_bytes], settings.memory_bytes / 8 * 9);
}

Word take_time(Word milliseconds) {
  spend(milliseconds * 1ms);
  return 0;
}

Word read_slowly(const Block& block, Word milliseconds) { return take_time(milliseconds) + word_of(block); }
Word accumulate(Word sum, const Block& block) { return sum + read_slowly(block, 5); }

Word read_all(const std::vector<Block>& blocks) {
  Word sum = 0;
  for (const Block& block : blocks) sum += word_of(block);
  return sum;
}

// Live data on one machine, which is there when this returns.
task<Blocks> ballast_on(Word machine, std::size_t bytes) {
  Blocks blocks;
  for (Word i = 0; i < bytes / mebibyte; ++i)
    blocks.push_back(spawn<filled>(pinned_to(machine), mebibyte, Word{0}));
  co_await spawn<read_all>(pinned_to(machine), blocks);
  co_return blocks;
}

struct Sample {
  Block field;
  Block summary;
};
Sample sample(std::size_t bytes) { return {filled(bytes, 0), filled(64, 1)}; }
Block summary_of(const Sample& whole) { return whole.summary; }

template <std::size_t Bytes>
task<Word> keep_summaries(Arguments /*unused*/) {
  std::vector<Block> summaries;
  for (Word i = 0; i < 2 * budget_bytes / Bytes; ++i)
    summaries.push_back(co_await spawn<summary_of>(pinned_to(0), spawn<sample>(pinned_to(1), Bytes)));
  co_return read_all(summaries);
}

TEST(Charge, ASmallBufferDoesNotKeepTheValueThatItCameIn) {
  expect_result<keep_summaries<512 * kibibyte>>(cluster_of(2), 128);
  expect_result<keep_summaries<2 * mebibyte>>(cluster_of(2), 32);
}

struct View {
  Word number;
  Block table;
};
View view_of(const Block& table, Word number) { return {number, table}; }
Word read_views(const std::vector<View>& views) { return views.size() * word_of(views.back().table); }

template <Word Reader>
future<Word> read_views_of_a_table(const Arguments& /*unused*/) {
  const future<Block> table = spawn<filled>(pinned_to(0), 15 * mebibyte, Word{1});
  std::vector<future<View>> views;
  for (Word i = 1; i <= 3; ++i) views.push_back(spawn<view_of>(pinned_to(i), table, i));
  return spawn<read_views>(pinned_to(Reader), views);
}

TEST(Charge, ABufferThatInputsShareCountsOnce) {
  expect_fits<read_views_of_a_table<0>>(cluster_of(5), 3);
  expect_fits<read_views_of_a_table<4>>(cluster_of(5), 3);
}

constexpr Word list_length = 10'000;
Words list_of(future<Word> entry) { return {list_length, entry}; }
Word count_slowly(Word sum, const Words& list) { return sum + take_time(20) + list.size() / list_length; }

future<Word> count_lists(const Arguments& /*unused*/) {
  const future<Word> entry = ready<Word>(1);
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < 500; ++i) sum = spawn<count_slowly>(sum, spawn<list_of>(entry));
  return sum;
}

TEST(Charge, TheFuturesInAValueCount) { expect_fits<count_lists>(cluster_of(1), 500); }

task<Word> read_small_values_and_make_a_large_one(Arguments /*unused*/) {
  Blocks kept;
  for (Word round = 0; round < 50; ++round) {
    Words words;
    for (Word i = 0; i < 200; ++i) {
      kept.push_back(spawn<filled>(pinned_to(1 + i % 4), std::size_t{4000}, Word{1}));
      words.push_back(spawn<word_of>(pinned_to(0), kept.back()));
    }
    co_await spawn<add_up>(pinned_to(0), words);
  }
  co_return co_await spawn<word_of>(pinned_to(0), spawn<filled>(pinned_to(0), 10 * mebibyte, Word{7}));
}

TEST(Charge, SmallCopiesAreEvictedToMakeRoom) {
  expect_result<read_small_values_and_make_a_large_one>(cluster_of(5), 7);
}

Word same(Word word) { return word; }

future<Word> place_a_burst() {
  Words words;
  for (Word i = 0; i < 10'000; ++i) words.push_back(spawn<same>(pinned_to(0), Word{1}));
  return spawn<add_up>({.pinned = true}, words);
}

// Each peer has two turns, so that the second uses the pages that the first gave back.
task<Word> take_turns_at_bursts(Arguments /*unused*/) {
  Word sum = 0;
  for (Word turn = 0; turn < 30; ++turn) {
    sum += co_await spawn<place_a_burst>(pinned_to(1 + turn % 15));
    co_await spawn<take_time>(Word{100});
  }
  co_return sum + co_await spawn<word_of>(pinned_to(0), spawn<filled>(pinned_to(0), 8 * mebibyte, Word{0}));
}

TEST(Charge, TheWindowsOfFreedPromisesGoBack) {
  Settings settings = cluster_of(16, 1);
  settings.memory_bytes = 16 * mebibyte;
  expect_result<take_turns_at_bursts>(settings, 300'000);
}

struct Tree {
  future<Tree> left;
  future<Tree> right;
};
future<Tree> tree_of(Word depth) {
  return ready(depth == 0 ? Tree() : Tree{tree_of(depth - 1), tree_of(depth - 1)});
}

// Down both edges, of which at least one is beyond what was published with the top.
task<Word> measure_edges(future<Tree> top) {
  Word depth = 0;
  for (const auto side : {&Tree::left, &Tree::right}) {
    for (future<Tree> tree = top; tree.valid(); ++depth) tree = future<Tree>((co_await tree).*side);
  }
  co_return depth;
}

future<Word> read_little_of_a_tree(const Arguments& /*unused*/) {
  return spawn<measure_edges>(pinned_to(1), tree_of(16));
}

TEST(Charge, OneHandleDoesNotPublishAWholeTree) {
  Settings settings = cluster_of(2);
  settings.memory_bytes = 40 * mebibyte;
  expect_fits<read_little_of_a_tree>(settings, 34);
}

future<Word> read_each(const Blocks& blocks) {
  Words words;
  for (const future<Block>& block : blocks) words.push_back(spawn<word_of>({.pinned = true}, block));
  return spawn<add_up>(words);
}

future<Word> all_read_all(const Arguments& /*unused*/) {
  Blocks blocks;
  for (Word i = 0; i < 24; ++i) blocks.push_back(spawn<filled>(pinned_to(i), 2 * mebibyte, Word{1}));
  Words sums;
  for (Word i = 0; i < machines(); ++i) sums.push_back(spawn<read_each>(pinned_to(i), blocks));
  return spawn<add_up>(sums);
}

TEST(Arrival, ARelayWithoutRoomSendsItsChildrenOn) {
  Settings settings = cluster_of(40, 1);
  settings.memory_bytes = 16 * mebibyte;
  expect_fits<all_read_all>(settings, Word{24} * 40);
}

TEST(Arrival, DISABLED_AHomeSendsFewCopiesBesideRelaysWithoutRoom) {
  Settings settings = cluster_of(40, 1);
  settings.memory_bytes = 16 * mebibyte;
  Program program = program_of<all_read_all>(Word{24} * 40, 26 * 41);
  program.watch = [copies = std::map<std::pair<rma::Peer, Word>, int>()](const Sighting& seen) mutable {
    if (seen.is_copy() && seen.about)
      expect(++copies[{seen.from, runtime::hash_of(*seen.about)}] <= 16, "a domain sent more than 16 copies");
    return 0ns;
  };
  run_seeds(2, settings, program);
}

void set_block(promise<Block> duty, std::size_t bytes) { duty.set_value(filled(bytes, 1)); }

template <Word Values, std::size_t Bytes>
future<Word> gather(const Arguments& /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < Values; ++i) {
    promise<Block> duty;
    sum = spawn<accumulate>(pinned_to(0), sum, duty.get_future());
    spawn<set_block>(pinned_to(machines() - 1 - i % (machines() - 1)), std::move(duty), Bytes);
  }
  return sum;
}

TEST(Arrival, ManySendersWaitForOneHome) {
  Settings settings = cluster_of(13, 1);
  expect_fits<gather<48, 4 * mebibyte>>(settings, 48);
  settings.checkpoints = true;
  settings.checkpoint_interval = 5ms;
  expect_result<gather<48, 4 * mebibyte>>(settings, 48);
}

TEST(Arrival, TheWindowsOfManySendersDoNotAddUpPastTheBudget) {
  expect_fits<gather<1000, 128 * kibibyte>>(cluster_of(100, 1), 1000);
}

Word read_when(const Block& block, Word /*gate*/) { return read_slowly(block, 100); }

task<Word> queue_beside_a_full_thief(Arguments /*unused*/) {
  const Blocks ballast = co_await ballast_on(1, 23 * mebibyte);
  promise<Word> gate;
  Words words;
  for (Word i = 0; i < 112; ++i)
    words.push_back(spawn<read_when>(filled(256 * kibibyte, 1), gate.get_future()));
  gate.set_value(0);
  co_return co_await spawn<add_up>(words);
}

TEST(Arrival, AThiefTakesOnlyWhatItHasRoomFor) { expect_fits<queue_beside_a_full_thief>(cluster_of(2), 112); }

task<Word> send_what_was_made_before(Arguments /*unused*/) {
  const Blocks ballast = co_await ballast_on(1, 20 * mebibyte);
  std::vector<Block> blocks;
  for (Word i = 0; i < 80; ++i) blocks.push_back(filled(256 * kibibyte, 1));
  Words words;
  for (Block& block : blocks) words.push_back(spawn<read_slowly>(pinned_to(1), std::move(block), Word{50}));
  co_return co_await spawn<add_up>(words);
}

TEST(Arrival, ASenderWithMemoryToSpareWaitsForCredit) {
  expect_fits<send_what_was_made_before>(cluster_of(2), 80);
}

Word count_after(Word count, const std::vector<Word>& /*words*/, Word microseconds) {
  spend(microseconds * 1us);
  return count + 1;
}

// A chain on each of the other machines, spawned faster than it runs.
template <Word Tasks, std::size_t ArgumentWords, Word Microseconds>
future<Word> spawn_chains_elsewhere(const Arguments& /*unused*/) {
  Words counts(machines() - 1, ready<Word>(0));
  for (Word i = 0; i < Tasks; ++i) {
    spend(2us);
    future<Word>& count = counts[i % counts.size()];
    count = spawn<count_after>(pinned_to(1 + i % counts.size()), count, std::vector<Word>(ArgumentWords),
                               Microseconds);
  }
  return spawn<add_up>(counts);
}

Block copy_of(const Block& block) { return filled(block.size() * sizeof(Word), word_of(block)); }

hints on_own_node(Word node) { return {.place = on_node(node), .pinned = true}; }

// It waits for credit, while the readers that would earn it are tied to its node.
future<Word> send_and_read_back() {
  Words words;
  for (Word i = 0; i < 100; ++i)
    words.push_back(spawn<word_of>(on_own_node(0), spawn<copy_of>(pinned_to(1), filled(mebibyte, 1))));
  return spawn<add_up>(words);
}

// It waits for memory, and has nothing else to run.
future<Word> make_for_another_machine() {
  Words words;
  for (Word i = 0; i < 100; ++i) {
    spend(1ms);
    words.push_back(spawn<word_of>(pinned_to(1), spawn<copy_of>(pinned_to(1), ready(filled(mebibyte, 1)))));
  }
  return spawn<add_up>(words);
}

future<Word> wait_for_credit_and_for_memory(const Arguments& /*unused*/) {
  return spawn<add_up>(
      Words{spawn<send_and_read_back>(on_own_node(0)), spawn<make_for_another_machine>(on_own_node(1))});
}

TEST(Stall, IsSeenWhenOneWorkerWaitsForCreditAndAnotherForMemory) {
  Settings settings = cluster_of(2);
  settings.shape = {2, 1};
  Program program = program_of<wait_for_credit_and_for_memory>(200, 406);
  program.error = "out of memory";
  run_seeds(5, settings, program);
}

// It leaves a task ready on its own machine, where every worker is in such a loop.
future<Word> send_in_a_loop(Word blocks, std::size_t bytes, Word first_milliseconds) {
  spend(10ms);
  Words words{spawn<same>({.pinned = true}, Word{0})};
  for (Word i = 0; i < blocks; ++i)
    words.push_back(spawn<read_slowly>(pinned_to(1), filled(bytes, 1), i == 0 ? first_milliseconds : 0));
  return spawn<add_up>(words);
}

template <Word Blocks, std::size_t Bytes, Word FirstMilliseconds>
future<Word> send_from_both_workers(const Arguments& /*unused*/) {
  return spawn<add_up>(Words{spawn<send_in_a_loop>(pinned_to(0), Blocks, Bytes, FirstMilliseconds),
                             spawn<send_in_a_loop>(pinned_to(0), Blocks, Bytes, FirstMilliseconds)});
}

TEST(Arrival, ALoopWaitsForASlowConsumer) {
  Settings settings = cluster_of(2);
  settings.memory_bytes = 8 * mebibyte;
  expect_fits<send_from_both_workers<12, mebibyte, 12'000>>(settings, 24);
}

// The answers make tasks ready here, which only the loop's worker can run.
template <Word Blocks, std::size_t Bytes>
future<Word> feed_another_machine_from_the_only_worker(const Arguments& /*unused*/) {
  Words words;
  for (Word i = 0; i < Blocks; ++i) {
    const Word milliseconds = i == 1 ? 5000 : 1;
    const future<Word> word = spawn<read_slowly>(pinned_to(1), ready(filled(Bytes, 1)), milliseconds);
    words.push_back(spawn<same>(pinned_to(0), word));
    spend(1ms);
  }
  return spawn<add_up>(words);
}

Word count_one(Word count) {
  spend(20us);
  return count + 1;
}

// If `Gated`, none of them can run before the loop has ended.
template <Word Tasks, Word Receivers, bool Gated = false>
future<Word> flood_other_machines(const Arguments& /*unused*/) {
  promise<Word> gate;
  Words counts(Receivers, Gated ? gate.get_future() : ready<Word>(0));
  for (Word index = 0; index < Tasks; ++index) {
    future<Word>& count = counts[index % Receivers];
    count = spawn<count_one>(pinned_to(1 + index % Receivers), count);
  }
  gate.set_value(0);
  return spawn<add_up>(counts);
}

TEST(Arrival, ALoopOfSmallSpawnsWaitsForRoomOnOtherMachines) {
  expect_fits<flood_other_machines<150'000, 1>>(cluster_of(2, 1), 150'000);
  expect_fits<flood_other_machines<300'000, 2>>(cluster_of(3), 300'000);
}

TEST(Arrival, ALoopOfSmallSpawnsMayNearlyFillAnotherMachine) {
  expect_fits<flood_other_machines<60'000, 1, true>>(cluster_of(2, 1), 60'000);
}

TEST(Arrival, TheOnlyWorkersLoopWaitsForSlowReadersOnAnotherMachine) {
  expect_fits<feed_another_machine_from_the_only_worker<20, 4 * mebibyte>>(cluster_of(2, 1), 20);
  expect_fits<feed_another_machine_from_the_only_worker<1000, 64 * kibibyte>>(cluster_of(2, 1), 1000);
}

TEST(Stall, ACutThatWaitsForASendingLoopIsGivenUp) {
  Settings settings = cluster_of(2);
  settings.checkpoints = true;
  settings.checkpoint_interval = 5ms;
  const Probes probes = expect_result<send_from_both_workers<400, 64 * kibibyte, 0>>(settings, 800);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (3s / 1us));
}

Block keep(Block block) { return block; }

// Returns 1 if the small blocks did not wait for the long task.
task<Word> send_small_blocks_after_a_large_one(Arguments /*unused*/) {
  const future<Block> table = spawn<keep>(pinned_to(1), filled(budget_bytes / 4, 1));
  co_await spawn<word_of>(pinned_to(1), table);
  const future<Word> other = spawn<take_time>(pinned_to(0), Word{2000});
  const Instant began = Timeline::current().now();
  Words words;
  for (Word i = 0; i < 50; ++i) words.push_back(spawn<word_of>(pinned_to(1), filled(8 * kibibyte, 1)));
  co_await spawn<add_up>(pinned_to(0), words);
  const bool was_quick = Timeline::current().now() - began < 1s;
  co_return co_await other + (was_quick ? 1 : 0);
}

TEST(Stall, CreditComesBackAfterOneLargeValue) {
  expect_result<send_small_blocks_after_a_large_one>(cluster_of(2, 3), 1);
}

// Returns 1 if a large task whose input comes later did not wait for the long task.
task<Word> send_a_large_task_that_must_wait(Arguments /*unused*/) {
  const Blocks ballast = co_await ballast_on(1, budget_bytes / 4);
  const future<Word> other = spawn<take_time>(pinned_to(0), Word{5000});
  const Instant began = Timeline::current().now();
  co_await spawn<read_when>(pinned_to(1), filled(budget_bytes / 5 * 2, 1),
                            spawn<same>(pinned_to(0), Word{0}));
  const bool was_quick = Timeline::current().now() - began < 2s;
  co_return co_await other + (was_quick ? 1 : 0);
}

TEST(Stall, ALargeTaskThatFitsDoesNotWaitForTheJobToBeQuiet) {
  expect_result<send_a_large_task_that_must_wait>(cluster_of(2, 3), 1);
}

future<Block> prepare() { return spawn<keep>(spawn<keep>(spawn<filled>(mebibyte, Word{1}))); }

future<Word> add_up_a_pipeline(const Arguments& /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < 200; ++i) sum = spawn<accumulate>(sum, spawn<prepare>());
  return sum;
}

TEST(Order, TheBlockThatIsNeededIsFoundThroughSeveralStages) {
  expect_fits<add_up_a_pipeline>(cluster_of(1), 200);
}

future<Word> count_leaves(std::int64_t level) {
  if (level == 9) return ready<Word>(1);
  Words parts;
  for (int i = 0; i < 4; ++i) parts.push_back(spawn<count_leaves>({.priority = level + 1}, level + 1));
  return spawn<add_up>(parts);
}

future<Word> count_coarse_first(const Arguments& /*unused*/) { return count_leaves(0); }

TEST(Order, PrioritiesDoNotUnfoldARecursionPastTheBudget) {
  expect_result<count_coarse_first>(cluster_of(1), Word{1} << 18);
}

Word add_quickly(Word sum, const Block& block) { return sum + word_of(block); }
Block make_small() {
  spend(20us);
  return filled(3 * kibibyte, 1);
}

// The producers all exist before the first runs, so no loop of spawns is there to be paced.
future<Word> feed_small_values_to_a_chain(const Arguments& /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < 20'000; ++i) sum = spawn<add_quickly>(sum, spawn<make_small>());
  return sum;
}

TEST(Order, ProducersOfSmallValuesAreHeldBackToo) {
  expect_fits<feed_small_values_to_a_chain>(cluster_of(1, 1), 20'000);
}

Block make_row(std::size_t bytes) { return filled(bytes, 1); }

template <Word Readers, std::size_t Bytes>
future<Word> spawn_pairs() {
  Words words;
  for (Word i = 0; i < 15'000; ++i) {
    spend(10us);
    words.push_back(spawn<word_of>(pinned_to(Readers), spawn<make_row>(pinned_to(0), Bytes)));
  }
  return spawn<add_up>(words);
}

future<Word> spawn_a_chain() {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < 15'000; ++i) {
    spend(50us);
    sum = spawn<add_quickly>(pinned_to(0), sum, spawn<make_row>(pinned_to(0), 2 * kibibyte));
  }
  return sum;
}

template <auto Loop, Word Machine, std::size_t LiveMebibytes>
task<Word> beside_live_data(Arguments /*unused*/) {
  const Blocks ballast = co_await ballast_on(0, LiveMebibytes * mebibyte);
  co_return co_await spawn<Loop>(pinned_to(Machine));
}

TEST(Order, SmallProducersDoNotPileUpBehindTheLoopThatSpawnsThem) {
  expect_fits<beside_live_data<spawn_pairs<0, 2 * kibibyte>, 0, 22>>(cluster_of(2, 3), 15'000);
  expect_fits<beside_live_data<spawn_pairs<1, 2 * kibibyte>, 0, 22>>(cluster_of(2, 3), 15'000);
  expect_fits<beside_live_data<spawn_a_chain, 1, 26>>(cluster_of(2, 3), 15'000);
}

TEST(Order, ALoopOfSpawnsLeavesRoomForItsProducers) {
  const Probes probes =
      expect_result<beside_live_data<spawn_pairs<0, 8 * kibibyte>, 0, 22>>(cluster_of(2, 3), 15'000);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (1s / 1us));
}

Word add_soon(Word sum, const Block& block) {
  spend(100us);
  return sum + word_of(block);
}

Block renew(const Block& state, Word sum) {
  Block next = filled(state.size() * sizeof(Word), sum);
  spend(3ms);
  return next;
}

// Every hundredth step copies a large state.
future<Word> feed_a_chain_that_swells(const Arguments& /*unused*/) {
  future<Block> state = ready(filled(2 * mebibyte, 0));
  future<Word> sum = ready<Word>(0);
  for (Word i = 1; i <= 10'000; ++i) {
    sum = spawn<add_soon>(sum, spawn<make_row>(std::size_t{3800}));
    if (i % 100 != 0) continue;
    state = spawn<renew>(state, sum);
    sum = spawn<word_of>(state);
  }
  return sum;
}

TEST(Order, WhatComesAndGoesDoesNotLetSmallProducersFurtherEachTime) {
  expect_fits<feed_a_chain_that_swells>(cluster_of(1, 3), 10'000);
}

Block step_on(const Block& state, const Block& row, std::size_t bytes) {
  spend(50us);
  return filled(bytes, state[0] + word_of(row));
}

// Every hundredth step writes an eighth of the budget, and the others a word.
future<Word> feed_a_chain_that_swings(const Arguments& /*unused*/) {
  future<Block> state = ready(filled(sizeof(Word), 0));
  for (Word i = 1; i <= 8000; ++i)
    state =
        spawn<step_on>(state, spawn<make_row>(std::size_t{3800}), i % 100 == 0 ? 4 * mebibyte : sizeof(Word));
  return spawn<word_of>(state);
}

TEST(Order, RoomIsKeptForStepsWhoseSizesSwing) {
  expect_fits<feed_a_chain_that_swings>(cluster_of(1, 3), 8000);
}

// One stall lets each through, and each stall asks the other machines about the many that are still awaited.
template <Word Values, std::size_t Bytes>
future<Word> read_backwards_elsewhere(const Arguments& /*unused*/) {
  Blocks blocks;
  while (blocks.size() < Values) blocks.push_back(spawn<make_row>(pinned_to(0), Bytes));
  const future<Word> start = spawn<take_time>(pinned_to(1), Word{100});
  future<Word> sum = start;
  for (; !blocks.empty(); blocks.pop_back())
    sum = spawn<add_quickly>(pinned_to(1), sum, std::move(blocks.back()));
  return sum;
}

TEST(Order, TheWavesOfAStallAreNotTakenForLiveData) {
  EXPECT_LE((expect_result<read_backwards_elsewhere<1000, 64 * kibibyte>>(cluster_of(4),
                                                                          1000)[Probe::peak_heap_bytes]),
            budget_bytes / 16 * 15);
}

// The other worker is busy at first, so many producers are spawned before any has been timed.
template <std::size_t Bytes>
future<Word> feed_another_machine(const Arguments& /*unused*/) {
  spawn<take_time>(pinned_to(0), Word{3});
  future<Word> sum = spawn<take_time>(pinned_to(1), Word{100});
  for (Word i = 0; i < 15'000; ++i) {
    spend(1us);
    sum = spawn<add_quickly>(pinned_to(1), sum, spawn<make_row>(pinned_to(0), Bytes));
  }
  return sum;
}

TEST(Order, SmallValuesFlowToASlowConsumerOnAnotherMachine) {
  for (const Probes& probes : {expect_result<feed_another_machine<3000>>(cluster_of(2), 15'000),
                               expect_result<feed_another_machine<8 * kibibyte>>(cluster_of(2), 15'000)})
    EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (3s / 1us));
}

constexpr std::size_t term_bytes = 1250 * kibibyte;

// Only the first word is written, which keeps the test quick.
Block term_of(Word word) {
  Block term(term_bytes / sizeof(Word));
  term.mutable_data()[0] = word;
  return term;
}
Block make_term(Word /*index*/) {
  spend(2ms);
  return term_of(1);
}
Block add_terms(const Block& left, const Block& right) { return term_of(left[0] + right[0]); }
Word first_word(const Block& block) { return block[0]; }

future<Word> reduce_large_terms(const Arguments& /*unused*/) {
  return spawn<first_word>(parallel_reduce<make_term, add_terms>({0, 2000}));
}

TEST(Order, AReductionOfLargeTermsFitsOnSeveralMachines) {
  Program program = program_of<reduce_large_terms>(2000, 100'000);
  program.counts_tasks = false;
  const Probes probes = run_seeds(4, cluster_of(6), program);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (2s / 1us));
}

Block apply(const Block& block, const Block& weights) { return filled(mebibyte, block[0] * weights[0]); }

template <Word Count, Word Stages, std::size_t WeightBytes, bool MakesWeights = false>
future<Word> read_stages_backwards(const Arguments& /*unused*/) {
  Blocks blocks;
  while (blocks.size() < Count) {
    future<Block> block = spawn<make_row>(mebibyte);
    for (Word stage = 0; stage < Stages; ++stage)
      block =
          spawn<apply>(block, MakesWeights ? spawn<make_row>(WeightBytes) : ready(filled(WeightBytes, 1)));
    blocks.push_back(block);
  }
  future<Word> sum = ready<Word>(0);
  for (; !blocks.empty(); blocks.pop_back()) sum = spawn<accumulate>(sum, std::move(blocks.back()));
  return sum;
}

TEST(Order, TheBlockThatIsNeededIsFoundThroughStagesWithASecondInput) {
  expect_fits<read_stages_backwards<200, 1, 4 * kibibyte>>(cluster_of(1, 3), 200);
  expect_fits<read_stages_backwards<100, 3, 4 * kibibyte>>(cluster_of(1, 3), 100);
  expect_fits<read_stages_backwards<50, 1, 300 * kibibyte>>(cluster_of(1, 3), 50);
}

TEST(Order, TheBlockThatIsNeededIsFoundThroughAStageThatLacksTwoInputs) {
  expect_fits<read_stages_backwards<200, 1, 4 * kibibyte, true>>(cluster_of(1, 3), 200);
}

Block enlarge(const Block& block) {
  spend(1ms);
  return filled(mebibyte, word_of(block));
}

future<Word> make_blocks_for_two_readers_each() {
  Words words;
  for (Word i = 0; i < 200; ++i) {
    const future<Block> block = ready(filled(512 * kibibyte, 1));
    for (int reader = 0; reader < 2; ++reader) words.push_back(spawn<word_of>(spawn<enlarge>(block)));
  }
  return spawn<add_up>(words);
}

TEST(Order, ReadersThatShareABlockComeBeforeTheLoopThatMakesMore) {
  expect_fits<beside_live_data<make_blocks_for_two_readers_each, 0, 1>>(cluster_of(1, 3), 400);
}

bool has_ended = false;

future<Word> poll() {
  spend(20ms);
  return has_ended ? ready<Word>(0) : spawn<poll>({.pinned = true});
}

Word end_the_poll(Word result) {
  has_ended = true;
  return result;
}

template <auto Work, Word Poller>
future<Word> beside_a_poll(const Arguments& arguments) {
  has_ended = false;
  return spawn<add_up>(Words{spawn<poll>(pinned_to(Poller)), spawn<end_the_poll>(Work(arguments))});
}

Blocks blocks_on_the_first(Word count) {
  Blocks blocks;
  for (Word i = 0; i < count; ++i) blocks.push_back(spawn<make_row>(pinned_to(0), 256 * kibibyte));
  return blocks;
}

future<Word> read_shuffled(const Arguments& /*unused*/) {
  constexpr Word count = 400;
  Blocks blocks = blocks_on_the_first(count);
  future<Word> sum = ready<Word>(0);
  for (Word turn = 0; turn < count; ++turn)
    sum = spawn<accumulate>(pinned_to(0), sum, std::move(blocks[turn * 1'000'003 % count]));
  return sum;
}

TEST(Standstill, TheBlockThatIsNeededIsFoundWhileATaskPolls) {
  expect_fits<beside_a_poll<read_shuffled, 1>>(cluster_of(2), 400);
}

Words make_tiny_values() {
  Words words;
  while (words.size() < 1000) words.push_back(ready<Word>(1));
  return words;
}

template <class Part>
Word count_parts(const std::vector<Part>& parts) {
  return parts.size();
}

template <auto Make, Word Parts, auto... Sizes>
future<Word> gather_parts(const Arguments& /*unused*/) {
  using Part = decltype(Make(Sizes...));
  std::vector<future<Part>> parts;
  while (parts.size() < Parts) parts.push_back(spawn<Make>(pinned_to(0), Sizes...));
  return spawn<count_parts<Part>>(pinned_to(0), parts);
}

template <auto Work>
void expect_soon_beside_a_poll(Word result) {
  const Probes probes = expect_result<beside_a_poll<Work, 1>>(cluster_of(2), result);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (5s / 1us));
}

// Each fills over 7/8 of the budget.
TEST(Standstill, AGatherIsCompletedWhileATaskPolls) {
  expect_soon_beside_a_poll<gather_parts<make_row, 8300, std::size_t{3000}>>(8300);
  expect_soon_beside_a_poll<gather_parts<make_tiny_values, 110>>(110);
}

template <std::size_t Bytes>
Block sum_rows(const std::vector<Block>& /*rows*/) {
  return filled(Bytes, 1);
}

template <Word Rows, std::size_t Bytes>
task<Word> gather_in_turn() {
  Word sum = 0;
  for (Word round = 0; round < 2; ++round) {
    Blocks rows;
    while (rows.size() < Rows) rows.push_back(spawn<make_row>(pinned_to(0), std::size_t{3000}));
    const future<Word> word =
        spawn<first_word>(pinned_to(0), spawn<sum_rows<Bytes>>(pinned_to(0), std::exchange(rows, {})));
    sum += co_await word;
  }
  co_return sum;
}

template <Word Rows, std::size_t Bytes>
future<Word> gather_twice(const Arguments& /*unused*/) {
  return spawn<gather_in_turn<Rows, Bytes>>(pinned_to(0));
}

TEST(Standstill, AGatherWhoseOutputJustFitsIsCompletedWhileATaskPolls) {
  const Probes probes =
      expect_result<beside_a_poll<gather_twice<9000, 2300 * kibibyte>, 1>>(cluster_of(2), 2);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (10s / 1us)) << "the gather was held";
}

task<Word> await_through(Word helpers, future<Word> gate) {
  if (helpers == 0) co_return co_await gate;
  co_return co_await await_through(helpers - 1, gate);
}

task<Word> work_after(const Words& gate) {
  co_await await_through(40, gate[0]);
  co_return 1 + take_time(500);
}

// Only one worker is free while they start.
future<Word> work_after_deep_awaits(const Arguments& /*unused*/) {
  const Words gate{spawn<add_up>(Words{spawn<take_time>(Word{100}), spawn<take_time>(Word{100})})};
  spend(1ms);
  Words all;
  while (all.size() < 12) all.push_back(spawn<work_after>({.any_worker = true}, gate));
  return spawn<add_up>(all);
}

TEST(Order, ACoroutineThatOptsOutMayChangeWorkers) {
  const Probes probes = expect_result<work_after_deep_awaits>(cluster_of(1, 3), 12);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (3s / 1us)) << "they ran on one worker";
}

future<Word> take_steps(Word count, Word left) {
  return left == 0 ? ready(count)
                   : spawn<take_steps>(pinned_to(0), spawn<same>(pinned_to(0), count + 1), left - 1);
}

template <Word Width, Word Microseconds>
task<Word> await_rounds(Word count, Word steps) {
  while (count < steps) {
    Words ones;
    while (ones.size() < Width) ones.push_back(spawn<same>(pinned_to(0), Word{1}));
    const future<Word> sum = spawn<add_up>(pinned_to(0), ones);
    spend(Microseconds * 1us);
    count += co_await sum;
  }
  co_return count;
}

// Live data is past the producers' level, and many tasks wait for the end, before the poll begins.
template <auto Iterate>
task<Word> iterate_beside_a_flood(Arguments /*unused*/) {
  has_ended = false;
  const Blocks ballast = co_await ballast_on(0, 25 * mebibyte);
  promise<Word> end;
  future<Word> waiting = end.get_future();
  for (Word i = 0; i < 10'000; ++i) waiting = spawn<same>(pinned_to(0), waiting);
  const future<Word> polled = spawn<poll>(pinned_to(1));
  end.set_value(co_await spawn<end_the_poll>(spawn<Iterate>(pinned_to(0), Word{0}, Word{12'000})));
  co_return co_await polled + co_await waiting;
}

template <auto Iterate>
void expect_not_held() {
  const Probes probes = expect_result<iterate_beside_a_flood<Iterate>>(cluster_of(2), 12'000);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (2s / 1us));
}

TEST(Spawner, StepsThatAddNoTasksAreNotHeld) { expect_not_held<take_steps>(); }

TEST(Spawner, ACoroutineThatAwaitsItsChildrenIsNotHeld) {
  expect_not_held<await_rounds<1, 0>>();
  expect_not_held<await_rounds<200, 0>>();
  // The table of so many futures asks the budget.
  expect_not_held<await_rounds<600, 0>>();
  // Its children have ended by the time that it awaits them, so it never suspends.
  expect_not_held<await_rounds<1, 100>>();
}

task<Word> spawn_for_a_full_machine(Arguments arguments) {
  has_ended = false;
  const Blocks ballast = co_await ballast_on(1, 25 * mebibyte);
  const future<Word> polled = spawn<poll>(pinned_to(0));
  const Word count = co_await spawn<end_the_poll>(spawn_chains_elsewhere<40'000, 0, 10>(arguments));
  co_return co_await polled + count;
}

TEST(Spawner, ALoopForAFullMachineGoesOnAsItsTasksEnd) {
  const Probes probes = expect_result<spawn_for_a_full_machine>(cluster_of(2), 40'000);
  EXPECT_LT(probes[Probe::simulated_us], probes[Probe::runs] * (2s / 1us));
}

Word add_row(Word sum, const Block& row) {
  spend(200us);
  return sum + word_of(row);
}

template <Word Reader>
task<Word> await_and_run_ahead(Arguments /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word i = 0; i < 15'000; ++i) {
    const Word word = co_await spawn<same>(pinned_to(0), Word{1});
    sum = spawn<add_row>(pinned_to(Reader), sum, ready(filled(3000, word)));
  }
  co_return co_await sum;
}

TEST(Spawner, ACoroutineWhoseOtherChildrenPileUpIsHeld) {
  expect_fits<await_and_run_ahead<0>>(cluster_of(1, 3), 15'000);
  expect_fits<await_and_run_ahead<1>>(cluster_of(2, 3), 15'000);
}

Word take_long_and_then_much() {
  spend(20s);
  return filled(budget_bytes / 32 * 7, 0)[0];
}

future<Word> feed_a_chain_that_starts_late(const Arguments& /*unused*/) {
  future<Word> sum = spawn<take_long_and_then_much>();
  for (future<Block>& block : blocks_on_the_first(200)) sum = spawn<accumulate>(sum, std::move(block));
  return sum;
}

TEST(Standstill, MostOfTheRoomIsKeptForATaskThatIsOnlySlow) {
  expect_fits<feed_a_chain_that_starts_late>(cluster_of(1), 200);
}

constexpr std::size_t gathered_bytes = 12'700 * kibibyte;

Block join_rows(const std::vector<Block>& /*rows*/) { return filled(gathered_bytes, 1); }
Word read_late(Word sum, const Block& block) {
  return sum + take_time(5000) + filled(6 * mebibyte, block[0])[0];
}

// Each gather fits only once the slow reader has freed the last.
template <bool GathersFirst>
task<Word> gather_for_a_slow_reader(Arguments /*unused*/) {
  future<Word> sum = ready<Word>(0);
  for (Word round = 0; round < 3; ++round) {
    const bool gathers = GathersFirst || round != 0;
    Blocks rows;
    while (gathers && rows.size() < 4000) rows.push_back(spawn<make_row>(std::size_t{3800}));
    future<Block> whole =
        gathers ? spawn<join_rows>(std::exchange(rows, {})) : ready(filled(gathered_bytes, 1));
    sum = spawn<read_late>(sum, whole);
    const future<Word> gathered = spawn<first_word>(std::exchange(whole, {}));
    co_await gathered;
  }
  co_return co_await sum;
}

TEST(Standstill, AGatherWhoseOutputWouldNotFitLeavesRoomForASlowTask) {
  expect_fits<gather_for_a_slow_reader<true>>(cluster_of(1, 3), 3);
}

// tests/open runs this.
TEST(Standstill, DISABLED_TheFirstGatherOfItsKindLeavesRoomForASlowTask) {
  expect_fits<gather_for_a_slow_reader<false>>(cluster_of(1, 3), 3);
}

Word send_a_block_back() {
  spawn<word_of>(pinned_to(0), filled(3 * mebibyte, 1));
  return 1;
}

task<report> end_with_a_full_machine(Arguments /*unused*/) {
  const buffer<char> bytes(25 * mebibyte);
  const Word word = co_await spawn<send_a_block_back>(pinned_to(1));
  report result{.text = std::to_string(word)};
  result.files.push_back({.name = "large", .bytes = bytes});
  co_return result;
}

TEST(Standstill, EndsWithItsJobThoughCreditIsWithheld) {
  expect_result<end_with_a_full_machine>(cluster_of(2), 1);
}

future<Word> go_on(Word steps) {
  spend(1ms);
  return steps == 0 ? ready<Word>(0) : spawn<go_on>(pinned_to(steps), steps - 1);
}

Word leave_work_behind(const Arguments& /*unused*/) {
  spawn<go_on>(Word{200});
  return 1;
}

TEST(Checkpoint, TheyGoOnUntilTheLastTaskAndNotTheRootsValue) {
  Settings settings = cluster_of(3);
  settings.checkpoints = true;
  settings.checkpoint_interval = 10ms;
  settings.faults.ended_attempts = 3;
  const Probes probes = run_seeds(10, settings, program_of<leave_work_behind>(1, 202));
  EXPECT_GT(probes[Probe::commits], 5 * probes[Probe::runs]);
  EXPECT_GT(probes[Probe::restored_tasks], 10 * probes[Probe::runs]);
}

}  // namespace
}  // namespace troth::sim
