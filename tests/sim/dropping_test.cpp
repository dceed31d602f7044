// Droppable work is skipped once nobody can read it, and never before.
#include "scenario.hpp"

namespace troth::sim {
namespace {

namespace dropping {

using Word = std::uint64_t;
constexpr hints droppable{.droppable = true};

Word next_word(Word word) {
  spend(300us);
  return word + 1;
}
Word long_step(Word word) {
  spend(200ms);
  return word + 1;
}
bool is_three(Word word) { return word == 3; }
Word index_of(std::optional<found<Word>> first) { return first ? first->index : 999; }

template <auto Trial, Word Count>
future<Word> trials(const Arguments& /*unused*/) {
  std::vector<future<Word>> all;
  for (Word word = 0; word < Count; ++word) all.push_back(spawn<Trial>(droppable, word));
  return spawn<index_of>(first_of<is_three>(std::move(all)));
}

template <auto Root>
Program giving(Word result) {
  Program program = program_of<Root>(result, 200);
  program.counts_tasks = false;
  return program;
}

void run_under_faults(std::uint64_t seeds, const Program& program) {
  run_seeds(seeds, often_restored(3), program);
  run_seeds(1, seeds, [&](std::uint64_t seed) { return simulate(hostile_settings(seed, true), program); });
}

TEST(Dropping, FewTrialsRunAfterTheFirstThatIsGood) {
  for (const std::uint32_t domains : {1, 4}) {
    const Probes probes =
        run_seeds(4, {.domains = domains, .shape = {1, 1}}, giving<trials<long_step, 64>>(2));
    EXPECT_LE(probes[Probe::work_us], 4 * domains * 5 * 201'000) << domains;
  }
}

constexpr std::size_t small_budget_bytes = 1 << 20;

// The sweeper takes a few bytes at each look at the waiting task, and gives them back.
future<Word> overreach(const Arguments& /*unused*/) {
  promise<Word> word;
  const future<Word> waits = spawn<next_word>(droppable, word.get_future());
  const future<Word> is_ready = spawn<next_word>(Word{0});
  const Block first = filled(small_budget_bytes / 8 * 5, 1);
  word.set_value(word_of(filled(small_budget_bytes / 8 * 5, 1)) + word_of(first));
  return spawn<add_up>(std::vector{waits, is_ready});
}

TEST(Dropping, TheSweeperDoesNotKeepATaskWaitingForRoomThatNeverComes) {
  Program program = giving<overreach>(4);
  program.ample_bytes = 2 * small_budget_bytes;
  const Settings settings{
      .domains = 1, .shape = {1, 1}, .memory_bytes = small_budget_bytes, .preemption = {2, 400us}};
  EXPECT_EQ(run_seeds(8, settings, program)[Probe::out_of_memory], 8U);
}

Word first_steps_done = 0;

void step_of(Word trial) {
  spend(5ms);
  expect(trial == 0 || first_steps_done == 8, "priority 0 came after priority 1");
  if (trial == 0) ++first_steps_done;
}
void steps_of(Word trial) {
  for (int count = 0; count < 8; ++count) spawn<step_of>({.pinned = true}, trial);
}

task<Word> numbered_from_zero(Arguments /*unused*/) {
  spawn<steps_of>({.priority = 0, .place = on_machine(1), .pinned = true}, Word{0});
  co_await spawn<next_word>(pinned_to(0), Word{0});
  spawn<steps_of>({.priority = 1, .place = on_machine(1), .pinned = true}, Word{1});
  co_return 0;
}

TEST(Dropping, TrialZeroKeepsItsPriorityOnAnotherMachine) {
  run_seeds(1, {.domains = 2, .shape = {1, 1}}, giving<numbered_from_zero>(0));
}

Word later_ones_sooner(Word word) {
  spend((8 - word) * 1ms);
  if (word == 6) throw std::runtime_error("it comes after the first that is good");
  return word >= 4 ? 3 : 0;
}

TEST(Dropping, FirstOfGoesByIndex) {
  run_under_faults(8, giving<trials<later_ones_sooner, 8>>(4));
  run_seeds(2, unruly(2), giving<trials<later_ones_sooner, 3>>(999));
  run_seeds(1, unruly(2), giving<trials<later_ones_sooner, 0>>(999));
}

// All that follow never end unless they are dropped.
future<Word> wander(Word word, Word step) {
  spend(2ms);
  if (word < 3 && step == 4) return spawn<next_word>(word);
  return spawn<wander>({.place = on_machine(step)}, word, step + 1);
}
future<Word> tail_calls(Word word) { return wander(word, 0); }

void pass_on(promise<Word> to, Word word) { to.set_value(word); }

task<Word> retries(Word word) {
  for (;;) {
    try {
      promise<Word> relayed;
      const future<Word> result = relayed.get_future();
      spawn<pass_on>(pinned_to(word), std::move(relayed), wander(word, 0));
      co_return co_await result;
    } catch (const error&) {
      violation("a task saw that another was dropped");
    }
  }
}

Word unchanged(Word word) { return word; }
future<Word> nested(Word word) { return spawn<unchanged>(spawn<retries>(droppable, word)); }

future<Word> starts_a_trial(Word word) { return spawn<tail_calls>(droppable, word); }
future<Word> started_by_tasks(const Arguments& /*unused*/) {
  std::vector<future<Word>> all;
  for (Word word = 0; word < 5; ++word) all.push_back(spawn<starts_a_trial>({.pinned = true}, word));
  return spawn<index_of>(first_of<is_three>(std::move(all)));
}

TEST(Dropping, ATaskThatReturnsATrialsFutureDoesNotKeepIt) {
  run_under_faults(10, giving<started_by_tasks>(2));
}

future<Word> never_end(Word step) {
  spend(2ms);
  expect(step < 5000, "a trial that nobody needs runs on");
  return spawn<never_end>(step + 1);
}
future<Word> start_endless(Word /*after*/) {
  spend(20ms);
  return spawn<never_end>(droppable, Word{0});
}

template <bool IsPinned>
Word leave_starters(const Arguments& /*unused*/) {
  for (Word word = 0; word < 8; ++word)
    spawn<start_endless>({.place = on_machine(0), .pinned = IsPinned}, word);
  return 0;
}

future<Word> returns_it(future<Word> trial) { return trial; }

// A future is returned, and turns out to be a trial's only later.
template <bool HasHadATrial>
Word return_it_early(const Arguments& /*unused*/) {
  if (HasHadATrial) spawn<next_word>(droppable, Word{0});
  spawn<returns_it>(spawn<start_endless>(spawn<long_step>(Word{0})));
  return 0;
}

TEST(Dropping, AReturnedFutureThatNobodyReadsKeepsNoTrial) {
  run_seeds(2, unruly(2), giving<leave_starters<true>>(0));
  run_seeds(2, unruly(1), giving<return_it_early<true>>(0));
}
TEST(Dropping, DISABLED_NorDoesOneThatAStolenTaskReturned) {
  run_seeds(2, unruly(2), giving<leave_starters<false>>(0));
}
TEST(Dropping, DISABLED_NorDoesOneThatWasReturnedBeforeTheFirstTrial) {
  run_seeds(2, unruly(1), giving<return_it_early<false>>(0));
}

future<Word> hop(Word step) {
  spend(20us);
  expect(step < 20'000, "the steps outran their drop");
  return spawn<hop>({.place = on_machine(step), .pinned = true, .droppable = true}, step + 1);
}
future<Word> hops_unless_first(Word word) { return word == 0 ? spawn<long_step>(Word{2}) : hop(0); }
future<Word> search_in_a_trial(const Arguments& none) {
  return spawn<trials<hops_unless_first, 2>>(droppable, none);
}

TEST(Dropping, StepsThatChangeMachinesDoNotOutrunTheDrop) {
  const Settings settings{.domains = 3, .shape = {1, 2}, .network = {.latency = 20us}};
  for (Program program : {giving<trials<hops_unless_first, 2>>(0), giving<search_in_a_trial>(0)}) {
    program.tasks = 5000;  // the steps of 200 ms
    run_seeds(2, settings, program);
  }
}

template <Word Depth>
future<Word> search_deep_down(const Arguments& none) {
  if constexpr (Depth == 0) {
    return trials<hops_unless_first, 2>(none);
  } else {
    return spawn<search_deep_down<Depth - 1>>(droppable, none);
  }
}

TEST(Dropping, NorDoTheyInsideManyOtherTrials) {
  const Settings settings{.domains = 3, .shape = {1, 2}, .network = {.latency = 20us}};
  for (Program program : {giving<search_deep_down<4>>(0), giving<search_deep_down<30>>(0)}) {
    program.tasks = 5000;
    run_seeds(2, settings, program);
  }
}

future<Word> descend(Word levels) {
  return levels == 0 ? trials<hops_unless_first, 2>({}) : spawn<descend>(droppable, levels - 1);
}
future<Word> search_after_steps(const Arguments& /*unused*/) { return descend(10'000); }

struct Link {
  std::vector<future<Link>> rest;
};
Link next_link(Word index) {
  spend(100us);
  expect(index < 5000, "the list outran its drop");
  const hints elsewhere{.place = on_machine(index), .pinned = true, .droppable = true};
  return {{spawn<next_link>(elsewhere, index + 1)}};
}
future<Word> do_other_work(Word steps) {
  spend(10ms);
  return steps == 0 ? ready(steps) : spawn<do_other_work>(steps - 1);
}
future<Word> read_links(const Link& first, Word count) {
  spend(1ms);
  return count == 0 ? spawn<do_other_work>(Word{200}) : spawn<read_links>(first.rest[0], count - 1);
}
future<Word> read_a_few_links(const Arguments& /*unused*/) {
  return spawn<read_links>(spawn<next_link>(droppable, Word{0}), Word{50});
}

void run_on_three(Program program) {
  program.tasks = 50'000;
  run_seeds(4, {.domains = 3, .shape = {1, 2}, .network = {.latency = 20us}}, program);
}

TEST(Dropping, DISABLED_NorAfterVeryManyDroppableOnes) { run_on_three(giving<search_after_steps>(0)); }
TEST(Dropping, DISABLED_NorDoesALazyListThatChangesMachines) { run_on_three(giving<read_a_few_links>(0)); }

TEST(Dropping, WhatATaskSpawnsGoesWithIt) { run_under_faults(20, giving<trials<tail_calls, 5>>(2)); }
TEST(Dropping, ACoroutineIsDestroyedAndSeesNoError) { run_under_faults(20, giving<trials<retries, 5>>(2)); }
TEST(Dropping, AnInnerScopeGoesWithTheOuter) { run_under_faults(20, giving<trials<nested, 5>>(2)); }

future<Word> converge(Word word, Word step) {
  spend(50us);
  if (word < 3 && step == 100) return ready(word + 1);
  return spawn<converge>(droppable, word, step + 1);
}
future<Word> nested_steps(Word word) { return converge(word, 0); }

TEST(Dropping, StepsThatAreDroppableThemselvesDoNotOutrunTheDrop) {
  Program program = giving<trials<nested_steps, 5>>(2);
  program.tasks = 2000;
  run_seeds(4, {.domains = 1, .shape = {1, 4}}, program);
  run_under_faults(4, program);
}

future<Word> converge_by_pairs(Word word, Word step) {
  if (word == 0 && step == 200) return ready<Word>(3);
  const std::vector halves{spawn<next_word>(step / 2), spawn<next_word>(step / 2)};
  return spawn<converge_by_pairs>(word, spawn<add_up>(halves));
}
future<Word> paired_steps(Word word) { return converge_by_pairs(word, 0); }

task<Word> check_the_first_trial(Arguments /*unused*/) {
  std::vector<future<Word>> all;
  for (Word word = 0; word < 64; ++word) all.push_back(spawn<tail_calls>(droppable, word + 2));
  co_return co_await spawn<next_word>(all.front());
}

TEST(Dropping, EndlessTrialsStarveNeitherTheFirstNorItsReader) {
  for (const Program& program : {giving<trials<paired_steps, 64>>(0), giving<check_the_first_trial>(4)})
    EXPECT_LT(run_seeds(1, {.domains = 2, .shape = {1, 1}}, program)[Probe::tasks], 4000U);
}

task<Word> awaits_it(future<Word> endless) { co_return co_await endless; }
future<Word> has_a_child_read_it(future<Word> endless) { return spawn<unchanged>(std::move(endless)); }

template <auto Reader>
task<Word> drop_a_waiting_reader(Arguments /*unused*/) {
  const future<Word> reader = spawn<Reader>(droppable, spawn<tail_calls>(droppable, Word{9}));
  co_return co_await wander(0, 0);
}

TEST(Dropping, ADroppedTaskLetsGoOfWhatItWaitsFor) {
  for (const Program& program :
       {giving<drop_a_waiting_reader<awaits_it>>(1), giving<drop_a_waiting_reader<has_a_child_read_it>>(1),
        giving<drop_a_waiting_reader<returns_it>>(1)}) {
    run_seeds(8, unruly(1), program);
    run_seeds(8, often_restored(1), program);
  }
}

task<Word> read_only_the_first(future<Word> first, future<Word> /*second*/) { co_return co_await first; }

future<Word> hold_unread_elsewhere(const Arguments& /*unused*/) {
  return spawn<read_only_the_first>(pinned_to(1), wander(0, 0), spawn<tail_calls>(droppable, Word{9}));
}

TEST(Dropping, AFutureThatACoroutineElsewhereNeverAwaitsIsNotRead) {
  run_seeds(8, unruly(2), giving<hold_unread_elsewhere>(1));
  run_under_faults(8, giving<hold_unread_elsewhere>(1));
}

future<Word> offers_a_stage(Word word) { return spawn<tail_calls>({.may_group = stage::first}, word); }

TEST(Dropping, AStageThatALibraryOffersGoesWithItsCaller) {
  Settings settings = unruly(3);
  settings.groups = true;
  run_seeds(4, settings, giving<trials<offers_a_stage, 5>>(2));
}

Word unread_chain(const Arguments& /*unused*/) {
  future<Word> link = ready<Word>(0);
  for (int count = 0; count < 40; ++count) link = spawn<long_step>(droppable, link);
  return 7;
}

TEST(Dropping, AChainGoesFromItsEnd) {
  EXPECT_LE(run_seeds(4, unruly(1), giving<unread_chain>(7))[Probe::work_us], 4 * 201'000);
}

// It holds the future unread for a while, on one machine after another.
future<Word> carry(const future<Word>& held, Word hops) {
  spend(500us);
  return hops == 0 ? spawn<unchanged>(held) : spawn<carry>(pinned_to(hops), held, hops - 1);
}
std::vector<future<Word>> start_more() { return {wander(2, 0)}; }
future<Word> first_in(const std::vector<future<Word>>& futures) { return futures.front(); }

future<Word> needed_work(const Arguments& /*unused*/) {
  promise<Word> outside;
  const future<Word> set_by_a_droppable = outside.get_future();
  spawn<pass_on>(droppable, std::move(outside), wander(0, 0));
  return spawn<add_up>(std::vector{set_by_a_droppable, carry(spawn<tail_calls>(droppable, Word{1}), 12),
                                   spawn<first_in>(spawn<start_more>(droppable))});
}

TEST(Dropping, WhatCanStillBeReadRuns) { run_under_faults(30, giving<needed_work>(6)); }

// A checkpoint finds it under way, with a child that waits for its promise.
Word promise_and_linger(Word word) {
  promise<Word> later;
  spawn<unchanged>(later.get_future());
  spend(3s);
  later.set_value(word);
  return word;
}

Word let_go(const std::vector<future<Word>>& /*held*/, Word word) { return word; }

future<Word> drop_what_has_begun(const Arguments& /*unused*/) {
  const hints trial{.place = on_machine(0), .pinned = true, .droppable = true};
  return spawn<let_go>(pinned_to(0),
                       std::vector{spawn<promise_and_linger>(trial, spawn<next_word>(pinned_to(2), Word{0}))},
                       spawn<long_step>(pinned_to(1), Word{6}));
}

// After the restore it waits for its input again, so the sweeper sees it.
TEST(Dropping, ATaskThatHadBegunBeforeARestoreKeepsItsPromises) {
  Settings settings = unruly(3);
  settings.checkpoints = true;
  settings.checkpoint_interval = 400ms;
  settings.loss = {.at = 2500ms, .replaced = true};
  EXPECT_EQ(
      run_seeds(2, settings, delaying(giving<drop_what_has_begun>(7), Topic::value, 50ms))[Probe::restores],
      2U);
}

future<Word> ask_in_passing(const memo& table, Word word) {
  return spawn<add_up>(std::vector{table.spawn<tail_calls>(Word{2}), wander(word, 0)});
}

task<Word> shared_with_the_dropped(Arguments /*unused*/) {
  const memo table;
  future<Word> unwanted = spawn<ask_in_passing>(droppable, table, Word{9});
  co_await spawn<next_word>(Word{0});
  unwanted = {};
  co_await wander(0, 2);
  co_return co_await table.spawn<tail_calls>(Word{2});
}

TEST(Dropping, ATablesTaskOutlivesWhoeverAskedFirst) {
  run_under_faults(20, giving<shared_with_the_dropped>(3));
}

}  // namespace dropping

}  // namespace
}  // namespace troth::sim
