// Cuts that pass a running task, and tasks that never return on one machine.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

// What a task has done by the time that it takes long. Each gives 7.
enum class Before : std::uint8_t {
  nothing,
  took_arguments,
  spawned,
  set_a_promise,
  overwrote_its_input,
  began_as_coroutine,
  awaited,
  awaited_and_spawned,
};

constexpr Duration long_while = 200ms;
constexpr std::size_t block_bytes = 8192;

Before done_before;
bool hangs = false;
int long_whiles = 0;  // in all attempts

void take_long() {
  ++long_whiles;
  hangs ? read_mount() : spend(long_while);
}

Word plus(Word left, Word right) { return left + right; }

Word only_wait() {
  take_long();
  return 7;
}

future<Word> hold_arguments(Block block, future<Word> unread, future<Word> four, promise<Word> duty) {
  unread = {};
  take_long();
  duty.set_value(word_of(block));
  block = {};
  return spawn<plus>(std::move(four), duty.get_future());
}

future<Word> spawn_first() {
  spawn<plus>(Word{0}, Word{0});
  const future<Word> three = spawn<plus>({.place = on_machine(machines())}, ready(Word{1}), Word{2});
  take_long();
  return spawn<plus>(three, Word{4});
}

Word set_first(promise<Word> duty) {
  promise<Word>(std::move(duty)).set_value(3);
  take_long();
  return 4;
}

Word overwrite_first(Block input) {
  Block own = writable(std::move(input));
  std::fill_n(own.mutable_data(), own.size(), word_of(own) + 4);
  take_long();
  return word_of(own);
}

task<Word> begin_slowly() {
  const future<Word> three = spawn<plus>(Word{1}, Word{2});
  take_long();
  co_return co_await three + 4;
}

task<Word> resume_slowly(bool spawns) {
  const Word three = word_of(co_await spawn<filled>({.place = on_machine(1)}, block_bytes, Word{3}));
  const future<Word> seven = spawns ? spawn<plus>(three, Word{4}) : future<Word>();
  take_long();
  if (!spawns) co_return three + 4;
  co_return co_await seven;
}

future<Word> start_long_task(const hints& wishes) {
  switch (done_before) {
    case Before::nothing:
      return spawn<only_wait>(wishes);
    case Before::took_arguments:
      return spawn<hold_arguments>(wishes, filled(block_bytes, 3), ready(Word{0}), ready(Word{4}),
                                   promise<Word>());
    case Before::spawned:
      return spawn<spawn_first>(wishes);
    case Before::set_a_promise: {
      promise<Word> duty;
      const future<Word> three = duty.get_future();
      return spawn<plus>(spawn<plus>(three, Word{0}), spawn<set_first>(wishes, std::move(duty)));
    }
    case Before::overwrote_its_input:
      return spawn<overwrite_first>(wishes, spawn<filled>(wishes, block_bytes, Word{3}));
    case Before::began_as_coroutine:
      return spawn<begin_slowly>(wishes);
    default:
      return spawn<resume_slowly>(wishes, done_before == Before::awaited_and_spawned);
  }
}

future<Word> one_long_task(const Arguments& /*arguments*/) {
  return start_long_task({.place = on_machine(2)});
}

class LongTask : public testing::TestWithParam<Before> {
 protected:
  static Program program(bool gets_stuck) {
    constexpr std::array tasks{2, 3, 5, 4, 3, 3, 3, 4};
    done_before = GetParam();
    hangs = gets_stuck;
    return program_of<one_long_task>(7, tasks.at(static_cast<std::size_t>(GetParam())));
  }
};

Settings cut_often(Duration patience = 10s) {
  Settings settings = unruly(3);
  settings.checkpoints = true;
  settings.checkpoint_interval = 2ms;
  settings.patience_with_tasks = patience;
  return settings;
}

TEST_P(LongTask, DoesNotHoldUpCheckpoints) {
  EXPECT_GT(run_seeds(4, cut_often(), program(false))[Probe::commits], 4 * 10);
}

// The count of tasks shows an effect that happens twice, and so does a second set.
TEST_P(LongTask, HasEachEffectOnceThoughItIsRestoredAgainAndAgain) {
  Settings settings = cut_often();
  settings.domains = 6;
  settings.loss = {.at = long_while / 2, .times = 3};
  EXPECT_EQ(run_seeds(4, settings, program(false))[Probe::restores], 4 * 3);
}

TEST_P(LongTask, CostsNoAttemptAndNoTime) {
  const Probes probes = run_seeds(4, cut_often(long_while / 2), program(false));
  EXPECT_EQ(probes[Probe::attempts_ended], 0);
  EXPECT_LT(probes[Probe::simulated_us] / 4 * 1us, long_while * 5 / 4);
}

TEST_P(LongTask, ThatIsStuckEndsElsewhere) {
  Settings settings = cut_often(20ms);
  settings.faults.hung_mounts = 1;
  const Probes probes = run_seeds(12, settings, program(true));
  EXPECT_GT(probes[Probe::stuck_machines], 0);
  EXPECT_EQ(probes[Probe::restores], probes[Probe::stuck_machines]);
}

INSTANTIATE_TEST_SUITE_P(, LongTask,
                         testing::Values(Before::nothing, Before::took_arguments, Before::spawned,
                                         Before::set_a_promise, Before::overwrote_its_input,
                                         Before::began_as_coroutine, Before::awaited,
                                         Before::awaited_and_spawned));

Word count_long_whiles(Word /*last*/) { return long_whiles; }

Word wait_after(Word /*before*/) { return only_wait(); }

template <bool Pinned>
future<Word> five_long_tasks(const Arguments& /*arguments*/) {
  hangs = false;
  future<Word> last = ready(Word{0});
  for (int each = 0; each < 5; ++each)
    last = spawn<wait_after>({.place = on_machine(1), .pinned = Pinned}, last);
  return spawn<count_long_whiles>(last);
}

TEST(LongTasks, EachRunOnce) {
  run_seeds(4, cut_often(long_while / 4), program_of<five_long_tasks<false>>(5, 7));
  run_seeds(4, cut_often(long_while / 4), program_of<five_long_tasks<true>>(5, 7));
}

future<Word> spawn_and_hang_at(int left) {
  const future<Word> seven = spawn<plus>(Word{3}, Word{4});
  if (left > 0) return spawn<spawn_and_hang_at>(left - 1);
  read_mount();
  return spawn<plus>(seven, Word{0});
}

future<Word> brief_tasks_everywhere(const Arguments& /*arguments*/) {
  std::vector<future<Word>> parts;
  for (Word machine = 0; machine < 3; ++machine)
    parts.push_back(spawn<spawn_and_hang_at>({.place = on_machine(machine)}, 9));
  return spawn<add_up>(parts);
}

TEST(StuckTask, ThatNoCutCanPassEndsElsewhere) {
  Settings settings = cut_often(20ms);
  settings.faults.hung_mounts = 1;
  EXPECT_EQ(run_seeds(6, settings, program_of<brief_tasks_everywhere>(21, 65))[Probe::stuck_machines], 6);
}

Word wait_and_read() {
  spend(long_while);
  read_mount();
  return 7;
}

future<Word> pinned_task_on_each_machine(const Arguments& /*arguments*/) {
  return spawn<plus>(spawn<wait_and_read>(pinned_to(0)), spawn<wait_and_read>(pinned_to(1)));
}

TEST(StuckTask, DoesNotKeepItsOnlyWorkerFromTheJob) {
  Settings settings = cut_often(long_while / 4);
  settings.domains = 2;
  settings.shape = {1, 1};
  settings.faults.hung_mounts = 1;
  EXPECT_EQ(run_seeds(6, settings, program_of<pinned_task_on_each_machine>(14, 4))[Probe::stuck_machines], 6);
}

Word set_the_time_twice(promise<Word> early) {
  const auto time = static_cast<Word>(Timeline::current().now().time_since_epoch().count());
  early.set_value(time);
  spend(long_while);
  return time;
}

Word agree(Word early, Word late) { return early == late ? 1 : 0; }

future<Word> read_the_clock(const Arguments& /*arguments*/) {
  promise<Word> duty;
  const future<Word> early = duty.get_future();
  return spawn<agree>(early, spawn<set_the_time_twice>(std::move(duty)));
}

TEST(FickleLongTask, SendsTheJobToItsRootRatherThanMixTwoRuns) {
  Settings settings = cut_often();
  settings.loss.at = long_while / 2;
  settings.faults.fickle_task = "set_the_time_twice";
  EXPECT_EQ(run_seeds(4, settings, program_of<read_the_clock>(1, 3))[Probe::divergences], 4);
}

}  // namespace
}  // namespace troth::sim
