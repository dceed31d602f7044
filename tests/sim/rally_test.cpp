// Many pairs of coroutines that wake each other, within a machine and across a slow network.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;
using Words = std::vector<future<Word>>;

struct Side {
  std::vector<promise<Word>> mine;
  Words theirs;
};

task<Word> play(Side side, bool serves) {
  Word count = 0;
  for (std::size_t stroke = 0; stroke < side.mine.size(); ++stroke) {
    if (serves) side.mine[stroke].set_value(count + 1);
    count = co_await std::move(side.theirs[stroke]);
    if (!serves) side.mine[stroke].set_value(count + 1);
  }
  co_return count;
}

// Each rally is between two neighbouring machines.
future<Word> play_on(Word court, Word rallies, Word strokes, Word count, Word more) {
  if (rallies == 0) return ready(count + more);
  std::array<Side, 2> sides;
  for (Word stroke = 0; stroke < 2 * strokes; ++stroke) {
    const promise_options at_setter{.place = on_machine(court + stroke % 2)};
    sides[1 - stroke % 2].theirs.push_back(sides[stroke % 2].mine.emplace_back(at_setter).get_future());
  }
  spawn<play>(pinned_to(court + 1), std::move(sides[1]), false);
  return spawn<play_on>(pinned_to(court), court, rallies - 1, strokes, count + more,
                        spawn<play>(pinned_to(court), std::move(sides[0]), true));
}

template <Word Courts, Word Rallies, Word Strokes, bool GivesPriorities>
future<Word> tournament(const Arguments& /*unused*/) {
  Words counts;
  for (Word court = 0; court < Courts; ++court) {
    hints wishes = pinned_to(court);
    if (GivesPriorities) wishes.priority = 1;
    counts.push_back(spawn<play_on>(wishes, court, Rallies, Strokes, Word{0}, Word{0}));
  }
  return spawn<add_up>(counts);
}

template <Word Courts, Word Rallies, Word Strokes, bool GivesPriorities = false>
Program rallies() {
  return program_of<tournament<Courts, Rallies, Strokes, GivesPriorities>>(2 * Courts * Rallies * Strokes,
                                                                           Courts * (3 * Rallies + 1) + 2);
}

const Settings far_apart{
    .domains = 3, .shape = {1, 8}, .network = {.latency = 1ms, .mean_jitter = 200us}, .monitored = false};

TEST(Rounds, ManySmallValuesShareFewPacketsAndTakeLittleLonger) {
  const Probes in_rounds = run_seeds(1, far_apart, rallies<900, 2, 25>());
  const Probes at_once = run_seeds(1, far_apart, rallies<900, 2, 25, true>());
  EXPECT_LT(in_rounds[Probe::packets], at_once[Probe::packets] / 3);
  EXPECT_LT(in_rounds[Probe::simulated_us], at_once[Probe::simulated_us] * 5 / 4);
}

Word compute_for(Word milliseconds) {
  spend(milliseconds * 1ms);
  return 0;
}

// Its 50 trips take about 60 ms.
template <Word Courts>
task<Word> time_beside_long_tasks(Arguments arguments) {
  for (Word machine = 0; machine < machines(); ++machine) spawn<compute_for>(pinned_to(machine), Word{1000});
  spend(10ms);  // so that no coroutine starts on the workers that take those
  const Instant start = Timeline::current().now();
  co_await tournament<Courts, 1, 25, false>(arguments);
  co_return Timeline::current().now() - start < 80ms ? 1 : 0;
}

TEST(Rounds, NoneWaitsForAWorkerThatIsInALongTask) {
  run_seeds(1, far_apart, program_of<time_beside_long_tasks<900>>(1, 900 * 4 + 5));
}

TEST(Rounds, AFewValuesDoNotWaitForOne) {
  run_seeds(1, far_apart, program_of<time_beside_long_tasks<30>>(1, 30 * 4 + 5));
}

TEST(Rounds, TheyLoseNothingOnSeveralNodesWithRestores) {
  Settings settings = often_restored(2);
  settings.shape = {2, 2};
  settings.network.latency = 2ms;
  settings.checkpoint_interval = 20ms;
  settings.faults.ended_attempts = 2;
  settings.monitored = false;
  run_seeds(4, settings, rallies<300, 1, 12>());
}

Word set_after_work(promise<Word> done, Word count) {
  spend(100us);
  done.set_value(count + 1);
  return 0;
}

future<Word> work_in_place(Word place, Word count) {
  if (count == 1500) return ready(count);
  promise<Word> done({.place = on_machine(place + 1)});
  future<Word> next = done.get_future();
  spawn<set_after_work>(pinned_to(place + 1), std::move(done), count);
  return spawn<work_in_place>(pinned_to(place), place, std::move(next));
}

future<Word> work_in_many_places(const Arguments& /*unused*/) {
  Words counts;
  for (Word place = 0; place < 12; ++place)
    counts.push_back(spawn<work_in_place>(pinned_to(place), place, Word{0}));
  return spawn<add_up>(counts);
}

TEST(Rallies, PromisesStayWithTheirPinnedSettersOnASlowMachine) {
  const Settings settings{.domains = 4, .shape = {1, 2}, .last_slowness = 8, .monitored = false};
  Program program = program_of<work_in_many_places>(12 * 1500, 12 * 3001 + 2);
  program.watch = [](const Sighting& seen) {
    expect(seen.topic != Topic::set, "a promise was set away from its home");
    return Duration{};
  };
  run_seeds(1, settings, program);
}

TEST(Wakes, NoneIsLostWhenSettersAndWorkersArePreempted) {
  Settings settings = unruly(1);
  settings.shape = {2, 2};
  run_seeds(40, settings, rallies<12, 2, 5>());
}

task<Word> pass_on(future<Word> gate) { co_return co_await gate; }

hints pinned_to_node(Word node) { return {.place = on_node(node), .pinned = true}; }

// The second node's worker is in a long task meanwhile. No coroutine has been queued before these.
template <Word Count>
future<Word> wake_many(const Arguments& /*unused*/) {
  std::vector<promise<Word>> gates(Count);
  Words passed;
  for (promise<Word>& gate : gates)
    passed.push_back(spawn<pass_on>(pinned_to_node(1 - this_node()), gate.get_future()));
  spend(10ms);
  spawn<compute_for>(pinned_to_node(1 - this_node()), Word{20});
  spend(10ms);
  for (promise<Word>& gate : gates) gate.set_value(1);
  return spawn<add_up>(passed);
}

TEST(Wakes, ABusyWorkerGetsOneOrMoreThanItsRingHolds) {
  const Settings settings{.domains = 1, .shape = {2, 1}};
  run_seeds(1, settings, program_of<wake_many<1>>(1, 4));
  run_seeds(1, settings, program_of<wake_many<300>>(300, 303));
}

Word strokes_played = 0;

task<Word> count_strokes(Side side) {
  for (std::size_t stroke = 0; stroke < side.mine.size(); ++stroke, ++strokes_played) {
    spend(100us);
    side.mine[stroke].set_value(0);
    co_await side.theirs[stroke];
  }
  co_return 0;
}

task<Word> is_soon_after(future<Word> strokes_at_set) {
  const Word before = co_await strokes_at_set;
  co_return before != 0 && strokes_played < before + 100 ? 1 : 0;
}

future<Word> wake_beside_a_rally(const Arguments& /*unused*/) {
  const hints there = pinned_to_node(1 - this_node());
  promise<Word> gate;
  future<Word> verdict = spawn<is_soon_after>(there, gate.get_future());
  spend(1ms);
  std::array<Side, 2> sides;
  for (Word stroke = 0; stroke < 1000; ++stroke)
    sides[1 - stroke % 2].theirs.push_back(sides[stroke % 2].mine.emplace_back().get_future());
  for (Side& side : sides) spawn<count_strokes>(there, std::move(side));
  spend(10ms);
  gate.set_value(strokes_played);
  return verdict;
}

TEST(Wakes, TwoCoroutinesOfOneWorkerDoNotStarveAThird) {
  run_seeds(1, {.domains = 1, .shape = {2, 1}, .monitored = false}, program_of<wake_beside_a_rally>(1, 4));
}

}  // namespace
}  // namespace troth::sim
