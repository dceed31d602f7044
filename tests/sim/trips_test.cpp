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

Settings often_restored_among(std::uint32_t domains) {
  Settings settings = unruly(domains);
  settings.checkpoint_interval = 200us;
  settings.faults.ended_attempts = 3;
  return settings;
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
  run_seeds(30, often_restored_among(3), program_of<read_a_list<21>>(list_sum, 3));
}

future<Number> add_ready_values(const Arguments& /*unused*/) {
  return spawn<add_up>(pinned_to(1), std::vector{ready<Number>(1), ready<Number>(2), ready<Number>(4)});
}

TEST(Carried, ATaskBringsItsReadyInputs) { expect_attaches(program_of<add_ready_values>(7, 2), 0); }

}  // namespace
}  // namespace troth::sim
