// A value that a peer waits for leaves before its worker begins another task.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

constexpr Word steps = 200;

Word cell(Word microseconds, const std::vector<Word>& /*inputs*/) {
  spend(microseconds * 1us);
  return 0;
}

// The columns take turns to be the slow one, whose neighbours' values have come by the time that it ends.
task<Word> time_stencil(Word task_us, Word allowed_us) {
  const Word width = nodes();
  promise<Word> gate;
  std::vector<future<Word>> row(width, gate.get_future());
  for (Word step = 0; step < steps; ++step) {
    std::vector<future<Word>> next;
    for (Word column = 0; column < width; ++column) {
      const std::vector inputs{row[(column + width - 1) % width], row[column], row[(column + 1) % width]};
      const Word microseconds = column == step / 4 % width ? task_us : task_us * 7 / 8;
      next.push_back(spawn<cell>({.place = on_node(column), .pinned = true}, microseconds, inputs));
    }
    row = std::move(next);
  }
  co_await spawn<cell>(Word{20'000}, std::vector<future<Word>>());  // while they all attach
  const Instant start = Timeline::current().now();
  gate.set_value(0);
  co_await spawn<add_up>(row);
  const Word each_us = (Timeline::current().now() - start) / 1us / steps;
  expect(each_us < allowed_us, fmt::format("a step took {} us", each_us));
  co_return 0;
}

template <Word TaskUs, Word AllowedUs>
future<Word> stencil(const Arguments& /*unused*/) {
  return spawn<time_stencil>(TaskUs, AllowedUs);
}

template <Word TaskUs, Word AllowedUs>
void run_stencil(Settings settings) {
  settings.monitored = false;
  run_seeds(1, settings,
            program_of<stencil<TaskUs, AllowedUs>>(0, steps * settings.domains * settings.shape.nodes + 4));
}

TEST(Stencil, NoValueWaitsBehindATaskOnAQuickNetwork) { run_stencil<500, 530>({.shape = {1, 1}}); }

Word time_now() { return Timeline::current().now().time_since_epoch() / 1us; }

// Two long tasks reach a machine a little apart, when one of its workers has gone to sleep.
task<Word> time_second_start(Arguments /*unused*/) {
  for (Word round = 0; round < 20; ++round) {
    spend(1500us + round * 50us);
    future<Word> first = spawn<cell>(pinned_to(1), Word{3000}, std::vector<future<Word>>());
    co_await spawn<cell>(pinned_to(0), Word{100}, std::vector<future<Word>>());
    const Word sent = time_now();
    const Word delay = co_await spawn<time_now>(pinned_to(1)) - sent;
    expect(delay < 100, fmt::format("a task began after {} us", delay));
    co_await first;
  }
  co_return 0;
}

TEST(Stencil, AWorkerThatLeavesForALongTaskHandsOverTheNetwork) {
  run_seeds(1, {.domains = 2, .shape = {1, 2}, .monitored = false}, program_of<time_second_start>(0, 61));
}

Word delay_since(Word time) { return time_now() - time; }

// Its worker is the only one of its machine.
task<Word> set_spawn_and_compute(Arguments /*unused*/) {
  spend(100us);
  promise<Word> set_at;
  future<Word> woken = spawn<delay_since>(pinned_to(1), set_at.get_future());
  co_await spawn<cell>(pinned_to(0), Word{300}, std::vector<future<Word>>());
  co_await spawn<cell>(pinned_to(2), Word{0}, std::vector<future<Word>>());
  spend(100us);
  set_at.set_value(time_now());
  future<Word> started = spawn<delay_since>(pinned_to(2), time_now());
  spend(400us);
  const Word delays = co_await woken + co_await started;
  expect(delays < 100, fmt::format("the two began after {} us in all", delays));
  co_return 0;
}

TEST(Stencil, SetsAndSpawnsLeaveWhileTheirTaskGoesOn) {
  run_seeds(1, {.domains = 3, .shape = {1, 1}, .monitored = false}, program_of<set_spawn_and_compute>(0, 5));
}

TEST(Stencil, NorOnAMachineOfSeveralNodes) { run_stencil<500, 530>({.shape = {2, 1}}); }

}  // namespace
}  // namespace troth::sim
