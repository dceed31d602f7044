// How many attaches a reader of tiny values needs.
#include "scenario.hpp"

namespace troth::sim {
namespace {

using Number = std::uint64_t;

std::uint64_t attaches_seen = 0;

// Fails if a run without faults has more than `most` attaches.
void expect_attaches(Program program, std::uint64_t most) {
  program.watch = [most](const Sighting& seen) {
    expect(!seen.is_attach || ++attaches_seen <= most, "there were too many attaches");
    return 0ns;
  };
  run_seeds(1, 5, [&](std::uint64_t seed) {
    attaches_seen = 0;
    return simulate({.seed = seed, .domains = 2}, program);
  });
}

struct ListLink {
  Number number;
  future<ListLink> next;
};
constexpr Number list_length = 160;

// The second reader's handles have come through the first.
task<Number> walk(future<ListLink> rest, Number handed_on_at) {
  Number sum = 0;
  for (Number place = 0; rest.valid(); ++place) {
    if (place == handed_on_at) co_return sum + co_await spawn<walk>(pinned_to(2), rest, list_length);
    const ListLink link = co_await std::move(rest);
    sum += link.number;
    rest = link.next;
  }
  co_return sum;
}

template <Number HandedOnAt>
future<Number> read_a_list(const Arguments& /*unused*/) {
  future<ListLink> head;
  for (Number i = 0; i < list_length; ++i) head = ready(ListLink{i, head});
  return spawn<walk>(pinned_to(1), head, HandedOnAt);
}
constexpr Number list_sum = list_length * (list_length - 1) / 2;

TEST(Carried, AListTakesOneAttachForManyLinks) {
  expect_attaches(program_of<read_a_list<list_length>>(list_sum, 2), list_length / 16 + 1);
}

TEST(Carried, AHandleFromTheMiddleOfAnImageCanBePassedOn) {
  run_seeds(30, often_restored(3), program_of<read_a_list<21>>(list_sum, 3));
}

future<Number> add_ready_values(const Arguments& /*unused*/) {
  return spawn<add_up>(pinned_to(1), std::vector{ready<Number>(1), ready<Number>(2), ready<Number>(4)});
}

TEST(Carried, ATaskBringsItsReadyInputs) { expect_attaches(program_of<add_ready_values>(7, 2), 0); }

constexpr Number strokes = 20;

task<> return_strokes(std::vector<future<Number>> served, std::vector<promise<Number>> returned) {
  for (Number i = 0; i < strokes; ++i) returned[i].set_value(co_await served[i] + 1);
}

task<Number> rally(const Arguments& /*unused*/) {
  std::vector<promise<Number>> serves;
  std::vector<promise<Number>> returns;
  std::vector<future<Number>> served;
  std::vector<future<Number>> returned;
  for (Number i = 0; i < strokes; ++i) {
    served.push_back(serves.emplace_back().get_future());
    returned.push_back(returns.emplace_back(promise_options{.place = on_machine(1)}).get_future());
  }
  spawn<return_strokes>(pinned_to(1), served, std::move(returns));
  Number count = 0;
  for (Number i = 0; i < strokes; ++i) {
    serves[i].set_value(count + 1);
    count = co_await returned[i];
  }
  co_return count;
}

TEST(Subscribed, ARallyNeedsNoAttach) { expect_attaches(program_of<rally>(2 * strokes, 2), 0); }

TEST(Subscribed, AValueMayOvertakeItsTask) {
  const Program program = delaying(program_of<rally>(2 * strokes, 2), Topic::task, 2ms);
  EXPECT_GT(run_seeds(30, often_restored(2), program)[Probe::subscriptions], 0U);
}

constexpr Number long_loop = 1000;

Number one() { return 1; }

// Every other result is dropped unread.
template <Number Reader>
future<Number> gather_a_long_loop(const Arguments& /*unused*/) {
  std::vector<future<Number>> ones;
  for (Number i = 0; i < long_loop; ++i) {
    spawn<one>(pinned_to(1));
    ones.push_back(spawn<one>({.place = on_machine(1)}));
  }
  return spawn<add_up>(pinned_to(Reader), ones);
}

TEST(Subscribed, ALongLoopAttachesOnlyToItsFirstResults) {
  expect_attaches(program_of<gather_a_long_loop<0>>(long_loop, 2 * long_loop + 2), 128);
}

TEST(Subscribed, TheResultsOfALongLoopMayBeReadAnywhere) {
  run_seeds(5, often_restored(3), program_of<gather_a_long_loop<0>>(long_loop, 2 * long_loop + 2));
  run_seeds(5, often_restored(3), program_of<gather_a_long_loop<2>>(long_loop, 2 * long_loop + 2));
}

Number throw_at_length() {
  spend(1ms);
  throw std::runtime_error(std::string(2000, 'x'));
}

task<Number> count_letters(future<Number> failing) {
  try {
    co_return co_await failing;
  } catch (const error& caught) {
    co_return std::string_view(caught.what()).find_first_not_of('x');
  }
}

future<Number> read_a_long_error(const Arguments& /*unused*/) {
  return spawn<count_letters>(pinned_to(1), spawn<throw_at_length>(pinned_to(0)));
}

TEST(Subscribed, AValueThatIsNotTinyIsFetched) {
  for (const Duration delay : {0ms, 5ms}) {
    const Program program = delaying(program_of<read_a_long_error>(2000, 3), Topic::task, delay);
    EXPECT_GT(run_seeds(10, unruly(2), program)[Probe::subscriptions], 0U);
  }
}

}  // namespace
}  // namespace troth::sim
