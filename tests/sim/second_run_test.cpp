// What a task's second run is told, and in what it must agree with the first.
#include "runtime/task/worker.hpp"
#include "scenario.hpp"

namespace troth::sim::second_run {
namespace {

using Word = std::uint64_t;

constexpr Duration loss_at = 100ms;

// As if a process remembered an answer in one attempt, and had to ask for it in the other.
bool is_first_run() { return runtime::Worker::current()->domain().attempt.number == 1; }

Word outlast_the_loss() {
  spend(2 * loss_at);
  return 0;
}

Probes run_with_loss(Program program, bool is_replaced = true, bool may_refuse = false) {
  Settings settings{.domains = 3, .shape = {1, 2}};
  settings.checkpoints = true;
  settings.checkpoint_interval = 10ms;
  settings.loss = {.at = loss_at, .replaced = is_replaced};
  settings.faults.refuses_replays = may_refuse;
  program.counts_tasks = false;
  return run_seeds(2, settings, program);
}

// Gives 30.
template <bool FirstAsksMore>
Word ask() {
  const Word count = is_first_run() == FirstAsksMore ? machines() : 3;
  return 10 * count + this_node();
}

template <bool FirstAsksMore>
future<Word> ask_and_compute(const Arguments& /*unused*/) {
  const Word answers = ask<FirstAsksMore>();
  const future<Word> zero = ready(Word{0});
  return spawn<add_up>(std::vector{zero, ready(answers + outlast_the_loss())});
}

template <bool FirstAsksMore>
task<Word> ask_and_await(Arguments /*unused*/) {
  const Word answers = ask<FirstAsksMore>();
  co_return answers + co_await spawn<outlast_the_loss>();
}

TEST(SecondRun, IsNeverGivenOneFactForAnother) {
  run_with_loss(program_of<ask_and_compute<false>>(30, 100));
  run_with_loss(program_of<ask_and_compute<true>>(30, 100));
}

TEST(SecondRun, OfACoroutineMayAskForMoreFactsOrFewer) {
  EXPECT_EQ((run_with_loss(program_of<ask_and_await<false>>(30, 100))[Probe::restores]), 2);
  EXPECT_EQ((run_with_loss(program_of<ask_and_await<true>>(30, 100))[Probe::restores]), 2);
}

task<Word> split_by_remembered_count(Arguments /*unused*/) {
  std::vector<future<Word>> parts(is_first_run() ? 3 : machines());
  for (future<Word>& part : parts) part = ready(Word{6 / parts.size()});
  co_await spawn<outlast_the_loss>();
  co_return co_await spawn<add_up>(parts);
}

TEST(SecondRun, ThatSplitsItsWorkByAChangedFactSendsTheJobToItsRoot) {
  EXPECT_GT((run_with_loss(program_of<split_by_remembered_count>(6, 100), false, true)[Probe::restores]), 0);
}

Word unchanged(Word word) { return word; }

future<Word> prefetch_and_let_go() {
  const future<Word> value = spawn<unchanged>(pinned_to(0), Word{7});
  future<Word> result = spawn<unchanged>(pinned_to(1), value);
  prefetch({.place = on_machine(1)}, value);
  return result;
}

task<Word> prefetch_and_compute(Arguments /*unused*/) {
  const future<Word> result = prefetch_and_let_go();
  outlast_the_loss();
  co_return co_await result;
}

TEST(SecondRun, LeaksNothingByPrefetchingAValueThatHasBeenFreed) {
  run_with_loss(program_of<prefetch_and_compute>(7, 100));
}

enum class Whim : std::uint8_t { drops_first, drops_second, labels };

template <Whim Kind>
task<Word> keep_a_promise(Arguments /*unused*/) {
  std::optional<promise<Word>> offer(
      std::in_place, promise_options{.label = Kind == Whim::labels && is_first_run() ? "a" : "b"});
  const future<Word> offered = offer->get_future();
  if (Kind == (is_first_run() ? Whim::drops_first : Whim::drops_second)) offer.reset();
  co_return co_await spawn<outlast_the_loss>();
}

TEST(SecondRun, ThatLabelsAPromiseOtherwiseSendsTheJobToItsRoot) {
  const Program program = program_of<keep_a_promise<Whim::labels>>(0, 100);
  EXPECT_GT(run_with_loss(program, true, true)[Probe::refused_files], 0);
}

TEST(SecondRun, MustDropItsPromisesAsTheFirstDid) {
  for (Program program : {program_of<keep_a_promise<Whim::drops_first>>(0, 100),
                          program_of<keep_a_promise<Whim::drops_second>>(0, 100)}) {
    program.result = "none";
    program.error = "behaved differently";
    run_with_loss(program);
  }
}

}  // namespace
}  // namespace troth::sim::second_run
