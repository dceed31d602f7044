// Several awaits in one expression, helpers that await, and what an await must leave unchanged.
#include <xmmintrin.h>

#include <cfenv>
#include <memory>

#include "cases.hpp"

namespace {

long minus(long left, long right) { return left - right; }

CASE(each_await_of_an_expression_gives_its_own_value) {
  const future<long> hundred = spawn<same<long>>(on(1), 100L);
  const future<long> one = spawn<same<long>>(on(2), 1L);
  expect_equal(co_await hundred + co_await one, 101);
  expect_equal(minus(co_await spawn<same<long>>(100L), co_await spawn<same<long>>(1L)), 99);
  expect_equal(co_await ready(1.5) * static_cast<double>(co_await ready(2L)), 3.0);
  const std::pair both{co_await ready(std::string(99, 'a')), co_await ready(std::vector{1L, 2L})};
  expect(both.first == std::string(99, 'a') && sum(both.second) == 3);
}

task<long> sum_of_squares(long count) {
  long total = 0;
  for (long i = 1; i <= count; ++i) total += co_await spawn<same<long>>(on(i), i * i);
  co_return total;
}

task<long> counts_down(long left) {
  co_return left == 0 ? co_await ready(0L) : 1 + co_await counts_down(left - 1);
}

task<> add_to(long& total, long term) {
  total += term;
  co_return;
}

task<std::unique_ptr<long>> boxed(future<long> value) { co_return std::make_unique<long>(co_await value); }

CASE(a_coroutine_may_be_awaited_as_a_helper) {
  expect_equal(co_await sum_of_squares(10) - co_await sum_of_squares(3), 385 - 14);
  expect_equal(co_await spawn<sum_of_squares>(10L), 385);
  expect_equal(*co_await boxed(ready(5L)), 5);

  task<long> named = sum_of_squares(2);
  expect_equal(co_await named, 5);
  std::string refusal;
  try {
    co_await named;
  } catch (const troth::error& error) {
    refusal = error.what();
  }
  expect_mentions(refusal, {"twice"});
}

CASE(helpers_use_no_stack_however_many_or_deep) {
  expect_equal(co_await counts_down(100'000), 100'000);
  long total = 0;
  for (long i = 0; i < 300'000; ++i) co_await add_to(total, 1);
  expect_equal(total, 300'000);
}

task<long> throws_after_a_wait() {
  co_await spawn<same<long>>(on(1), 1L);
  throw std::out_of_range("row 7");
}

CASE(a_helpers_exception_reaches_its_caller_unchanged) {
  std::string caught;
  try {
    co_await throws_after_a_wait();
  } catch (const std::out_of_range& error) {
    caught = error.what();
  }
  expect_equal(caught, "row 7");
}

struct Link {
  future<Link> next;
};

CASE(a_long_list_that_was_read_is_dropped_without_stack) {
  future<Link> head;
  for (long i = 0; i < 200'000; ++i) head = ready(Link{head});
  long length = 0;
  for (const future<Link>* at = &head; at->valid(); at = &(co_await *at).next) ++length;
  expect_equal(length, 200'000);
}

// Rounding in both units, flushing, and the flags that a program may test.
std::tuple<int, unsigned, int> float_mode() {
  return {std::fegetround(), _mm_getcsr() & ~0x3fU, std::fetestexcept(FE_ALL_EXCEPT)};
}

bool spoils_the_mode() {
  _MM_SET_FLUSH_ZERO_MODE(_MM_FLUSH_ZERO_ON);
  return std::fesetround(FE_UPWARD) + std::feraiseexcept(FE_OVERFLOW | FE_DIVBYZERO) == 0;
}

std::tuple<int, unsigned, int> float_mode_after(bool /*spoilt*/) { return float_mode(); }

CASE(a_tasks_floating_point_mode_is_its_own) {
  const auto usual = float_mode();
  expect(usual == std::tuple(FE_TONEAREST, 0x1f80U, FE_INEXACT));
  std::fesetround(FE_DOWNWARD);
  const auto own = float_mode();
  for (long i = 0; i < 40; ++i) {
    expect(co_await spawn<float_mode_after>(on(i), spawn<spoils_the_mode>(on(i))) == usual);
    expect(float_mode() == own);
  }
}

long refuses_the_input() { throw troth::user_error("the mesh is empty"); }

CASE(an_error_for_the_user_arrives_as_written) {
  expect_equal(co_await error_of(spawn<same<long>>(on(1), spawn<refuses_the_input>())), "the mesh is empty");
}

}  // namespace
