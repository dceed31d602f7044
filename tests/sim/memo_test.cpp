// Tables give one task to all who ask, through faults, and leave nothing behind.
#include <numeric>

#include "scenario.hpp"

namespace troth::sim {
namespace {

namespace tables {

using Word = std::uint64_t;

Word mix(Word left, Word right) { return left * 3 + right; }

// The paths through a grid, of which there are 10^13. `ballast` makes the keys large.
future<Word> paths(const memo& table, Word row, Word column, const Block& ballast) {
  spend(20us);
  if (row == 0 || column == 0) return ready(row + column);
  const future<Word> above = table.spawn<paths>(table, row - 1, column, ballast);
  return spawn<mix>(above, table.spawn<paths>(table, row, column - 1, ballast));
}

task<Word> paths_in_turn(memo table, Word row, Word column, Block ballast) {
  spend(20us);
  if (row == 0 || column == 0) co_return row + column;
  const Word above = co_await table.spawn<paths_in_turn>(table, row - 1, column, ballast);
  co_return mix(above, co_await table.spawn<paths_in_turn>(table, row, column - 1, ballast));
}

Word paths_of(Word side) {
  std::vector<Word> row(side + 1);
  std::iota(row.begin(), row.end(), 0);
  for (Word done = 1; done <= side; ++done) {
    row[0] = done;
    for (Word column = 1; column <= side; ++column) row[column] = mix(row[column], row[column - 1]);
  }
  return row.back();
}

template <auto Paths, Word Side, std::size_t Bytes = 8>
future<Word> grid(const Arguments& /*unused*/) {
  const memo table;
  return table.spawn<Paths>(table, Side, Side, filled(Bytes, 1));
}

constexpr Word states(Word side) { return side * side + 2 * side; }

Program about(Program program) {
  program.counts_tasks = false;
  program.ample_bytes = 4 << 20;  // keys stay in memory
  return program;
}

TEST(Memo, EachStateHasOneTask) {
  for (const std::uint32_t domains : {1, 4})
    run_seeds(4, unruly(domains), program_of<grid<paths, 24>>(paths_of(24), 1 + states(24) + 24 * 24));
}

// A cut may cost a second task, but a restore that forgot the table would cost many.
template <auto Paths, Word Side, std::size_t Bytes>
void expect_kept(Settings settings, Word tasks) {
  const Probes probes =
      run_seeds(12, settings, about(program_of<grid<Paths, Side, Bytes>>(paths_of(Side), tasks)));
  EXPECT_GT(probes[Probe::restores], 12);
  EXPECT_LT(probes[Probe::tasks], 12 * tasks * 11 / 10);
}

TEST(Memo, EntriesOutliveRestores) {
  expect_kept<paths, 10, 8>(often_restored(3), states(10) + 100);
  expect_kept<paths_in_turn, 10, 8>(often_restored(3), states(10));
  expect_kept<paths_in_turn, 10, 8192>(often_restored(1), states(10));
}

TEST(Memo, AnswersAreRightUnderEveryFault) {
  run_seeds(1, 120, [](std::uint64_t seed) {
    const std::array programs{program_of<grid<paths, 7>>(paths_of(7), 120),
                              program_of<grid<paths, 6, 8192>>(paths_of(6), 90),
                              program_of<grid<paths_in_turn, 6>>(paths_of(6), 50)};
    return simulate(hostile_settings(seed, true), about(programs.at(seed % programs.size())));
  });
}

Word slow_twice(Word word) {
  spend(2ms);
  return 2 * word;
}
Word thrice(Word word) { return 3 * word; }

future<Word> ask_often(const memo& table) {
  std::vector<future<Word>> answers(200);
  for (future<Word>& answer : answers) answer = spawn<thrice>(table.spawn<slow_twice>(Word{1}));
  return spawn<add_up>(answers);
}

future<Word> busy_key(const Arguments& /*unused*/) {
  const memo table;
  std::vector<future<Word>> sums;
  for (Word machine = 0; machine < 8; ++machine) sums.push_back(spawn<ask_often>(pinned_to(machine), table));
  return spawn<add_up>(pinned_to(0), sums);
}

TEST(Memo, ABusyKeysHomeHearsOnceFromEachMachine) {
  run_seeds(1, 6, [](std::uint64_t seed) {
    Program program = program_of<busy_key>(9600, 1619);
    program.watch = [tasks = 0](const Sighting& seen) mutable {
      expect(seen.topic != Topic::task || ++tasks <= 2 * 7, "a machine asked twice");
      return 0ns;
    };
    Settings settings = unruly(8);
    settings.seed = seed;
    return simulate(settings, program);
  });
}

future<Word> ask_each(const memo& table, Word key, Word sum) {
  if (key == 150) return ready(sum);
  return spawn<ask_each>(table, key + 1, spawn<add_up>(std::vector{ready(sum), table.spawn<thrice>(key)}));
}
future<Word> racing_asks(const Arguments& /*unused*/) {
  const memo table;
  std::vector<future<Word>> sums(4);
  for (future<Word>& sum : sums) sum = spawn<ask_each>(table, Word{0}, Word{0});
  return spawn<add_up>(sums);
}

TEST(Memo, RacingAsksShareOneTaskThroughCutsAndRestores) {
  Settings settings = often_restored(1);
  settings.shape = {1, 4};
  run_seeds(40, settings, program_of<racing_asks>(4 * 3 * 149 * 75, 1 + 4 * 301 + 150 + 1));
}

future<Word> near_keys(const Arguments& /*unused*/) {
  const memo table;
  const memo other;
  const future<Word> ten = ready<Word>(10);
  const future<Word> hundred = ready<Word>(100);
  return spawn<add_up>(std::vector{table.spawn<slow_twice>(Word{1}), table.spawn<thrice>(Word{1}),
                                   other.spawn<thrice>(Word{1}), table.spawn<thrice>(ten),
                                   table.spawn<thrice>(hundred), table.spawn<thrice>(ten)});
}

TEST(Memo, AKeyHasItsTableItsFunctionAndItsFutures) {
  run_seeds(10, unruly(3), program_of<near_keys>(368, 7));
}

Block megabyte(Word word) { return filled(1 << 20, word); }

task<Word> table_after_table(Arguments /*unused*/) {
  Word sum = 0;
  for (Word round = 0; round < 100; ++round) {
    const memo table;
    sum += word_of(co_await table.spawn<megabyte>(round));
    co_await spawn<slow_twice>(round);
  }
  co_return sum;
}

TEST(Memo, EntriesGoWithTheirTable) {
  const Probes probes = run_seeds(2, unruly(1), program_of<table_after_table>(4950, 201));
  EXPECT_LT(probes[Probe::peak_heap_bytes], 30 << 20);
}

task<Word> ask_once(memo table, Word round) { co_return word_of(co_await table.spawn<megabyte>(round)); }

task<Word> send_table_after_table(Arguments /*unused*/) {
  Word sum = 0;
  for (Word round = 0; round < 100; ++round) {
    sum += co_await spawn<ask_once>(pinned_to(1), memo(), round);
    spend(10ms);
  }
  co_return sum;
}

TEST(Memo, ATableThatWentToACoroutineElsewhereGoesToo) {
  const Probes probes = run_seeds(2, unruly(2), program_of<send_table_after_table>(4950, 201));
  EXPECT_LT(probes[Probe::peak_heap_bytes], 30 << 20);
}

memo itself(const memo& table) { return table; }

task<Word> table_in_itself(Arguments /*unused*/) {
  const memo table;
  const memo same = co_await table.spawn<itself>(table);
  co_return co_await same.spawn<thrice>(Word{2});
}

TEST(Memo, ATableThatHoldsItselfGoesAtTheEnd) { run_seeds(10, unruly(3), program_of<table_in_itself>(6, 3)); }

memo new_memo() { return {}; }
future<Word> small_grid(const memo& table) { return paths(table, 6, 6, filled(8, 1)); }

future<Word> tables_of_groups(const Arguments& /*unused*/) {
  std::vector<future<Word>> grids(2);
  for (future<Word>& each : grids) each = spawn<small_grid>(spawn<new_memo>({.group = true}));
  return spawn<add_up>(grids);
}

TEST(Memo, ATableThatAGroupReturnsStillRemembers) {
  const Word tasks = 2 + 2 * (1 + states(6) + 6 * 6);
  const Probes probes = run_seeds(1, {.domains = 2, .checkpoints = true, .groups = true},
                                  about(program_of<tables_of_groups>(2 * paths_of(6), tasks)));
  EXPECT_LT(probes[Probe::tasks], 2 * tasks);
}

future<Word> circular(const memo& table, Word word) {
  return spawn<thrice>(table.spawn<circular>(table, (word + 1) % 3));
}
future<Word> circle(const Arguments& /*unused*/) { return circular(memo(), 0); }

TEST(Memo, ACircleIsADeadlock) {
  Program program = program_of<circle>(0, 8);
  program.error = "deadlock";
  EXPECT_EQ(run_seeds(6, unruly(3), program)[Probe::expected_errors], 6);
}

}  // namespace tables

}  // namespace
}  // namespace troth::sim
