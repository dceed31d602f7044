// Long tasks that outlast their attempt. The simulator itself checks that none runs twice at once.
#include "runtime/task/worker.hpp"
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Word = std::uint64_t;

constexpr Duration long_while = 150ms;
constexpr std::size_t block_bytes = 32 << 10;

int runs = 0;  // of the long task, in all attempts
Word draws = 0;
Instant last_end;  // of the long task

Instant time_now() { return runtime::Worker::current()->domain().clock.now(); }

void take_long() {
  ++runs;
  for (int step = 0; step < 50; ++step) spend(long_while / 50);
  last_end = time_now();
}

Word plus(Word left, Word right) { return left + right; }
Block make_block(Word word) { return filled(block_bytes, word); }
Word read_block(const Block& block) { return word_of(block); }

Block slowly_add(const Block& input, Word more) {
  take_long();
  return filled(block_bytes, word_of(input) + more);
}

// A loss every 100 ms, which never takes the first machine.
Settings with_losses(std::uint32_t times = 3) {
  Settings settings = unruly(6);
  settings.checkpoints = true;
  settings.checkpoint_interval = 10ms;
  settings.loss = {.at = 100ms, .replaced = true, .times = times};
  return settings;
}

// Fails unless the long task begins so often in every seed.
Probes expect_runs(int wanted, Settings settings, const Program& program) {
  return run_seeds(1, 12, [&](std::uint64_t seed) {
    settings.seed = seed;
    runs = 0;
    const Probes probes = simulate(settings, program);
    expect(runs == wanted, fmt::format("the long task began {} times", runs));
    return probes;
  });
}

future<Word> one_long_task(const Arguments&) {
  const future<Block> input = spawn<make_block>(pinned_to(1), Word{3});
  return spawn<read_block>(spawn<slowly_add>(pinned_to(0), input, Word{4}));
}

TEST(Lingering, ALongTaskEndsAndRunsOnce) {
  const Probes probes = expect_runs(1, with_losses(), program_of<one_long_task>(7, 4));
  EXPECT_EQ(probes[Probe::lingered_values], probes[Probe::runs]);
}

TEST(Lingering, ItOutlastsSeveralAttempts) {
  Settings settings = with_losses();
  settings.loss.at = 40ms;
  expect_runs(1, settings, program_of<one_long_task>(7, 4));
}

TEST(Lingering, ItNeedsNoCheckpoint) {
  Settings settings = with_losses();
  settings.checkpoint_interval = 10s;
  settings.loss.at = 60ms;
  expect_runs(1, settings, program_of<one_long_task>(7, 4));
}

TEST(Lingering, ItsInputsOutlastEvictionAndTheFreeingOfAllElse) {
  Settings settings = with_losses();
  settings.memory_bytes = 8 << 20;
  settings.faults.chills = 8;
  expect_runs(1, settings, program_of<one_long_task>(7, 4));
}

// Each run of the root puts it on another machine.
future<Word> wandering_task(const Arguments&) {
  const Word machine = draws++ == 0 ? 0 : 4;
  return spawn<read_block>(spawn<slowly_add>(pinned_to(machine), filled(block_bytes, 3), Word{4}));
}

TEST(Lingering, ATaskThatIsPlacedElsewhereGoesToItsLingerer) {
  Settings settings = with_losses(1);
  settings.checkpoint_interval = 10s;
  settings.loss.at = 20ms;
  expect_runs(1, settings, program_of<wandering_task>(7, 3));
}

Word draw() { return ++draws; }
Word agree(const Block& output, const Block& input) { return word_of(output) - word_of(input); }

future<Word> fickle_input(const Arguments&) {
  const future<Block> input = spawn<make_block>(spawn<draw>());
  return spawn<agree>(spawn<slowly_add>(pinned_to(0), input, Word{7}), input);
}

TEST(Lingering, ItsValueEntersNoStateWithOtherInputs) {
  Settings settings = with_losses(1);
  settings.checkpoint_interval = 10s;
  settings.loss.at = 20ms;
  EXPECT_GT(expect_runs(2, settings, program_of<fickle_input>(7, 5))[Probe::lingered_values], 0U);
}

// The simulator's own check goes by names.
Block add_alone(const Block& input, Word more) {
  if (runs != 0 && time_now() < last_end) return filled(block_bytes, 0);
  return slowly_add(input, more);
}

// Its first run makes one promise more, so the long task has another name in the second.
future<Word> renumbered_task(const Arguments&) {
  const bool is_first = runs == 0;
  if (is_first) (void)ready(Word{0});
  return spawn<read_block>(spawn<add_alone>(pinned_to(is_first ? 0 : 4), filled(block_bytes, 3), Word{4}));
}

TEST(Lingering, TheSameCallWaitsUnderAnotherName) {
  Settings settings = with_losses(1);
  settings.checkpoint_interval = 10s;
  settings.loss.at = 20ms;
  expect_runs(2, settings, program_of<renumbered_task>(7, 3));
}

Word spawn_and_go_on(bool spawns_first) {
  if (spawns_first) spawn<plus>(Word{0}, Word{0});
  take_long();
  if (!spawns_first) spawn<plus>(Word{0}, Word{0});
  return 7;
}

template <bool spawns_first>
future<Word> with_effect(const Arguments&) {
  return spawn<spawn_and_go_on>(pinned_to(0), spawns_first);
}

TEST(Lingering, ATaskThatHasHadAnEffectStartsAgain) {
  EXPECT_EQ(expect_runs(2, with_losses(1), program_of<with_effect<true>>(7, 3))[Probe::lingering_tasks], 0U);
}

TEST(Lingering, ATaskThatTriesAnEffectStartsAgain) {
  const Probes probes = expect_runs(2, with_losses(1), program_of<with_effect<false>>(7, 3));
  EXPECT_EQ(probes[Probe::lingering_tasks], probes[Probe::runs]);
}

task<Word> busy_coroutine() {
  for (int step = 0; step < 50; ++step) spend(long_while / 50);
  co_return 0;
}

future<Word> beside_a_coroutine(const Arguments& arguments) {
  return spawn<plus>(one_long_task(arguments), spawn<busy_coroutine>(pinned_to(0)));
}

TEST(Lingering, AnyOtherTaskIsParked) {
  Settings settings = with_losses(1);
  settings.loss.at = 20ms;
  EXPECT_GT(expect_runs(1, settings, program_of<beside_a_coroutine>(7, 6))[Probe::parked_threads], 0U);
}

Word throw_slowly() {
  take_long();
  throw std::runtime_error("it took long");
}

task<Word> catcher(Arguments) {
  try {
    co_return co_await spawn<throw_slowly>(pinned_to(0));
  } catch (const error& caught) {
    co_return std::string_view(caught.what()).starts_with("it took long") ? 7 : 0;
  }
}

// The end of its attempt may have been the cause.
TEST(Lingering, AnErrorIsNotHandedOn) {
  const Probes probes = expect_runs(2, with_losses(1), program_of<catcher>(7, 2));
  EXPECT_EQ(probes[Probe::lingering_tasks], probes[Probe::runs]);
  EXPECT_EQ(probes[Probe::lingered_values], 0U);
}

future<Word> between_letters(const Arguments&) {
  const future<Block> output = spawn<slowly_add>(pinned_to(0), receive<Word>("input"), Word{4});
  emit("output", output);
  return spawn<read_block>(output);
}

TEST(Lingering, ItReadsAMessageAndItsValueIsEmitted) {
  const auto bytes_of = [](Word word) {
    const std::vector words(block_bytes / sizeof word, word);
    return std::string(reinterpret_cast<const char*>(words.data()), block_bytes);
  };
  Program program = program_of<between_letters>(7, 5);
  program.client = [=](const Files&) { return Files{{"input", bytes_of(3)}}; };
  program.emitted = {{"output", bytes_of(7)}};
  expect_runs(1, with_losses(), program);
}

}  // namespace
}  // namespace troth::sim
