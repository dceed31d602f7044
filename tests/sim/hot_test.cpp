// What one value costs any machine over its whole life, as its readers come and go.
#include <map>

#include "runtime/task/worker.hpp"
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

struct Pivot {
  Block block;
  future<Word> next;
};

// Of the one value that is watched.
struct Load {
  std::optional<runtime::Address> address;
  std::map<rma::Peer, int> copies_sent;
  std::map<rma::Peer, int> operations;
  std::map<rma::Peer, int> entries;  // by machine
} load;

Program watching(Program program, std::uint32_t domains_on_a_machine = 1) {
  program.counts_tasks = false;
  program.watch = [domains_on_a_machine](const Sighting& seen) {
    if (!seen.about || seen.about != load.address) return 0ns;
    ++load.operations[seen.is_copy() ? seen.from : seen.to];
    if (!seen.is_copy()) return 0ns;
    ++load.copies_sent[seen.from];
    if (seen.from / domains_on_a_machine != seen.to / domains_on_a_machine)
      ++load.entries[seen.to / domains_on_a_machine];
    return 0ns;
  };
  return program;
}

int most(const std::map<rma::Peer, int>& counts) {
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->second;
}

void check(const Settings& settings, const Program& program, const std::function<void()>& judge) {
  run_seeds(1, 1, [&](std::uint64_t /*seed*/) {
    const Probes probes = simulate(settings, program);
    judge();
    return probes;
  });
}

Word one() { return 1; }
Pivot make_pivot(std::size_t bytes) { return {filled(bytes, 1), spawn<one>(pinned_to(2))}; }

Word same(Word word, int us) {
  spend(us * 1us);
  return word;
}

// The inner future outlives the outer one here, and goes on to another machine.
future<Word> read_pivot(const Pivot& pivot, Word machine, int us) {
  expect(word_of(pivot.block) == 1, "G1: a block is wrong");
  return spawn<same>(pinned_to(machine + 1), pivot.next, us);
}

// Between rounds no machine has a handle but the root's, and each computes for `Gap`.
template <std::size_t Bytes, Word Rounds, int GapUs>
task<Word> read_in_rounds(Arguments /*unused*/) {
  future<Pivot> pivot = spawn<make_pivot>(pinned_to(1), Bytes);
  load.address = detail::Access::cell(pivot)->address;
  Word total = 0;
  for (Word round = 0; round < Rounds; ++round) {
    std::vector<future<Word>> words;
    for (Word machine = 0; machine < 24; ++machine)
      words.push_back(spawn<read_pivot>(pinned_to(machine), pivot, machine, GapUs));
    if (round + 1 == Rounds) pivot = {};
    total += co_await spawn<add_up>(words);
  }
  co_return total;
}

void expect_the_manuals_bounds() {
  expect(most(load.copies_sent) <= 16, fmt::format("a domain sent {} copies", most(load.copies_sent)));
  expect(most(load.operations) <= 128, fmt::format("a domain served {} operations", most(load.operations)));
}

TEST(HotValue, ThatHoldsAFutureIsSentOnceHoweverOftenItsReadersReturn) {
  check({.domains = 24, .shape = {1, 2}},
        watching(program_of<read_in_rounds<64 << 10, 20, 400'000>>(20 * 24, 2000)),
        expect_the_manuals_bounds);
  // A tiny one's first readers do not know that it is hot, and keep nothing.
  check({.domains = 24, .shape = {1, 2}}, watching(program_of<read_in_rounds<8, 40, 30'000>>(40 * 24, 4000)),
        expect_the_manuals_bounds);
}

Word megabytes_after(int ms) {
  spend(ms * 1ms);
  return runtime::Worker::current()->domain().heap.used_bytes() >> 20;
}

struct Tree {
  Block top;
  future<Block> below;
};
Tree make_tree() { return {filled(8 << 10, 1), spawn<filled>(pinned_to(1), std::size_t{8} << 20, Word{1})}; }
Word read_top(const Tree& tree) { return word_of(tree.top); }

// Every machine keeps a worker busy, since an idle one lingers less.
task<Word> read_briefly(Arguments /*unused*/) {
  std::vector<future<Word>> busy;
  for (Word machine = 0; machine < 24; ++machine)
    busy.push_back(spawn<same>(pinned_to(machine), Word{0}, 3'000'000));
  future<Tree> tree = spawn<make_tree>(pinned_to(1));
  for (int round = 0; round < 4; ++round) {
    std::vector<future<Word>> words;
    for (Word machine = 0; machine < 24; ++machine)
      words.push_back(spawn<read_top>(pinned_to(machine), tree));
    co_await spawn<same>(pinned_to(1), spawn<add_up>(words), 30'000);
  }
  expect(co_await spawn<megabytes_after>(pinned_to(1), 0) >= 8, "the test holds nothing");
  tree = {};
  expect(co_await spawn<megabytes_after>(pinned_to(1), 2500) < 8, "what a dead value held was not freed");
  co_return co_await spawn<add_up>(busy);
}

TEST(HotValue, WhoseReadersWereNeverLongAwayIsSoonFreed) {
  run_seeds(1, {.domains = 24, .shape = {1, 3}, .monitored = false},
            watching(program_of<read_briefly>(0, 200)));
}

TEST(HotValue, ThatHoldsAFutureKeepsItsWeightsUnderFaults) {
  run_seeds(1, 12, [](std::uint64_t seed) {
    Settings settings = hostile_settings(seed, seed % 2 == 0);
    settings.domains = seed % 3 == 0 ? 4 : 24;
    settings.shape = {1, 2};
    settings.checkpoint_interval = 20ms;
    return simulate(settings, watching(program_of<read_in_rounds<8 << 10, 4, 15'000>>(4 * 24, 400)));
  });
}

template <Word Machines>
future<Word> read_everywhere(const Arguments& /*unused*/) {
  const future<Block> block = spawn<filled>(pinned_to(13), std::size_t{4096}, Word{1});
  load.address = detail::Access::cell(block)->address;
  std::vector<future<Word>> words;
  for (Word machine = 0; machine < Machines; ++machine)
    words.push_back(spawn<word_of>(pinned_to(machine), block));
  return spawn<add_up>(words);
}

// The home also serves its first eight readers, wherever they are.
TEST(HotValue, EntersAMachineOnceByTheTreeThoughItsNodesShareNoMemory) {
  check({.domains = 120, .domains_on_a_machine = 10},
        watching(program_of<read_everywhere<120>>(120, 200), 10), [] {
          int entries = 0;
          for (const auto& [machine, count] : load.entries) entries += count;
          expect(entries <= 11 + 8, "a value entered a machine several times");
          expect_the_manuals_bounds();
        });
}

// Between its looks at the hot value, each machine reads another that is larger than its cache.
task<Word> read_between_floods(Arguments /*unused*/) {
  // Its home's children come too late for the direct places.
  const future<Block> hot = spawn<filled>(pinned_to(15), std::size_t{4096}, Word{1});
  load.address = detail::Access::cell(hot)->address;
  Word total = 0;
  for (Word round = 0; round < 3; ++round) {
    std::vector<future<Word>> words;
    for (Word machine = 0; machine < 20; ++machine) {
      const future<Block> flood = spawn<filled>(pinned_to(machine + 1), std::size_t{17} << 20, Word{0});
      const future<Word> word = round % 2 == 0 ? spawn<word_of>(pinned_to(machine), hot)
                                               : spawn<word_of>(pinned_to(machine), flood);
      words.push_back(spawn<same>(pinned_to(machine), word, 5'000'000));  // longer than a proxy lingers
    }
    total += co_await spawn<add_up>(words);
  }
  co_return total;
}

TEST(HotValue, OutlastsWhatPassesThroughItsReadersCaches) {
  check({.domains = 20}, watching(program_of<read_between_floods>(2 * 20, 400)), expect_the_manuals_bounds);
}

Word make_late(Word /*gate*/) { return 1; }

// So many that some meet in a relay's table of windows.
template <std::size_t Values>
future<Word> await_many(const Arguments& /*unused*/) {
  const future<Word> gate = spawn<same>(pinned_to(1), Word{0}, 2'000'000);
  std::vector<future<Word>> values(Values);
  for (future<Word>& value : values) value = spawn<make_late>(pinned_to(1), gate);
  std::vector<future<Word>> words;
  for (Word machine = 0; machine < 24; ++machine) words.push_back(spawn<add_up>(pinned_to(machine), values));
  return spawn<add_up>(words);
}

// The monitor counts the copies.
TEST(HotValue, CostsItsHomeNoMoreWhenARelaysWindowIsTaken) {
  EXPECT_GT(
      run_seeds(1, {.domains = 24}, program_of<await_many<1500>>(24 * 1500, 1527))[Probe::relayed_values],
      0U);
}

TEST(HotValue, DISABLED_NorWhenItsWindowIsTakenAtEveryChildOfItsHome) {
  run_seeds(1, {.domains = 24}, program_of<await_many<6000>>(24 * 6000, 6027));
}

constexpr Word broadcasts = 40;
constexpr std::size_t broadcast_bytes = 1 << 20;

task<Word> broadcast_in_turn(Arguments /*unused*/) {
  Word total = 0;
  for (Word turn = 0; turn < broadcasts; ++turn) {
    std::vector<future<Word>> words;
    future<Block> block = spawn<filled>(pinned_to(1), broadcast_bytes, Word{1});
    for (Word machine = 0; machine < 24; ++machine)
      words.push_back(spawn<word_of>(pinned_to(machine), block));
    block = {};
    total += co_await spawn<same>(spawn<add_up>(words), 400'000);
  }
  co_return total;
}

TEST(HotValue, LeavesTheTreeWhenItIsFreed) {
  Program program = program_of<broadcast_in_turn>(broadcasts * 24, broadcasts * 27 + 1);
  static std::map<rma::Peer, int> told;
  program.watch = [](const Sighting& seen) {
    if (seen.topic == Topic::freed) ++told[seen.to];
    return 0ns;
  };
  check({.domains = 24}, program, [] {
    int notices = 0;
    for (const auto& [domain, count] : told) notices += count;
    // All but the direct readers, and but for the last few values.
    expect(notices >= 12 * (int{broadcasts} - 4), fmt::format("only {} copies were dropped", notices));
  });
}

constexpr Word table_count = 48;
constexpr std::size_t table_bytes = 1 << 20;
constexpr Word passes = 8;

Word use_table(const Pivot& table) { return word_of(table.block); }

// The tables are three times the cache's first size, and more than an eighth of the budget.
task<Word> consult_tables(Arguments /*unused*/) {
  std::vector<future<Pivot>> tables(table_count);
  for (future<Pivot>& table : tables) table = spawn<make_pivot>(pinned_to(0), table_bytes);
  Word total = 0;
  for (Word turn = 0; turn < passes * table_count; ++turn) {
    const future<Word> word = spawn<use_table>(pinned_to(1), tables[turn % table_count]);
    total += co_await spawn<same>(pinned_to(0), word, 20'000);
  }
  co_return total;
}

TEST(Copies, CrossAtMostTwiceWhileHalfOfTheBudgetIsFree) {
  const Probes probes =
      run_seeds(1, {.domains = 2, .memory_bytes = std::size_t{160} << 20, .monitored = false},
                watching(program_of<consult_tables>(passes * table_count, 1000)));
  EXPECT_LT(probes[Probe::network_bytes], 2 * table_count * table_bytes);
}

}  // namespace
}  // namespace troth::sim
