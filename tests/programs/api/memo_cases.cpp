// Tables, droppable tasks and first_of.
#include "cases.hpp"

namespace {

future<long> choose(const troth::memo& table, long of, long count) {
  if (count == 0 || count == of) return ready(1L);
  return spawn<add>(table.spawn<choose>(table, of - 1, count - 1), table.spawn<choose>(table, of - 1, count));
}

CASE(a_table_ends_a_recursion_that_would_take_years) {
  expect_equal(co_await choose(troth::memo(), 60, 30), 118'264'581'564'861'424);
}

long refuses(const std::string& why) { throw std::domain_error(why); }
task<std::string> ask_in_vain(troth::memo table) { co_return co_await error_of(table.spawn<refuses>("no")); }

CASE(a_tables_error_is_the_same_whoever_asks_first) {
  const std::string message = co_await error_of(troth::memo().spawn<refuses>("no"));
  expect_mentions(message, {"no;", "refuses"});
  expect_equal(co_await spawn<ask_in_vain>(on(1), troth::memo()), message);
}

future<long> roam(long node) { return spawn<roam>(on(node), node + 1); }
task<long> endless_after_two(long index) {
  if (index > 2) co_await roam(0);
  co_return index * 10;
}
bool is_twenty(long value) { return value == 20; }

CASE(trials_that_never_end_are_dropped_after_the_first_good_one) {
  std::vector<future<long>> trials(12);
  for (long index = 0; index < 12; ++index)
    trials[index] = spawn<endless_after_two>({.droppable = true}, index);
  const auto first = co_await troth::first_of<is_twenty>(std::move(trials));
  expect(first && first->index == 2 && first->value == 20);
}

CASE(an_error_before_the_first_good_value_is_the_outcome) {
  const std::vector trials{ready(1L), spawn<refuses>("too soon"), ready(20L)};
  expect_mentions(co_await error_of(troth::first_of<is_twenty>(trials)), {"too soon"});
}

}  // namespace
