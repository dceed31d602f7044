// Aims sets and attaches at the same instant, checks every value and counts which came first.
// Usage: race WAITS, as a job on one node of several workers or on two nodes of one host.
//
// In a round, a setter on node 0 and a reader on the last node walk the same promises by one timetable. The
// setter's delay is steered until each order occurs half of the time. A round starts when the last has been
// checked, so a few cells are reused throughout, and a lost wakeup ends the job as a deadlock.
#include <fmt/format.h>

#include <troth/troth.hpp>

#include "runtime/domain/names.hpp"
#include "runtime/task/worker.hpp"

namespace {

using troth::future;
using troth::promise;
using troth::runtime::Worker;
using troth::runtime::WorkerState;
using Value = std::uint64_t;

struct Style {
  std::uint32_t width;  // inputs of one reading task; 0 for a coroutine that awaits each in turn
  bool home_at_reader;
  bool subscribed = false;  // the futures leave with their attaches made
};
constexpr std::array styles{Style{1, false}, Style{4, true},  Style{16, false}, Style{16, true},
                            Style{8, false}, Style{32, true}, Style{0, true},   Style{0, false, true}};

// All in nanoseconds.
struct Aim {
  double lead = 20'000;  // for the reader to start
  double period = 1000;  // from one reading task to the next
  double delay = 0;      // of the setter behind the reader
};

struct Orders {
  std::int64_t attach_first = 0;
  std::int64_t collided = 0;  // the set came in the middle of the attach
};

struct State {
  std::uint64_t wanted = 0;
  std::uint64_t checked = 0;
  std::uint64_t round = 0;
  Orders total;
  std::int64_t attached_early = 0;  // by the end of the last round
  std::array<Aim, styles.size()> aims;
  std::int64_t start = 0;

  // What the reader saw in the last round.
  Orders at_reader;
  bool began_late = false;
  bool ended_late = false;

  [[nodiscard]] const Style& style() const { return styles.at(round % styles.size()); }
  [[nodiscard]] Aim& aim() { return aims.at(round % styles.size()); }
  [[nodiscard]] std::uint32_t step() const { return std::max(1U, style().width); }
  [[nodiscard]] std::int64_t due(std::uint32_t index) {
    return start + static_cast<std::int64_t>(aim().period * index / step());
  }
};

troth::runtime::Domain& domain() { return Worker::current()->domain(); }
// Between machines a round starts and ends with a trip, which must not be most of it.
std::uint32_t round_size() { return domain().alone() ? 256 : 4096; }
std::int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
troth::hints at_setter() { return {.place = troth::on_node(0), .pinned = true}; }
troth::hints at_reader() { return {.place = troth::on_node(1), .pinned = true}; }
Value value_of(std::uint64_t round, std::uint32_t index) {
  return troth::runtime::child_name(round << 16, index);
}

// Returns how late it is.
std::int64_t spin_until(std::int64_t instant) {
  std::int64_t time = now();
  while (time < instant) time = now();
  return time - instant;
}

Orders orders_at(std::span<WorkerState> threads, const Orders& before = {}) {
  Orders orders{-before.attach_first, -before.collided};
  for (const WorkerState& thread : threads) {
    orders.attach_first += thread.parked.get();
    orders.collided += thread.overtaken.get();
  }
  return orders;
}

void expect(Value value, std::uint64_t round, std::uint32_t index) {
  if (value == value_of(round, index)) return;
  domain().fail(fmt::format("wrong value: promise {} of round {} gave {:#x}", index, round, value));
}

std::uint32_t check(std::uint64_t round, std::uint32_t first, const std::vector<Value>& values) {
  for (const Value value : values) expect(value, round, first++);
  return static_cast<std::uint32_t>(values.size());
}

void set_round(State state, promise<std::string> result);

void conclude(State state, const std::vector<std::uint32_t>& checked, promise<std::string> result) {
  for (const std::uint32_t count : checked) state.checked += count;
  // At a home in another domain the agent decides the order, and the value that it sends says which it was.
  const std::int64_t early = domain().total(&WorkerState::attached_early);
  if (!domain().alone() && !state.style().home_at_reader && !state.style().subscribed)
    state.at_reader = {early - state.attached_early, 0};
  state.attached_early = early;
  troth::spawn<set_round>(at_setter(), state, std::move(result));
}

troth::task<> read_round(State state, std::vector<future<Value>> futures, promise<std::string> result) {
  const std::span<WorkerState> workers = domain().scheduler.worker_threads();
  const Orders before = orders_at(workers);
  std::vector<future<std::uint32_t>> checked;
  std::vector<future<Value>> inputs(state.style().width);
  state.began_late = now() > state.start;
  std::int64_t lateness = 0;
  for (std::uint32_t index = 0; index < round_size(); index += state.step()) {
    std::move(&futures[index], &futures[index] + inputs.size(), inputs.begin());
    lateness = spin_until(state.due(index));
    if (inputs.empty()) {
      expect(co_await std::move(futures[index]), state.round, index);
      ++state.checked;
    } else {
      checked.push_back(troth::spawn<check>(at_reader(), state.round, index, inputs));
    }
  }
  state.ended_late = static_cast<double>(lateness) > state.aim().period;
  state.at_reader = orders_at(workers, before);
  troth::spawn<conclude>(at_reader(), state, checked, std::move(result));
}

// Futures that go to a plain task are not subscribed.
void pass_on_round(State state, const std::vector<future<Value>>& futures, promise<std::string> result) {
  troth::spawn<read_round>(at_reader(), state, futures, std::move(result));
}

void count_and_steer(State& state) {
  const Orders orders = state.at_reader;
  state.total.attach_first += orders.attach_first;
  state.total.collided += orders.collided;

  Aim& aim = state.aim();
  const bool near = domain().alone();
  const double excess = static_cast<double>(orders.attach_first) / round_size() - 0.5;
  const double longest = near ? 1e5 : 1e6;
  aim.lead = std::min(aim.lead * (state.began_late ? 1.04 : 0.99), longest);
  if (!state.began_late) {
    const double shortest = near ? 50 : 1500.0 * state.step();
    aim.period =
        std::clamp(aim.period * (state.ended_late ? 1.02 : 0.99), shortest, near ? 4000 : 2 * shortest);
  }
  aim.delay =
      std::clamp(aim.delay - excess * ((near ? 20 : 40'000) + std::abs(aim.delay) / 16), -aim.lead, longest);
  ++state.round;
}

std::string summary(const State& state) {
  const auto attach_first = static_cast<std::uint64_t>(state.total.attach_first);
  const auto collided = static_cast<std::uint64_t>(state.total.collided);
  return fmt::format(R"({{"waits": {}, "attach_first": {}, "set_first": {}, "collided": {}, "cells": {}}})",
                     state.checked, attach_first, state.checked - attach_first - collided, collided,
                     domain().cells.touched().size());
}

void set_round(State state, promise<std::string> result) {
  if (state.start != 0) count_and_steer(state);
  if (state.checked != state.round * round_size()) domain().fail("a round lost or repeated a read");
  if (state.checked >= state.wanted) return result.set_value(summary(state));

  std::vector<promise<Value>> promises;
  std::vector<future<Value>> futures;
  promises.reserve(round_size());
  futures.reserve(round_size());
  for (std::uint32_t index = 0; index < round_size(); ++index) {
    promises.emplace_back(
        troth::promise_options{.place = troth::on_node(state.style().home_at_reader ? 1 : 0)});
    futures.push_back(promises.back().get_future());
  }
  state.start = now() + static_cast<std::int64_t>(state.aim().lead);
  if (domain().alone() || state.style().subscribed) {
    troth::spawn<read_round>(at_reader(), state, futures, std::move(result));
  } else {
    troth::spawn<pass_on_round>(at_reader(), state, futures, std::move(result));
  }
  futures.clear();
  for (std::uint32_t index = 0; index < round_size(); ++index) {
    const Value value = value_of(state.round, index);
    constexpr Value jitter = 128;
    const std::int64_t delay =
        static_cast<std::int64_t>(state.aim().delay) + static_cast<std::int64_t>(value % jitter);
    if (index % state.step() == 0) spin_until(state.due(index) + delay);
    // It is dropped at once, so that freeing the cell races with the reader too.
    promise<Value>(std::move(promises[index])).set_value(value);
  }
}

future<std::string> root(const std::vector<std::string>& arguments) {
  promise<std::string> result;
  future<std::string> text = result.get_future();
  troth::spawn<set_round>(at_setter(), State{.wanted = std::stoull(arguments.at(0))}, std::move(result));
  return text;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
