// Sound jobs whose time must grow no faster than their work. All times are simulated.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

template <auto Root>
Program uncounted(Word result, Word about_tasks) {
  Program program = program_of<Root>(result, about_tasks);
  program.counts_tasks = false;
  program.client = [](const Files& /*emitted*/) { return Files{}; };
  return program;
}

Duration time_of(const Settings& settings, const Program& program, std::uint64_t seeds = 2) {
  return std::chrono::microseconds(run_seeds(seeds, settings, program)[Probe::simulated_us] / seeds);
}

namespace listeners {

constexpr hints droppable{.pinned = true, .droppable = true};

Word on_message(const buffer<char>& message) { return message.size(); }
Word after(Word before) { return before + 1; }

// All wait for a message that never comes, or each for the one before.
template <Word Count, bool IsChain>
Word root(const Arguments& /*unused*/) {
  const future<buffer<char>> never = receive("never");
  future<Word> last = spawn<on_message>(droppable, never);
  for (Word made = 1; made < Count; ++made)
    last = IsChain ? spawn<after>(droppable, std::move(last)) : spawn<on_message>(droppable, never);
  return 42;
}

template <Word Count, bool IsChain>
void expect_few_sweeps() {
  for (const std::uint32_t domains : {1, 3}) {
    const Settings settings{.domains = domains, .shape = {1, 2}, .monitored = false};
    const Probes probes = run_seeds(2, settings, uncounted<root<Count, IsChain>>(42, 4 * Count));
    EXPECT_LT(probes[Probe::simulated_us], 2 * 1'000'000U);
    EXPECT_LT(probes[Probe::steps], 2 * 1000U);
  }
}

}  // namespace listeners

TEST(Growth, AJobEndsThoughItsDropsWakeNoWorker) { listeners::expect_few_sweeps<20, true>(); }
TEST(Growth, AChainOfWaitingTasksIsDroppedInFewSweeps) { listeners::expect_few_sweeps<5000, true>(); }
TEST(Growth, AndSoAreTheReadersOfOnePromise) { listeners::expect_few_sweeps<5000, false>(); }

TEST(Growth, WaitingTasksAreDroppedUnderFaults) {
  for (const Program& program :
       {uncounted<listeners::root<30, true>>(42, 120), uncounted<listeners::root<30, false>>(42, 120)}) {
    run_seeds(6, often_restored(3), program);
    run_seeds(1, 10, [&](std::uint64_t seed) { return simulate(hostile_settings(seed, true), program); });
  }
}

// Groups begin only once the job is quiet, and so once its dead values have gone.
namespace dead {

constexpr Word links = 1000;

struct Link {
  std::vector<Word> words;
  future<Link> next;
};

future<Link> make_list(Word words) {
  future<Link> list;
  for (Word made = 0; made < links; ++made) list = ready(Link{std::vector<Word>(words, 1), list});
  return list;
}

task<Word> count_links(future<Link> list) {
  Word count = 0;
  for (; list.valid(); ++count) {
    const Link link = co_await std::move(list);
    list = link.next;
  }
  co_return count;
}

template <Word Words>
future<Word> list() {
  return spawn<count_links>(pinned_to(1), spawn<make_list>(pinned_to(0), Words));
}

Link extend(const Link& last, const future<Link>& same) { return {{last.words[0] + 1}, same}; }
Word length_of(const Link& last) { return last.words[0]; }

future<Word> chain() {
  future<Link> last = ready(Link{{0}, {}});
  for (Word made = 0; made < links; ++made) last = spawn<extend>(pinned_to(made), last, last);
  return spawn<length_of>(last);
}

Word same(Word word) { return word; }

template <auto Make>
task<Word> root(Arguments /*unused*/) {
  const Word length = co_await spawn<Make>();
  const future<Word> first = spawn<same>({.team = part(0, 2), .group = true}, length);
  const future<Word> second = spawn<same>({.team = part(1, 2), .group = true}, length);
  co_return co_await first + co_await second;
}

template <auto Make>
void expect_no_wait_for_each_link() {
  const Settings settings{.domains = 3, .monitored = false, .checkpoints = true, .groups = true};
  EXPECT_LT(time_of(settings, uncounted<root<Make>>(2 * links, 2 * links)), links * 2ms);
}

}  // namespace dead

TEST(Growth, ADeadListGoesAtOnce) {
  dead::expect_no_wait_for_each_link<dead::list<200>>();
  dead::expect_no_wait_for_each_link<dead::list<1000>>();
}
TEST(Growth, ADeadChainOnThreeMachinesTakesOneTripForEachLink) {
  dead::expect_no_wait_for_each_link<dead::chain>();
}

namespace table {

constexpr Word readers = 32;

Word search(const Block& table) {
  spend(100ms);
  return table[0];
}

template <std::size_t Bytes>
future<Word> root(const Arguments& /*unused*/) {
  const future<Block> table = spawn<filled>(Bytes, Word{1});
  std::vector<future<Word>> found;
  for (Word made = 0; made < readers; ++made) found.push_back(spawn<search>(table));
  return spawn<add_up>(found);
}

template <std::size_t Bytes>
void expect_readers_side_by_side() {
  Settings settings{
      .domains = 1, .shape = {1, 8}, .memory_bytes = 16 << 20, .monitored = false, .checkpoints = true};
  settings.checkpoint_interval = 10ms;
  settings.faults.ended_attempts = 1;
  settings.most_commits_before_end = 3;
  settings.fault_window = 50ms;
  const Probes probes = run_seeds(6, settings, program_of<root<Bytes>>(readers, readers + 3));
  EXPECT_GT(probes[Probe::read_back_bytes], 0U);
  EXPECT_LT(probes[Probe::simulated_us], 6 * 800'000U);
}

}  // namespace table

TEST(Growth, TheReadersOfARestoredTableRunSideBySide) {
  table::expect_readers_side_by_side<6 << 20>();
  table::expect_readers_side_by_side<10 << 20>();
}

// Their home has little room for them beside what its coroutine holds, and each reader is less urgent.
namespace recalls {

constexpr Word values = 200;
constexpr Word readers = 4;

Word read_all(const std::vector<Block>& blocks) {
  Word sum = 0;
  for (const Block& block : blocks) sum += word_of(block);
  return sum;
}

task<Word> root(Arguments /*unused*/) {
  std::vector<future<Block>> blocks;
  for (Word made = 0; made < values; ++made)
    co_await spawn<word_of>(pinned_to(0),
                            blocks.emplace_back(spawn<filled>(pinned_to(0), std::size_t{8192}, Word{1})));
  const Block held = filled(15'300 << 10, 0);
  std::vector<future<Word>> sums;
  for (Word machine = 1; machine <= readers; ++machine) {
    hints wishes = pinned_to(machine);
    wishes.priority = static_cast<std::int64_t>(machine);
    sums.push_back(spawn<read_all>(wishes, blocks));
  }
  co_return co_await spawn<add_up>(pinned_to(0), sums) + held[0];
}

}  // namespace recalls

TEST(Growth, AFullHomeDoesNotWaitForReadersThatWaitForIt) {
  const Settings settings{.domains = 5, .shape = {1, 1}, .memory_bytes = 16 << 20, .monitored = false};
  const Probes probes = run_seeds(
      4, settings, program_of<recalls::root>(recalls::values * recalls::readers, 2 * recalls::values + 6));
  EXPECT_GT(probes[Probe::recalls], recalls::values);
  EXPECT_LT(probes[Probe::simulated_us], 4 * 3'000'000U);
}

namespace rows {

constexpr Word count = 100'000;

std::vector<Block> make() {
  std::vector<Block> all;
  for (Word made = 0; made < count; ++made) all.push_back(filled(128, 1));
  return all;
}

future<Word> root(const Arguments& /*unused*/) {
  return spawn<recalls::read_all>(pinned_to(1), spawn<make>(pinned_to(2)));
}

}  // namespace rows

// Its home walks all the buffers for each fetch.
TEST(Growth, AValueOfManySmallBuffersIsFetchedInFewPieces) {
  Program program = program_of<rows::root>(rows::count, 3);
  program.watch = [pieces = 0](const Sighting& seen) mutable {
    if (seen.topic == Topic::pulled && seen.from == 2) expect(++pieces <= 8, "it came in many pieces");
    return 0ns;
  };
  run_seeds(1, {.domains = 20, .shape = {1, 1}, .monitored = false}, program);
}

// The head of such a value would outgrow the field for its size.
Word too_many_futures(const Arguments& /*unused*/) {
  try {
    detail::new_parcel({.handles = 170'000'000});
  } catch (const error& refusal) {
    return std::string_view(refusal.what()).find("over the limit of 100000000") != std::string_view::npos ? 1
                                                                                                          : 0;
  }
  return 0;
}

TEST(Growth, AValueOfTooManyFuturesIsRefused) {
  run_seeds(1, {.domains = 1}, program_of<too_many_futures>(1, 1));
}

}  // namespace
}  // namespace troth::sim
