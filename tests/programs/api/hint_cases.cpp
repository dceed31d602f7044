// Priorities, places and teams. Only a pinned task is sure to stay where it was placed.
#include <set>

#include "cases.hpp"

namespace {

using troth::anywhere;
using troth::machines;
using troth::nodes;
using troth::on_machine;
using troth::on_node;
using troth::part;

future<std::uint32_t> node_at(troth::place place) {
  return spawn<node_index>({.place = place, .pinned = true});
}

SPECIAL_CASE(cluster_has_shape) {
  expect_equal(machines(), std::stoul(arguments.at(0)));
  expect_equal(nodes(), std::stoul(arguments.at(1)));
  expect_equal(troth::cores(), std::stoul(arguments.at(2)));
  co_return;
}

CASE(nodes_and_machines_are_numbered_modulo_their_count) {
  const std::uint32_t each = nodes() / machines();
  for (std::uint32_t index = 0; index < 2 * nodes() + 1; ++index) {
    expect_equal(co_await node_at(on_node(index)), index % nodes());
    expect_equal(co_await node_at(on_machine(index)) / each, index % machines());
  }
}

CASE(tiles_cycle_over_the_squarest_grid_of_machines) {
  const std::uint32_t count = machines();
  const std::uint32_t each = nodes() / count;
  std::set<std::uint32_t> all;
  std::set<std::uint32_t> first_row;
  for (std::uint32_t row = 0; row < count; ++row) {
    for (std::uint32_t column = 0; column < count; ++column) {
      const std::uint32_t machine = co_await node_at(troth::tile(row, column)) / each;
      expect_equal(co_await node_at(troth::tile(row + count, column + 2 * count)) / each, machine);
      all.insert(machine);
      if (row == 0) first_row.insert(machine);
    }
  }
  if (count == 1 || count == 2 || count == 4) expect_equal(all.size(), count);
  if (count == 4) expect_equal(first_row.size(), 2);
}

std::uint32_t busy_node_index() {
  for (volatile int turn = 0; turn < 20'000;) turn = turn + 1;
  return troth::this_node();
}

CASE(pinned_tasks_are_never_stolen) {
  std::vector<future<std::uint32_t>> where(1000);
  for (auto& one : where) one = spawn<busy_node_index>(on(1));
  for (const auto& one : where) expect_equal(co_await one, 1 % nodes());
}

future<std::uint32_t> child_node(troth::place place) { return node_at(place); }

CASE(a_place_is_inherited_and_anywhere_stays_put) {
  const std::uint32_t last = nodes() - 1;
  expect_equal(co_await spawn<child_node>(on(last), troth::place()), last);
  expect_equal(co_await spawn<child_node>(on(last), anywhere()), last);
  expect_equal(co_await spawn<child_node>(on(last), on_node(0)), 0);
}

struct TeamView {
  std::uint32_t started_on;
  std::uint32_t size;
  future<std::uint32_t> size_for_child;
  std::vector<future<std::uint32_t>> members;  // one more than there are
};

TeamView view_team() {
  TeamView view{troth::this_node(), nodes(), spawn<nodes>(), {}};
  for (std::uint32_t index = 0; index <= nodes(); ++index) view.members.push_back(node_at(on_node(index)));
  return view;
}

future<TeamView> view_part(std::uint32_t index, std::uint32_t count) {
  return spawn<view_team>({.team = part(index, count), .pinned = true});
}

CASE(parts_divide_a_team_equally) {
  for (std::uint32_t count = 2; count <= nodes(); ++count) {
    if (nodes() % count != 0) continue;
    const std::uint32_t size = nodes() / count;
    for (std::uint32_t index = 0; index < count; ++index) {
      const TeamView view = co_await view_part(index, count);
      expect_equal(view.started_on, index * size);
      expect_equal(view.size, size);
      expect_equal(co_await view.size_for_child, size);
      for (std::uint32_t i = 0; i <= size; ++i)
        expect_equal(co_await view.members[i], index * size + i % size);
    }
  }
}

SPECIAL_CASE(the_only_part_starts_on_the_first_node) {
  const future<TeamView> view = spawn<view_part>({.place = on_node(1), .pinned = true}, 0U, 1U);
  expect_equal((co_await view).started_on, 0);
}

CASE(parts_nest_and_are_never_empty) {
  const TeamView last = co_await spawn<view_part>({.team = part(1, 2)}, 999U, 1000U);
  expect_equal(last.size, 1);
  expect_equal(last.started_on, nodes() - 1);
  expect(!refusal_of([] { (void)part(2, 2); }).empty() && !refusal_of([] { (void)part(0, 0); }).empty());
}

long next_turn() {
  static long turns = 0;
  return turns++;
}

long turn_after(long /*gate*/) { return next_turn(); }

struct Turn {
  future<long> number;
};

Turn inherits_priority(future<long> gate) { return {spawn<turn_after>(gate)}; }

// Requires: one worker.
SPECIAL_CASE(smaller_priorities_run_first) {
  const std::vector<std::int64_t> priorities = {5, INT64_MAX, -1, 0, INT64_MIN, 1L << 40, -7, 6};
  promise<long> gate;
  std::map<std::int64_t, future<long>> turns;
  for (const std::int64_t priority : priorities) {
    turns[priority] =
        priority % 2 == 0 ? spawn<turn_after>({.priority = priority}, gate.get_future()) : future<long>();
    if (turns[priority].valid()) continue;
    const Turn turn = co_await spawn<inherits_priority>({.priority = priority}, gate.get_future());
    turns[priority] = turn.number;
  }
  gate.set_value(0);
  long wanted = 0;
  for (const auto& [priority, turn] : turns) expect_equal(co_await turn, wanted++);
}

}  // namespace
