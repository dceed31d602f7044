// The kinds of task, the kinds of argument, and futures and promises themselves.
#include <fstream>
#include <thread>

#include "cases.hpp"

namespace {

void nothing() {}
long forty_two() { return 42; }
future<long> forwards(future<long> value) { return value; }
future<long> tail_calls(long left, long total) {
  return left == 0 ? ready(total) : spawn<tail_calls>(left - 1, total + left);
}
task<long> awaits_twice(future<long> value) { co_return co_await value + co_await value; }
task<future<long>> awaits_then_forwards(future<long> value) {
  const long first = co_await value;
  co_return spawn<add>(first, 1L);
}
task<> awaits_void(future<void> signal) { co_await signal; }

CASE(plain_tasks_give_values_or_nothing) {
  expect_equal(co_await spawn<forty_two>(), 42);
  expect_equal(co_await spawn<add>(on(1), 40L, 2L), 42);
  co_await spawn<nothing>();
  co_await spawn<awaits_void>(on(1), spawn<nothing>(on(2)));
}

CASE(a_returned_future_is_forwarded) {
  expect_equal(co_await spawn<forwards>(on(1), ready(7L)), 7);
  promise<long> later;
  const future<long> first = spawn<forwards>(on(1), later.get_future());
  const future<long> second = spawn<forwards>(on(2), spawn<forwards>(on(3), first));
  co_await spawn<nothing>(on(1));
  later.set_value(8);
  expect_equal(co_await second, 8);
  expect_equal(co_await first, 8);
}

CASE(tail_calls_may_go_on_and_on) {
  expect_equal(co_await spawn<tail_calls>(200'000L, 0L), 200'000L * 200'001 / 2);
}

CASE(coroutines_await_and_forward) {
  const future<long> value = spawn<forty_two>(on(2));
  expect_equal(co_await spawn<awaits_twice>(on(1), value), 84);
  expect_equal(co_await spawn<awaits_then_forwards>(on(1), value), 43);
}

task<std::string> keeps_references(const std::string& text, const std::vector<long>& numbers,
                                   promise<void> started, future<void> resume) {
  started.set_value();
  co_await resume;
  co_return text + std::to_string(sum(numbers));
}

CASE(reference_parameters_outlive_a_suspension) {
  promise<void> started;
  promise<void> resume;
  const future<void> has_started = started.get_future();
  const auto result = spawn<keeps_references>(std::string(100, 'x'), ready(std::vector<long>(50, 2)),
                                              std::move(started), resume.get_future());
  co_await has_started;
  resume.set_value();
  expect_equal(co_await result, std::string(100, 'x') + "100");
}

CASE(values_and_futures_mix_as_arguments) {
  promise<long> later;
  const future<long> value = later.get_future();
  const future<long> left = spawn<add>(on(1), value, 1L);
  const future<long> right = spawn<add>(on(2), 2, value);
  const future<long> both = spawn<add>(on(1), value, value);
  later.set_value(10);
  expect_equal(co_await left, 11);
  expect_equal(co_await right, 12);
  expect_equal(co_await both, 20);
  expect_equal(co_await spawn<same<std::string>>("a literal"), "a literal");
}

CASE(a_vector_of_futures_arrives_in_order) {
  for (const long count : {0, 1, 2, 700}) {
    std::vector<promise<long>> promises(count);
    std::vector<future<long>> futures;
    std::vector<long> wanted;
    for (long i = 0; i < 2 * count; ++i) {
      futures.push_back(promises[i % count].get_future());
      wanted.push_back(i % count);
    }
    const auto gathered = spawn<same<std::vector<long>>>(on(1), futures);
    for (long i = count; i-- > 0;) spawn<set_to<long>>(on(i), std::move(promises[i]), i);
    expect_equal(co_await gathered, wanted);
  }
}

struct Duties {
  std::vector<promise<long>> many;
  std::tuple<int, promise<long>> paired;
  std::optional<promise<long>> maybe;
  std::vector<future<long>> own_results;
};

// It could never start if it waited for the futures that it holds.
future<long> do_duties(Duties duties) {
  for (auto& duty : duties.many) duty.set_value(1);
  std::get<1>(duties.paired).set_value(std::get<0>(duties.paired));
  duties.maybe->set_value(100);
  return spawn<sum>(duties.own_results);
}

CASE(held_futures_and_promises_are_passed_on_unread) {
  Duties duties;
  duties.many.resize(3);
  std::get<0>(duties.paired) = 10;
  duties.maybe.emplace();
  for (const auto& duty : duties.many) duties.own_results.push_back(duty.get_future());
  duties.own_results.push_back(std::get<1>(duties.paired).get_future());
  duties.own_results.push_back(duties.maybe->get_future());
  const auto done = spawn<do_duties>(on(1), std::move(duties));
  expect_equal(co_await done, 113);
}

struct Box {
  future<long> inner;
};

void sets_what_is_inside(const Box& box, promise<long> inner) { inner.set_value(box.inner.valid() ? 5 : 0); }

CASE(a_task_does_not_wait_for_futures_inside_its_input) {
  promise<long> inner;
  const Box box{inner.get_future()};
  spawn<sets_what_is_inside>(on(1), ready(box), std::move(inner));
  expect_equal(co_await box.inner, 5);
}

CASE(an_empty_future_travels_but_cannot_be_read) {
  const Box empty;
  expect(!empty.inner.valid());
  const Box back = co_await spawn<same<Box>>(on(1), empty);
  expect(!back.inner.valid());
  const std::string awaited = co_await spawn<error_of<long>>(back.inner);
  expect_mentions(awaited, {"empty"});
  const std::string forwarded = co_await spawn<error_of<long>>(spawn<forwards>(back.inner));
  expect_mentions(forwarded, {"empty"});

  future<long> result;
  std::string as_input = refusal_of([&] { result = spawn<add>(back.inner, 1L); });
  if (as_input.empty()) as_input = co_await spawn<error_of<long>>(result);
  expect_mentions(as_input, {"empty"});
}

CASE(an_awaited_value_stays_in_place) {
  const auto value = spawn<same<std::string>>(on(1), std::string(1000, 'a'));
  const std::string& first = co_await value;
  const std::string& temporary = co_await spawn<same<std::string>>(on(1), std::string(1000, 'b'));
  for (int i = 0; i < 50; ++i) co_await spawn<same<std::string>>(on(i), std::string(1000, 'c'));
  const std::string& second = co_await value;
  expect(&first == &second);
  expect_equal(first, std::string(1000, 'a'));
  expect_equal(temporary, std::string(1000, 'b'));
}

CASE(a_promise_gives_futures_until_it_is_moved) {
  promise<long> made;
  const future<long> early = made.get_future();
  promise<long> moved = std::move(made);
  // NOLINTNEXTLINE(bugprone-use-after-move): the misuse is what is tested
  expect_mentions(refusal_of([&] { (void)made.get_future(); }), {"moved"});
  moved.set_value(3);
  const future<long> late = moved.get_future();
  expect_equal(co_await spawn<add>(on(1), early, late), 6);
  static_assert(!std::is_copy_constructible_v<promise<long>> && std::is_copy_constructible_v<future<long>>);
}

CASE(a_promise_may_be_set_anywhere_whatever_its_place) {
  constexpr long spots = 4;
  for (long route = 0; route < spots * spots * spots; ++route) {
    promise<long> placed({.label = "placed", .place = troth::on_node(route % spots)});
    const future<long> read = spawn<same<long>>(on(route / spots % spots), placed.get_future());
    spawn<set_to<long>>(on(route / spots / spots), std::move(placed), route);
    expect_equal(co_await read, route);
  }
}

CASE(sets_race_with_thousands_of_attaches) {
  std::vector<future<long>> reads;
  for (long i = 0; i < 2000; ++i) {
    promise<long> raced;
    const future<long> value = raced.get_future();
    spawn<set_to<long>>(on(i), std::move(raced), i);
    for (long reader = 0; reader < 3; ++reader) reads.push_back(spawn<same<long>>(on(i / 5 + reader), value));
  }
  expect_equal(co_await spawn<sum>(reads), 3 * 2000L * 1999 / 2);
}

void writes_late(const std::string& path) {
  std::this_thread::sleep_for(std::chrono::milliseconds(200));
  std::ofstream(path) << "written";
}

SPECIAL_CASE(leaves_a_task_running) {
  spawn<writes_late>(on(1), arguments.at(0));
  co_return;
}

}  // namespace
