// Several results, loops, reductions and member functions.
#include "cases.hpp"

namespace {

std::tuple<long, long, std::string> divide(long dividend, const long& divisor) {
  if (divisor == 0) throw std::domain_error("division by zero");
  return {dividend / divisor, dividend % divisor, "exact"};
}

task<std::pair<long, buffer<long>>> count_from(future<long> first) {
  co_return std::pair(co_await first, counting(10, co_await first));
}

CASE(a_task_may_have_several_results) {
  const auto [quotient, remainder, remark] = troth::spawn_split<divide>(on(1), 17, ready(5L));
  expect_equal(co_await spawn<add>(on(2), quotient, remainder), 5);
  expect_equal(co_await remark, "exact");
  const auto [first, numbers] = troth::spawn_split<count_from>(quotient);
  expect(counts_from(co_await numbers, 3) && co_await first == 3);
  expect_mentions(co_await error_of(std::get<1>(troth::spawn_split<divide>(1, 0))),
                  {"division by zero", "divide"});
}

long scaled(long index, const std::vector<long>& table, long factor) { return table.at(index) * factor; }

void refuses_seven(int index) {
  if (index == 7) throw std::range_error("seven");
}

CASE(a_parallel_loop_gives_its_results_in_order) {
  std::vector<long> table(1000);
  for (long i = 0; long& entry : table) entry = i++;
  for (const std::int64_t grain : {0, 7, 5000}) {
    const std::vector<long> results =
        co_await troth::parallel_for<scaled>({3, 1000, grain}, table, ready(2L));
    expect_equal(results.size(), 997UL);
    for (long i = 3; const long result : results) expect_equal(result, 2 * i++);
  }
  expect((co_await troth::parallel_for<scaled>({5, 2}, table, 1)).empty());
  co_await troth::parallel_for<refuses_seven>({0, 7});
  expect_mentions(co_await error_of(troth::parallel_for<refuses_seven>({0, 100})), {"seven"});
}

std::string letter(int index, const std::string& alphabet) { return alphabet.substr(index, 1); }
std::string bracket(const std::string& left, const std::string& right) { return '(' + left + right + ')'; }

CASE(a_reduction_has_one_order_whatever_its_grain) {
  const std::string wanted = "((a(bc))((de)(fg)))";
  for (const std::int64_t grain : {0, 2, 3, 100})
    expect_equal(co_await troth::parallel_reduce<letter, bracket>({0, 7, grain}, "abcdefg"), wanted);
  std::vector<future<std::string>> terms(7);
  for (int i = 0; i < 7; ++i) terms[i] = spawn<letter>(on(i), i, "abcdefg");
  expect_equal(co_await troth::reduce_futures<bracket>(terms), wanted);
  expect_mentions(co_await error_of(troth::parallel_reduce<letter, bracket>({0, 0}, "")),
                  {"at least one term"});
}

struct Line {
  long slope;
  long offset;

  [[nodiscard]] long at(long x) const noexcept { return slope * x + offset; }
  [[nodiscard]] task<long> at_future(future<long> x) const { co_return at(co_await x); }
};

CASE(a_const_member_function_takes_its_object_first) {
  expect_equal(co_await spawn<&Line::at>(on(1), Line{2, 1}, 10), 21);
  expect_equal(co_await spawn<&Line::at_future>(on(1), ready(Line{2, 1}), spawn<add>(1, 2)), 7);
}

}  // namespace
