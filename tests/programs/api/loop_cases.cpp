// Parallel loops that are long or repeated, and so take the quick paths.
#include <xmmintrin.h>

#include <cfenv>
#include <numeric>
#include <thread>

#include "cases.hpp"

namespace {

// Neither associative nor commutative, so any other order gives another word.
std::uint64_t entangle(std::uint64_t left, std::uint64_t right) {
  return (left ^ left >> 29) * 0x9E3779B97F4A7C15 + right;
}

std::uint64_t by_halves(long begin, long end) {
  const long middle = begin + (end - begin) / 2;
  return end - begin == 1 ? begin : entangle(by_halves(begin, middle), by_halves(middle, end));
}

std::uint64_t own_index(long index) { return index; }

std::uint64_t slow_at(long index, long slow) {
  if (index == slow) std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return index;
}

CASE(a_reduction_keeps_its_order_at_every_length) {
  for (long count = 1; count < 70; ++count)
    expect_equal(co_await troth::parallel_reduce<own_index, entangle>({-3, count - 3, 100}),
                 by_halves(-3, count - 3));
  for (const long count : {300, 1000, 10'001, 123'457})
    expect_equal(co_await troth::parallel_reduce<own_index, entangle>({0, count}), by_halves(0, count));
}

CASE(a_loop_that_turns_slow_gives_the_same) {
  std::vector<std::uint64_t> all(300);
  std::iota(all.begin(), all.end(), 0);
  for (const long slow : {-1, -1, 0, -1, -1, 137, -1, -1, 299}) {
    expect_equal(co_await troth::parallel_reduce<slow_at, entangle>({0, 300}, slow), by_halves(0, 300));
    expect(co_await troth::parallel_for<slow_at>({0, 300}, slow) == all);
  }
}

std::string spelt(long index) { return std::to_string(index); }
bool is_third(long index) { return index % 3 == 0; }

template <auto Body>
task<> expect_in_order(long count, long grain) {
  const auto results = co_await troth::parallel_for<Body>({-5, count - 5, grain});
  long index = -5;
  expect(std::ranges::all_of(results, [&](const auto& result) { return result == Body(index++); }));
  expect_equal(index, count - 5);
}

CASE(many_results_come_in_order) {
  co_await expect_in_order<own_index>(100'003, 999);
  co_await expect_in_order<own_index>(100'003, 0);
  co_await expect_in_order<spelt>(10'001, 999);
  co_await expect_in_order<is_third>(300'001, 9999);
}

// It makes no call, and the first index alone divides by zero.
long sees_the_flag(long index) {
  const volatile double inverse = 1 / static_cast<double>(index);
  return (_MM_GET_EXCEPTION_STATE() & _MM_EXCEPT_DIV_ZERO) != 0 && inverse != 0 ? 1 : 0;
}

long is_flushed_then_flushes(long /*index*/) {
  const bool was = _MM_GET_FLUSH_ZERO_MODE() != 0;
  _MM_SET_FLUSH_ZERO_MODE(was ? _MM_FLUSH_ZERO_OFF : _MM_FLUSH_ZERO_ON);
  return was ? 1 : 0;
}

CASE(no_call_in_a_loop_sees_the_flags_or_the_mode_of_another) {
  expect_equal(co_await troth::parallel_reduce<sees_the_flag, add>({0, 100, 100}), 1);
  expect_equal(sum(co_await troth::parallel_for<sees_the_flag>({0, 100, 100})), 1);
  expect_equal(co_await troth::parallel_reduce<is_flushed_then_flushes, add>({0, 100, 100}), 0);
  expect_equal(sum(co_await troth::parallel_for<is_flushed_then_flushes>({0, 100, 100})), 0);
}

thread_local long calls_so_far = 0;

double counts_its_calls(long index) {
  ++calls_so_far;
  return index == 0 ? 1 / static_cast<double>(index) : static_cast<double>(calls_so_far);
}

CASE(a_call_that_writes_memory_is_not_made_twice) {
  expect_equal((co_await troth::parallel_for<counts_its_calls>({0, 100, 100})).back(), 100);
}

long refuses_the_middle(long index) {
  if (index >= 150) throw std::range_error("at " + std::to_string(index) + '.');
  return index;
}

CASE(an_error_in_a_loop_names_the_line_that_started_it) {
  for (int round = 0; round < 3; ++round) {
    expect_mentions(co_await error_of(troth::parallel_reduce<refuses_the_middle, add>({0, 300})),
                    {"at 150.", "refuses_the_middle", "loop_cases.cpp"});
  }
}

}  // namespace
