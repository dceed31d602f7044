// Coroutines keep their workers. These test what must not follow from that. All times are simulated.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;
using Words = std::vector<future<Word>>;

// The mean time of a few runs on one node.
template <auto Root>
Duration time_on(std::uint32_t workers, Word result) {
  Program program = program_of<Root>(result, 1000);
  program.counts_tasks = false;
  const Probes probes = run_seeds(5, {.domains = 1, .shape = {1, workers}}, program);
  return probes[Probe::simulated_us] / std::max<Word>(probes[Probe::runs], 1) * 1us;
}

Word pause(Word milliseconds) {
  spend(milliseconds * 1ms);
  return 0;
}

task<Word> toil_after(future<Word> gate) {
  co_await gate;
  co_return 1 + pause(100);
}

task<Word> spawn_and_toil_after(future<Word> gate) {
  co_await spawn<pause>(Word{0});
  co_return co_await toil_after(gate);
}

// Only one worker is free while they start, and the others are busy for `Milliseconds`.
template <auto Toiler, Word Milliseconds>
future<Word> start_beside_busy_workers(const Arguments& /*unused*/) {
  const future<Word> gate = spawn<add_up>(Words{spawn<pause>(Milliseconds), spawn<pause>(Milliseconds)});
  spend(1ms);
  Words all;
  while (all.size() < 12) all.push_back(spawn<Toiler>(gate));
  return spawn<add_up>(all);
}

TEST(Residents, OneWorkerDoesNotStartAllThatSuspendAtOnce) {
  EXPECT_LT((time_on<start_beside_busy_workers<toil_after, 5>>(3, 12)), 490ms);
  EXPECT_LT((time_on<start_beside_busy_workers<spawn_and_toil_after, 5>>(3, 12)), 490ms);
}

Word steps_done = 0;

task<Word> step_after(future<Word> gate) {
  co_await gate;
  ++steps_done;
  co_return 1;
}

Word watch_for(Word steps) {
  for (int looks = 0; looks < 1000 && steps_done < steps; ++looks) spend(1ms);
  return steps_done;
}

task<Word> start_beside_a_watcher(Arguments /*unused*/) {
  steps_done = 0;
  const future<Word> seen = spawn<watch_for>(Word{8});
  spend(1ms);
  const future<Word> gate = spawn<pause>(Word{1});
  for (int count = 0; count < 8; ++count) spawn<step_after>(gate);
  co_return co_await seen;
}

TEST(Residents, NoStartWaitsForTheEndOfALongTask) { EXPECT_LT(time_on<start_beside_a_watcher>(2, 8), 500ms); }

task<Word> step_beside_a_long_child(Arguments /*unused*/) {
  steps_done = 0;
  spend(1ms);  // the other workers come to rest
  const future<Word> gate = spawn<pause>(Word{1});
  const future<Word> seen = spawn<watch_for>(Word{1});
  co_await step_after(gate);
  co_return co_await seen;
}

TEST(Residents, ALongTaskGoesToAnIdleWorkerThatHasNoCoroutine) { time_on<step_beside_a_long_child>(3, 1); }

// Each link is its worker's successor, which no other worker sees.
future<Word> poll_for_a_step(Word left) {
  spend(100us);
  return steps_done != 0 || left == 0 ? ready(steps_done) : spawn<poll_for_a_step>(left - 1);
}

template <std::int64_t Priority>
task<Word> resume_beside_a_chain(Arguments /*unused*/) {
  steps_done = 0;
  const future<Word> gate = spawn<pause>(Word{5});
  spend(1ms);
  const future<Word> seen = spawn<poll_for_a_step>({.priority = Priority}, Word{1000});
  co_await step_after(gate);
  co_return co_await seen;
}

TEST(Residents, AChainOfTasksDoesNotStarveItsWorkersCoroutine) {
  time_on<resume_beside_a_chain<0>>(2, 1);
  time_on<resume_beside_a_chain<-1>>(2, 1);
}

}  // namespace
}  // namespace troth::sim
