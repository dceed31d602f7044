// How exceptions and misuse reach readers, or fail the job.
#include "cases.hpp"

namespace {

long thrower() { throw std::runtime_error("the pivot is zero"); }
long throws_a_number() { throw 7; }
task<long> late_thrower(future<long> first) {
  co_await first;
  throw std::out_of_range("too late");
}
task<long> does_not_catch(future<long> value) { co_return co_await value; }
future<long> forwards_failure() { return spawn<thrower>(on(2)); }

CASE(an_exception_reaches_every_reader) {
  const future<long> failed = spawn<thrower>(on(1));
  for (int node = 0; node < 4; ++node) {
    const std::string message = co_await spawn<error_of<long>>(on(node), failed);
    expect_mentions(message, {"the pivot is zero", "thrower"});
  }
}

CASE(an_exception_passes_through_coroutines_and_forwards) {
  const std::string late =
      co_await spawn<error_of<long>>(spawn<late_thrower>(on(1), spawn<add>(on(2), 1L, 1L)));
  expect_mentions(late, {"too late", "late_thrower"});
  const std::string passed =
      co_await spawn<error_of<long>>(spawn<does_not_catch>(on(1), spawn<forwards_failure>()));
  expect_mentions(passed, {"the pivot is zero", "thrower"});
  const std::string odd = co_await spawn<error_of<long>>(spawn<throws_a_number>());
  expect_mentions(odd, {"throws_a_number"});
}

void sets_one_then_throws(promise<long> kept, promise<long> /*unset*/) {
  kept.set_value(1);
  promise<long> own;
  throw std::runtime_error("half done");
}

task<> awaits_then_throws(promise<long> /*unset*/) {
  co_await spawn<add>(1L, 1L);
  throw std::runtime_error("after a wait");
}

CASE(an_exception_fails_only_the_promises_left_unset) {
  std::array<promise<long>, 3> promises;
  const std::array futures = {promises[0].get_future(), promises[1].get_future(), promises[2].get_future()};
  spawn<sets_one_then_throws>(on(1), std::move(promises[0]), std::move(promises[1]));
  spawn<awaits_then_throws>(on(1), std::move(promises[2]));
  expect_equal(co_await futures[0], 1);
  const std::string plain = co_await spawn<error_of<long>>(futures[1]);
  expect_mentions(plain, {"half done", "sets_one_then_throws"});
  const std::string coroutine = co_await spawn<error_of<long>>(futures[2]);
  expect_mentions(coroutine, {"after a wait", "awaits_then_throws"});
}

long must_not_run(long /*input*/, promise<long> /*duty*/) { std::abort(); }

CASE(a_task_whose_argument_failed_passes_the_error_on) {
  const future<long> failed = spawn<thrower>(on(1));
  promise<long> duty;
  const future<long> duty_value = duty.get_future();
  future<long> last = spawn<must_not_run>(on(2), failed, std::move(duty));
  for (int link = 0; link < 3000; ++link) last = spawn<add>(on(link / 500), last, 1L);
  const std::vector<future<long>> mixed = {ready(1L), failed, ready(2L)};
  const std::array results = {last, duty_value, spawn<sum>(mixed)};
  for (const future<long>& result : results) {
    const std::string message = co_await spawn<error_of<long>>(result);
    expect_mentions(message, {"the pivot is zero", "thrower"});
    expect(message.size() < 1000, "the message grew along the chain");
  }
}

void forgets(promise<long> /*duty*/) {}

CASE(a_dropped_promise_is_named_to_its_readers) {
  promise<long> labelled({.label = "pivot seven"});
  const future<std::string> waiting = spawn<error_of<long>>(on(2), labelled.get_future());
  spawn<forgets>(on(1), std::move(labelled));
  const std::string by_label = co_await waiting;
  expect_mentions(by_label, {"pivot seven"});

  const std::string line = "error_cases.cpp:" + std::to_string(__LINE__ + 1);
  promise<long> plain;
  const future<long> replaced = plain.get_future();
  plain = promise<long>();
  const std::string by_line = co_await spawn<error_of<long>>(replaced);
  expect_mentions(by_line, {line, "a_dropped_promise_is_named_to_its_readers"});
}

CASE(errors_that_nobody_reads_do_not_fail_the_job) {
  spawn<thrower>(on(1));
  const promise<long> unread;
  co_return;
}

SPECIAL_CASE(fails_by_throwing) { co_await spawn<thrower>(on(1)); }

// The job must fail although the task hides the error and nobody reads the promise.
void sets_twice(promise<long> target) {
  target.set_value(1);
  (void)refusal_of([&] { target.set_value(2); });
}

SPECIAL_CASE(fails_by_a_second_set) {
  promise<long> target({.label = "set twice"});
  spawn<sets_twice>(on(1), std::move(target));
  co_return;
}

SPECIAL_CASE(fails_by_a_second_set_elsewhere) {
  promise<long> target({.label = "set twice"});
  target.set_value(1);
  co_await spawn<set_to<long>>(on(1), std::move(target), 2L);
}

future<void> start_cycle() {
  promise<long> hen({.label = "the hen"});
  promise<long> egg({.label = "the egg"});
  const future<long> from_hen = hen.get_future();
  spawn<set_to<long>>(on(1), std::move(hen), egg.get_future());
  return spawn<set_to<long>>(on(2), std::move(egg), from_hen);
}

SPECIAL_CASE(fails_by_a_cycle) { co_await start_cycle(); }

SPECIAL_CASE(fails_by_a_cycle_that_the_root_ignores) {
  start_cycle();
  co_return;
}

SPECIAL_CASE(fails_by_waiting_for_itself) {
  const promise<long> own({.label = "my own"});
  co_await own.get_future();
}

long throws_text(const std::string& text) { throw std::runtime_error(text); }

// Passing an error on is not reading it.
SPECIAL_CASE(leaves_errors_unread) {
  const future<long> caught = spawn<throws_text>(on(1), "caught");
  spawn<does_not_catch>(on(2), caught);
  co_await spawn<error_of<long>>(on(0), caught);
  spawn<does_not_catch>(on(0), spawn<same<long>>(on(2), spawn<throws_text>(on(1), "ignored")));
  for (long more = std::stol(arguments.at(0)); more > 0; --more) spawn<throws_text>(on(more), "ignored");
}

// Its readers' results all have their homes here, and would take 1 GB if each were a copy.
SPECIAL_CASE(fails_through_many_readers) {
  const future<long> failed = spawn<throws_text>(on(1), "singular" + std::string(500'000, '0'));
  std::vector<future<long>> results;
  for (long i = 0; i < 2000; ++i) {
    promise<long> result;
    results.push_back(result.get_future());
    spawn<set_to<long>>(on(1), std::move(result), failed);
  }
  co_await spawn<sum>(results);
}

SPECIAL_CASE(fails_with_a_long_message) {
  std::string text = "it begins";
  while (text.size() < 100'000) text += "é";
  const future<long> failed = spawn<throws_text>(on(1), text + "it ends");
  expect_mentions(co_await error_of(spawn<does_not_catch>(on(2), failed)), {text});
  co_await failed;
}

}  // namespace
