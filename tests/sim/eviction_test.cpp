// Jobs whose live data is several times the budget.
#include "scenario.hpp"

namespace troth::sim {
namespace {

namespace hoard {

using Word = std::uint64_t;

constexpr std::size_t budget_bytes = std::size_t{8} << 20;

// Two buffers, one of them too small to be evicted, and a body that is large enough.
struct Record {
  Block large;
  Block small;
  std::vector<Word> body;
  future<Word> inner;
};

// Most are pushed, and one in 32 is pulled.
Record make(Word word) {
  spend(20us);
  const std::size_t bytes = word % 32 == 31 ? 1100 << 10 : 4096 * (1 + word * 7 % 48);
  return {filled(bytes, word), filled(512, word), std::vector<Word>(word % 3 * 600, word), ready(word)};
}

constexpr Word records_in_a_budget = 60;

Word add_words(Word left, Word right) { return left + right; }

future<Word> check(Word /*after*/, const Record& record) {
  spend(5ms);
  const Word word = word_of(record.large);
  expect(word_of(record.small) == word && std::ranges::count(record.body, word) == std::ssize(record.body),
         "G1: a record is damaged");
  return spawn<add_words>(word, record.inner);
}

Word give(promise<Record> record, Word word) {
  record.set_value(make(word));
  return 0;
}

// Every record is made before any is read, and is then read on each of `Readers` machines.
template <Word Machines, Word Readers, Word Budgets = 3>
struct AllAtOnce {
  static constexpr Word count = Budgets * records_in_a_budget * Machines;

  static future<Word> root(const Arguments& /*unused*/) {
    std::vector<future<Record>> records;
    std::vector<future<Word>> made;
    for (Word word = 0; word < count; ++word) {
      promise<Record> record({.place = on_machine(word % Machines)});
      records.push_back(record.get_future());
      made.push_back(spawn<give>({.place = on_machine(word % Machines)}, std::move(record), word));
    }
    return spawn<read_all>(spawn<add_up>(made), records);
  }

  static future<Word> read_all(Word /*after*/, const std::vector<future<Record>>& records) {
    std::vector<future<Word>> words;
    for (Word read = 0; read < count * Readers; ++read) {
      const hints wishes{.place = on_machine((read + read / count + 1) % Machines)};
      words.push_back(spawn<check>(wishes, 0, records[read % count]));
    }
    return spawn<add_up>(words);
  }

  static Program program() {
    return program_of<root>(Readers * count * (count - 1), 4 + count + 2 * count * Readers);
  }
};

Settings cramped(Settings settings) {
  settings.memory_bytes = budget_bytes;
  settings.disk_bytes_per_nanosecond = 4;
  if (settings.checkpoints) settings.checkpoint_interval = 20ms;
  settings.most_commits_before_end = 3;
  return settings;
}

TEST(Eviction, ThreeBudgetsFitInOneDomain) {
  const Probes probes = run_seeds(6, cramped(unruly(1)), AllAtOnce<1, 2>::program());
  EXPECT_LE(probes[Probe::peak_heap_bytes], 2 * budget_bytes);
  EXPECT_GE(probes[Probe::read_back_bytes], 6 * budget_bytes * 2);
}

TEST(PromiseEviction, PeersRecallColdValues) {
  const Probes probes = run_seeds(4, cramped(unruly(3)), AllAtOnce<3, 3>::program());
  EXPECT_LE(probes[Probe::peak_heap_bytes], 2 * budget_bytes);
  EXPECT_GT(probes[Probe::recalls], 4 * records_in_a_budget);
}

TEST(PromiseEviction, AValueStaysWhileItsPullIsLate) {
  run_seeds(2, cramped(unruly(2)), delaying(AllAtOnce<2, 2>::program(), Topic::pulled, 20ms));
}

TEST(PromiseEviction, ALateEndOfAReadCostsOnlyTime) {
  run_seeds(2, cramped(unruly(2)), delaying(AllAtOnce<2, 2>::program(), Topic::read_ended, 1500ms));
}

TEST(Eviction, RestoresLeaveValuesCold) {
  Settings settings = cramped(often_restored(3));
  settings.faults.ended_attempts = 4;
  settings.faults.abandon_one_in = 4;
  const Probes probes = run_seeds(6, settings, AllAtOnce<3, 2>::program());
  EXPECT_GT(probes[Probe::restores], 6U);
  EXPECT_LE(probes[Probe::peak_heap_bytes], 2 * budget_bytes);
}

TEST(Eviction, SurvivorsTakeOverSeveralBudgetsUnderAnyFault) {
  const char* const seeds = std::getenv("TROTH_TEST_SEEDS");
  const Probes probes = run_seeds(1, seeds != nullptr ? std::stoul(seeds) : 10, [](std::uint64_t seed) {
    Settings settings = cramped(hostile_settings(seed, true));
    settings.domains = 3;
    settings.faults.squeezes = 0;
    return simulate(settings, AllAtOnce<3, 2, 2>::program());
  });
  EXPECT_GT(probes[Probe::restores], 0U);
}

TEST(Eviction, ADamagedValueIsMadeAgain) {
  Settings settings = cramped(often_restored(2));
  settings.faults = {.rotten_files = 2};
  EXPECT_GT(run_seeds(4, settings, AllAtOnce<2, 1>::program())[Probe::lost_values], 0U);
}

TEST(Eviction, NoCheckpointTakesADamagedFile) {
  Settings settings = cramped(often_restored(2));
  settings.faults = {.rotten_files = 4};
  for (const Duration interval : {1ms, 5ms, 20ms}) {
    settings.checkpoint_interval = interval;
    const Probes probes = run_seeds(2, settings, AllAtOnce<2, 1>::program());
    EXPECT_GT(probes[Probe::lost_values], 0U);
    EXPECT_EQ(probes[Probe::damaged_files_saved], 0U);
  }
}

TEST(Eviction, AColdFileThatWasDamagedBeforeARestoreIsSavedAgainAndDoesNoHarm) {
  Settings settings = cramped(often_restored(2));
  settings.faults = {.ended_attempts = 4, .damage_one_in = 1};
  // A checkpoint must come before the file's reader does.
  std::uint64_t saved = 0;
  for (const Duration interval : {100us, 5000us, 20000us}) {
    settings.checkpoint_interval = interval;
    saved += run_seeds(16, settings, AllAtOnce<2, 1>::program())[Probe::damaged_files_saved];
  }
  EXPECT_GT(saved, 0U);
}

TEST(Eviction, AFullDiskSaysHowMuchWouldDo) {
  Settings settings = cramped(unruly(1));
  settings.faults.refuses_spills = true;
  Program program = AllAtOnce<1, 1>::program();
  program.error = "has no room for more: the job needs at least";
  EXPECT_EQ(run_seeds(2, settings, program)[Probe::expected_errors], 2U);
}

constexpr std::size_t piece_bytes = std::size_t{128} << 10;
constexpr Word pieces_in_a_budget = budget_bytes / piece_bytes;

Word add_block(Word sum, const Block& block) { return sum + word_of(block); }

Word linger() {
  spend(30ms);
  return 0;
}

// The first half of a budget is in a checkpoint by the time that as much again pushes some of it out.
struct Saved {
  static constexpr Word count = pieces_in_a_budget / 2;

  static future<Word> crowd_out(Word /*after*/, const std::vector<future<Block>>& blocks) {
    static_cast<void>(Block(budget_bytes / 4 * 3 / sizeof(Word)));
    future<Word> sum = ready<Word>(0);
    for (const future<Block>& block : blocks) sum = spawn<add_block>(sum, block);
    return sum;
  }

  static Word pause(Word /*after*/) { return linger(); }

  static future<Word> root(const Arguments& /*unused*/) {
    std::vector<future<Block>> blocks;
    for (Word word = 0; word < count; ++word) blocks.push_back(ready(filled(piece_bytes, word)));
    return spawn<crowd_out>(spawn<pause>(spawn<pause>(spawn<linger>())), blocks);
  }
};

TEST(Eviction, WhatACheckpointHasIsNotWrittenAgain) {
  Settings settings = cramped(often_restored(1));
  settings.faults = {.refuses_spills = true};
  const Word count = Saved::count;
  const Probes probes = run_seeds(3, settings, program_of<Saved::root>(count * (count - 1) / 2, count + 5));
  EXPECT_GE(probes[Probe::read_back_bytes], 3 * budget_bytes / 4);
}

// Three budgets are made before the first cut, and read some time after it.
struct Idle {
  static constexpr Word count = 3 * pieces_in_a_budget;
  // They outlast the half second without cuts that follows one which has met the root waiting for room.
  static constexpr Word pauses = 24;

  static future<Word> root(const Arguments& /*unused*/) {
    std::vector<future<Block>> blocks;
    for (Word word = 0; word < count; ++word) blocks.push_back(ready(filled(piece_bytes, word)));
    future<Word> sum = spawn<linger>();
    for (Word made = 0; made < pauses; ++made) sum = spawn<Saved::pause>(sum);
    for (const future<Block>& block : blocks) sum = spawn<add_block>(sum, block);
    return sum;
  }
};

TEST(Eviction, WhatWasEvictedIsNotWrittenAgainByACheckpoint) {
  const Program program =
      program_of<Idle::root>(Idle::count * (Idle::count - 1) / 2, Idle::count + Idle::pauses + 2);
  Settings settings = cramped(often_restored(1));
  settings.faults.abandon_one_in = 3;
  EXPECT_GT(run_seeds(6, settings, program)[Probe::restores], 6U);
  settings.faults = {};
  constexpr Word seeds = 10;
  const Probes probes = run_seeds(seeds, settings, program);
  EXPECT_GE(probes[Probe::saved_bytes], budget_bytes * seeds * 3);
  EXPECT_LE(probes[Probe::written_bytes], budget_bytes * seeds * 7 / 2);
}

// Machine 1 is lost with its waiting tasks. Another loads them, and must send them to its replacement.
struct Pinned {
  static constexpr Word count = 4 * pieces_in_a_budget;

  static void open(Word /*after*/, promise<Word> gate) { gate.set_value(0); }

  static future<Word> hoard() {
    promise<Word> gate;
    future<Word> sum = gate.get_future();
    for (Word word = 0; word < count; ++word)
      sum = spawn<add_block>(pinned_to(1), sum, filled(piece_bytes, word));
    future<Word> later = spawn<linger>();
    for (int pauses = 0; pauses < 100; ++pauses) later = spawn<Saved::pause>(later);
    spawn<open>(later, std::move(gate));
    return sum;
  }

  static future<Word> root(const Arguments& /*unused*/) { return spawn<hoard>(pinned_to(1)); }
};

TEST(Eviction, RestoredTasksTakeTheirColdArgumentsAwayAFewAtATime) {
  const Program program =
      program_of<Pinned::root>(Pinned::count * (Pinned::count - 1) / 2, Pinned::count + 104);
  Settings settings = cramped(often_restored(4));
  settings.faults = {};
  settings.loss = {.at = 2500ms, .replaced = true};
  const Probes probes = run_seeds(2, settings, program);
  EXPECT_EQ(probes[Probe::restores], 2U);
  EXPECT_LE(probes[Probe::peak_heap_bytes], 2 * budget_bytes);

  settings.loss = {};
  settings.faults.ended_attempts = 6;
  settings.uneven = true;
  run_seeds(4, settings, program);
}

// Two cold values share a buffer, so the second one's pull cannot end before the first's.
struct Twins {
  using Pair = std::array<Block, 2>;

  static Word read(const Pair& first, const Pair& second) {
    return word_of(first[0]) + word_of(first[1]) + word_of(second[1]);
  }

  static task<Word> crowd_out(future<Pair> first, future<Pair> second) {
    static_cast<void>(Block(budget_bytes / 8 * 7 / sizeof(Word)));
    const Block pinned = filled(budget_bytes / 16 * 9, 1);
    co_return word_of(pinned) + co_await spawn<read>(pinned_to(1), first, second);
  }

  static future<Word> root(const Arguments& /*unused*/) {
    const Block shared = filled(budget_bytes / 16 * 3, 1);
    return spawn<crowd_out>(pinned_to(0), ready(Pair{shared, filled(budget_bytes / 16 * 3, 1)}),
                            ready(Pair{shared, filled(piece_bytes, 1)}));
  }
};

TEST(PromiseEviction, ARecallDoesNotWaitForEverForAReadThatWaitsForIt) {
  Program program = program_of<Twins::root>(4, 3);
  program.watch = [recalls = 0](const Sighting& seen) mutable {
    return seen.topic == Topic::recall && ++recalls == 1 ? 50ms : 0ms;
  };
  EXPECT_GE(run_seeds(2, cramped({.domains = 2}), program)[Probe::recalls], 4U);
}

// Tasks that cannot start have the data as their arguments, and all share one table.
struct Waiting {
  static constexpr Word count = 3 * pieces_in_a_budget;

  static Word take(Word sum, const Block& own, const Block& table) {
    return add_block(sum, own) + word_of(table);
  }

  static future<Word> root(const Arguments& /*unused*/) {
    promise<Word> start;
    future<Word> sum = start.get_future();
    const Block table = filled(budget_bytes / 8, 0);
    for (Word word = 0; word < count; ++word) sum = spawn<take>(sum, filled(piece_bytes, word), table);
    start.set_value(0);
    return sum;
  }
};

TEST(Eviction, TheArgumentsOfWaitingTasksGoToo) {
  const Word count = Waiting::count;
  for (const Settings& settings : {unruly(1), often_restored(1), often_restored(2)})
    run_seeds(3, cramped(settings), program_of<Waiting::root>(count * (count - 1) / 2, count + 1));
}

// Each round updates every block in place, whatever copy the disk has of it.
struct Rounds {
  static constexpr Word count = 2 * pieces_in_a_budget;
  static constexpr Word rounds = 4;

  static Word bump(Block block, promise<Block> next) {
    Block own = writable(std::move(block));
    std::fill_n(own.mutable_data(), own.size(), word_of(own) + 1);
    next.set_value(std::move(own));
    return 0;
  }

  static future<Word> round(Word /*after*/, Word left, std::vector<future<Block>> blocks) {
    std::vector<future<Word>> ends;
    for (future<Block>& block : blocks) {
      if (left == 0) {
        ends.push_back(spawn<add_block>(0, std::move(block)));
        continue;
      }
      promise<Block> next;
      future<Block> old = std::exchange(block, next.get_future());
      ends.push_back(spawn<bump>(std::move(old), std::move(next)));
    }
    return left == 0 ? spawn<add_up>(ends) : spawn<round>(spawn<add_up>(ends), left - 1, std::move(blocks));
  }

  static future<Word> root(const Arguments& /*unused*/) {
    std::vector<future<Block>> blocks;
    while (blocks.size() < count) blocks.push_back(ready(filled(piece_bytes, 0)));
    return spawn<round>(0, rounds, std::move(blocks));
  }
};

TEST(Eviction, ABlockThatIsUpdatedInPlaceForgetsItsCopyOnTheDisk) {
  const Program program = program_of<Rounds::root>(Rounds::count * Rounds::rounds,
                                                   1 + (Rounds::rounds + 1) * (Rounds::count + 2));
  for (const Settings& settings : {unruly(1), often_restored(1)}) run_seeds(3, cramped(settings), program);
}

// Each reader has an input of a twelfth of the budget, and then takes half of the budget for a moment.
template <auto Read, Word Count>
future<Word> read_greedily(const Arguments& /*unused*/) {
  std::vector<future<Block>> blocks;
  while (blocks.size() < Count) blocks.push_back(ready(filled(budget_bytes / 12, 1)));
  std::vector<future<Word>> words;
  for (const future<Block>& block : blocks) words.push_back(spawn<Read>(block));
  return spawn<add_up>(words);
}

Word take_half(const Block& block) {
  spend(50ms);
  return word_of(filled(budget_bytes / 2, word_of(block)));
}
task<Word> await_and_take_half(future<Block> block) { co_return take_half(co_await block); }

template <auto Read, Word Count>
void expect_room_for_greedy_readers(std::uint32_t workers) {
  run_seeds(2, cramped({.domains = 1, .shape = {1, workers}}),
            program_of<read_greedily<Read, Count>>(Count, Count + 2));
}

TEST(Eviction, GreedyReadersFitOnTwoWorkers) {
  expect_room_for_greedy_readers<await_and_take_half, 24>(2);
  expect_room_for_greedy_readers<take_half, 8>(2);
}
TEST(Eviction, DISABLED_CoroutinesPinNoMoreThanLeavesThemRoom) {
  expect_room_for_greedy_readers<await_and_take_half, 24>(8);
}
TEST(Eviction, DISABLED_NorDoTheTasksOfAJobThatHasYetToEvict) {
  expect_room_for_greedy_readers<take_half, 8>(8);
}

}  // namespace hoard

}  // namespace
}  // namespace troth::sim
