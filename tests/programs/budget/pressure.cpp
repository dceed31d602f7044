// Programs that press on the memory budget. Usage: pressure CASE VALUE_BYTES VALUES
// Each checks every value that it reads, and returns how many it read and the most memory that any
// machine's first node ever had resident.
#include <algorithm>
#include <atomic>
#include <map>
#include <mutex>
#include <numeric>
#include <shared_mutex>
#include <thread>
#include <troth/troth.hpp>

#include "resident.hpp"

namespace {

using troth::future;
using troth::spawn;
using Count = std::uint64_t;
using Value = troth::buffer<Count>;

struct Load {
  std::size_t bytes;
  Count values;
};

troth::hints on(Count machine) { return {.place = troth::on_machine(machine), .pinned = true}; }
// Any machine but the consumer's, if there is one.
troth::hints elsewhere(Count index) { return on(1 + index % std::max(1U, troth::machines() - 1)); }

Value produce(std::size_t bytes, Count index) {
  Value value(bytes / sizeof(Count));
  std::fill_n(value.mutable_data(), value.size(), index);
  return value;
}

void check(const Value& value, Count index) {
  if (static_cast<std::size_t>(std::ranges::count(value, index)) != value.size())
    throw troth::error("wrong value");
}

Count consume(Count before, const Value& value, Count index) {
  check(value, index);
  std::this_thread::sleep_for(std::chrono::nanoseconds(value.size() * sizeof(Count)));
  return before + 1;
}

Count add(const std::vector<Count>& counts) {
  return std::accumulate(counts.begin(), counts.end(), Count{0});
}

// One slow consumer reads `values` in the order of order(0), order(1), ...
template <class Order>
future<Count> drain(std::vector<future<Value>> values, const Order& order) {
  future<Count> read = troth::ready<Count>(0);
  for (Count turn = 0; turn < values.size(); ++turn) {
    read = spawn<consume>(on(0), std::move(read), std::move(values[order(turn)]), order(turn));
  }
  return read;
}

template <class Start>
std::vector<future<Value>> start_all(Load load, const Start& start) {
  std::vector<future<Value>> values;
  for (Count index = 0; index < load.values; ++index) values.push_back(start(index));
  return values;
}

std::vector<future<Value>> placed_producers(Load load) {
  return start_all(load, [&](Count index) { return spawn<produce>(elsewhere(index), load.bytes, index); });
}

future<Count> in_order(Load load) { return drain(placed_producers(load), std::identity()); }

future<Count> backwards(Load load) {
  return drain(placed_producers(load), [&](Count turn) { return load.values - 1 - turn; });
}

future<Count> shuffled(Load load) {
  constexpr Count prime = 1'000'003;
  return drain(placed_producers(load), [&](Count turn) { return turn * prime % load.values; });
}

// Idle machines steal these, and send the values back.
future<Count> unplaced(Load load) {
  return drain(start_all(load, [&](Count index) { return spawn<produce>(load.bytes, index); }),
               std::identity());
}

void produce_into(troth::promise<Value> value, std::size_t bytes, Count index) {
  value.set_value(produce(bytes, index));
}

// The values' home is the consumer's machine.
future<Count> promised(Load load) {
  const auto start = [&](Count index) {
    troth::promise<Value> promise;
    future<Value> value = promise.get_future();
    spawn<produce_into>(elsewhere(index), std::move(promise), load.bytes, index);
    return value;
  };
  return drain(start_all(load, start), std::identity());
}

Value produce_from(const Value& source, Count index) { return produce(source.size() * sizeof(Count), index); }

// Each producer reads as much as it writes, but frees nothing.
future<Count> shared_input(Load load) {
  const future<Value> source = spawn<produce>(load.bytes, 0);
  return drain(
      start_all(load, [&](Count index) { return spawn<produce_from>(elsewhere(index), source, index); }),
      std::identity());
}

future<Count> two_stages(Load load) {
  const auto start = [&](Count index) {
    return spawn<produce_from>(elsewhere(index + 1), spawn<produce>(elsewhere(index), load.bytes, index),
                               index);
  };
  return drain(start_all(load, start), std::identity());
}

// The consumers do not wait for each other, only for a worker.
future<Count> many_consumers(Load load) {
  std::vector<future<Count>> reads;
  for (future<Value>& value : placed_producers(load))
    reads.push_back(spawn<consume>(on(0), 0, std::move(value), reads.size()));
  return spawn<add>(reads);
}

troth::task<Count> await_in_turn(std::vector<future<Value>> values) {
  Count read = 0;
  for (future<Value>& value : values) {
    const Value arrived = co_await std::move(value);
    value = {};
    read = consume(read, arrived, read);
  }
  co_return read;
}

future<Count> awaited(Load load) { return spawn<await_in_turn>(on(0), placed_producers(load)); }

// One task makes every value, so it has to wait in mid-run.
future<Count> one_loop(Load load) {
  future<Count> read = troth::ready<Count>(0);
  for (Count index = 0; index < load.values; ++index) {
    read = spawn<consume>(on(0), std::move(read), troth::ready(produce(load.bytes, index)), index);
  }
  return read;
}

// What the tasks of a node with one worker may share, since they run one at a time.
Count scratch = 0;
std::mutex scratch_lock;

Count consume_with_scratch(Count before, const Value& value, Count index) {
  const std::lock_guard hold(scratch_lock);
  scratch = index;
  return consume(before, value, scratch);
}

template <bool Locks>
future<Count> loop_with_scratch(Load load) {
  future<Count> read = troth::ready<Count>(0);
  for (Count index = 0; index < load.values; ++index) {
    std::unique_lock hold(scratch_lock, std::defer_lock);
    if (Locks) hold.lock();
    scratch = index;
    Value value(load.bytes / sizeof(Count));
    std::fill_n(value.mutable_data(), value.size(), scratch);
    read = spawn<consume_with_scratch>(std::move(read), troth::ready(std::move(value)), index);
  }
  return read;
}

struct SpinLock {
  void lock() {
    while (taken.test_and_set()) std::this_thread::yield();
  }
  void unlock() { taken.clear(); }

  std::atomic_flag taken;
};

template <class Lock>
Lock library;

template <class Lock>
Count consume_under_lock(Count before, const Value& value, Count index) {
  const Count read = consume(before, value, index);
  std::this_thread::sleep_for(std::chrono::milliseconds(std::is_same_v<Lock, SpinLock> ? 20 : 5));
  const std::lock_guard hold(library<Lock>);
  return read;
}

// It holds the lock that its consumers take, for each allocation or else throughout.
template <bool Throughout, class Lock = std::mutex>
future<Count> locked_loop(Load load) {
  future<Count> read = troth::ready<Count>(0);
  std::unique_lock hold(library<Lock>, std::defer_lock);
  for (Count index = 0; index < load.values; ++index) {
    if (!hold) hold.lock();
    Value value = produce(load.bytes, index);
    if (!Throughout) hold.unlock();
    read = spawn<consume_under_lock<Lock>>(std::move(read), std::move(value), index);
  }
  return read;
}

Count start_late() {
  std::this_thread::sleep_for(std::chrono::seconds(9));
  return 0;
}

// Only a thread of its own wants the lock, while its consumers take long to begin.
future<Count> watched_loop(Load load) {
  future<Count> read = spawn<start_late>();
  std::jthread watcher;
  const std::lock_guard hold(library<std::mutex>);
  watcher = std::jthread([] { const std::lock_guard look(library<std::mutex>); });
  for (Count index = 0; index < load.values; ++index)
    read = spawn<consume>(std::move(read), produce(load.bytes, index), index);
  return read;
}

future<Count> read_a_file(Load load, future<Count> read) {
  const std::lock_guard hold(library<std::mutex>);
  for (Count index = 0; index < load.values; ++index)
    read = spawn<consume>(on(1), std::move(read), troth::ready(produce(load.bytes, index)), index);
  return read;
}

// One loop waits for the other's lock, while their consumers take long to begin on another machine.
future<Count> remote_consumers(Load load) {
  const future<Count> start = spawn<start_late>(on(1));
  return spawn<add>(
      std::vector{spawn<read_a_file>(on(0), load, start), spawn<read_a_file>(on(0), load, start)});
}

Count read_three(const Value& first, const Value& second, const Value& third, std::array<Count, 3> indexes) {
  check(first, indexes[0]);
  check(second, indexes[1]);
  check(third, indexes[2]);
  return 3;
}

// Every value is read three times, beside two others, by tasks on a machine that is home to none.
future<Count> three_inputs(Load load) {
  const std::vector<future<Value>> values = placed_producers(load);
  std::vector<future<Count>> reads;
  for (Count index = 0; index < load.values; ++index) {
    const std::array indexes{index, (index + 1) % load.values, (index + 3) % load.values};
    reads.push_back(
        spawn<read_three>(on(0), values[indexes[0]], values[indexes[1]], values[indexes[2]], indexes));
  }
  return spawn<add>(reads);
}

Count read_all(const std::vector<Value>& values) {
  for (Count index = 0; index < values.size(); ++index) check(values[index], index);
  return values.size();
}

future<Count> all_live(Load load) { return spawn<read_all>(on(0), placed_producers(load)); }

struct List {
  std::vector<char> bytes;
  future<List> rest;
};

// Values too small to ask the budget.
future<Count> grow_list(Load load, future<List> list, Count length) {
  if (length == load.values) return troth::ready(length);
  return spawn<grow_list>(load, troth::ready(List{std::vector<char>(load.bytes), std::move(list)}),
                          length + 1);
}

future<Count> small_values(Load load) { return spawn<grow_list>(load, future<List>(), 0); }

constexpr std::size_t parts = 2000;

List make_list(std::size_t bytes) {
  List head;
  for (std::size_t part = 0; part < parts; ++part)
    head = {std::vector<char>(bytes), troth::ready(std::move(head))};
  return head;
}

// Too few for their table to be worth asking the budget for.
std::vector<Value> make_buffers(std::size_t bytes) {
  std::vector<Value> buffers;
  for (Count index = 0; index < 100; ++index) buffers.push_back(produce(bytes, index));
  return buffers;
}

template <class Whole>
Count count_slowly(Count before, const Whole& /*whole*/) {
  std::this_thread::sleep_for(std::chrono::milliseconds(5));
  return before + 1;
}

// Each producer makes much, in small parts.
template <auto Make>
future<Count> in_small_parts(Load load) {
  future<Count> read = troth::ready<Count>(0);
  for (Count index = 0; index < load.values; ++index)
    read = spawn<count_slowly<decltype(Make(0))>>(std::move(read), spawn<Make>(load.bytes));
  return read;
}

future<Count> pass_one(std::size_t bytes, Count index) {
  return spawn<consume>(on(0), 0, produce(bytes, index), index);
}

// The values travel as arguments, each from a task of its own.
future<Count> as_arguments(Load load) {
  std::vector<future<Count>> reads;
  for (Count index = 0; index < load.values; ++index)
    reads.push_back(spawn<pass_one>(elsewhere(index), load.bytes, index));
  return spawn<add>(reads);
}

future<Count> pass_all(Load load) {
  std::vector<future<Count>> reads;
  for (Count index = 0; index < load.values; ++index) reads.push_back(pass_one(load.bytes, index));
  return spawn<add>(reads);
}

future<Count> arguments_in_a_loop(Load load) { return spawn<pass_all>(elsewhere(0), load); }

// Most of the budget is used for promises, which are freed, and then for one value.
future<Count> after_promises(Load load) {
  constexpr auto fill = [](std::size_t bytes) {
    std::vector<future<void>> promises;
    while (promises.size() < bytes / 200) promises.push_back(troth::ready());
    return Count{0};
  };
  return spawn<consume>(0, spawn<produce>(load.bytes, spawn<fill>(load.bytes)), 0);
}

// Each round fills `bytes` with larger values, and keeps every fourth, so that no later one fits between.
Count shift_sizes(Load load) {
  std::vector<Value> kept;
  std::size_t kept_bytes = 0;
  for (std::size_t round = 0, size = 8 << 10; round < load.values; ++round, size *= 4) {
    std::vector<Value> made((load.bytes - kept_bytes) / size);
    for (Value& value : made) value = produce(size, size);
    for (std::size_t index = 0; index < made.size(); index += 4, kept_bytes += size)
      kept.push_back(std::move(made[index]));
  }
  for (const Value& value : kept) check(value, value.size() * sizeof(Count));
  return load.values;
}

future<Count> shifting(Load load) { return spawn<shift_sizes>(load); }

// A binary recursion with `values` leaves, whose every call names a machine.
future<Count> placed_recursion(Load load) {
  if (load.values == 1) return troth::ready<Count>(1);
  const auto half = [&](Count machine) {
    return spawn<placed_recursion>({.place = troth::on_machine(machine)},
                                   Load{load.bytes * 3 + machine, load.values / 2});
  };
  return spawn<add>(std::vector{half(load.bytes % 7), half(load.bytes % 7 + 1)});
}

void spin_briefly() {
  for (const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(5);
       std::chrono::steady_clock::now() < end;) {
  }
}

// One loop spawns small tasks faster than they run.
future<Count> small_spawns(Load load) {
  for (Count index = 0; index < load.values; ++index) spawn<spin_briefly>();
  return troth::ready(load.values);
}

Count count_briefly(Count before, Count more) {
  spin_briefly();
  return before + more;
}

// The spawns are every second promise that the loop makes.
future<Count> spawns_and_values(Load load) {
  future<Count> count = troth::ready<Count>(0);
  for (Count index = 0; index < load.values; ++index)
    count = spawn<count_briefly>(std::move(count), troth::ready<Count>(1));
  return count;
}

Count read_row(Count before, const Value& row, Count index) {
  check(row, index);
  for (int turn = 0; turn < 20; ++turn) spin_briefly();
  return before + 1;
}

Value renew(const Value& state, Count read) {
  Value next = produce(state.size() * sizeof(Count), read);
  std::this_thread::sleep_for(std::chrono::milliseconds(3));
  return next;
}

Count first_of(const Value& state) { return state[0]; }

// Small values feed a chain whose every hundredth step copies a large state.
future<Count> swelling_chain(Load load) {
  future<Value> state = troth::ready(produce(4 << 20, 0));
  future<Count> read = troth::ready<Count>(0);
  for (Count index = 0; index < load.values; ++index) {
    read = spawn<read_row>(on(0), read, spawn<produce>(on(0), load.bytes, index), index);
    if (index % 100 != 99) continue;
    state = spawn<renew>(on(0), state, read);
    read = spawn<first_of>(on(0), state);
  }
  return read;
}

future<Count> take_steps(Count steps, future<Count> count) {
  return steps == 0 ? count : spawn<take_steps>(steps - 1, spawn<count_briefly>(std::move(count), 1));
}

// Each step spawns its work and the next step, which does not wait for that work.
future<Count> steps_ahead(Load load) { return spawn<take_steps>(load.values, troth::ready<Count>(0)); }

std::vector<future<Count>> spawn_a_hundred(const future<Count>& gate) {
  static std::shared_mutex table;
  std::vector<future<Count>> counts;
  while (counts.size() < 100) {
    const std::lock_guard hold(table);
    counts.push_back(spawn<count_briefly>(gate, 1));
  }
  return counts;
}

// Its tasks flood a budget that other live data has half filled.
troth::task<Count> flood(Load load) {
  std::vector<Value> live;
  while (live.size() < load.bytes >> 20) live.push_back(produce(1 << 20, 0));
  troth::promise<Count> gate;
  std::vector<future<std::vector<future<Count>>>> groups;
  while (groups.size() < load.values / 100) groups.push_back(spawn<spawn_a_hundred>(gate.get_future()));
  for (const auto& group : groups) co_await group;
  gate.set_value(0);
  Count count = 0;
  for (const auto& group : groups) count += co_await spawn<add>(co_await group);
  co_return count;
}

future<Count> locked_spawns(Load load) { return spawn<flood>(load); }

std::atomic<bool> has_counted;

Count await_the_count() {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(15);
  for (; !has_counted; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    if (std::chrono::steady_clock::now() > deadline) throw troth::error("the coroutine is still held");
  }
  return 0;
}

Count successor(Count count) { return count + 1; }

// It has one child at a time, beside much live data and many tasks that wait for its end.
troth::task<Count> await_each_child(Load load) {
  const troth::buffer<char> live(load.bytes);
  troth::promise<Count> end;
  future<Count> waiting = end.get_future();
  for (Count task = 0; task < load.values; ++task) waiting = spawn<successor>(waiting);
  const future<Count> beside = spawn<await_the_count>();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  for (Count count = 0; count < load.values;) count = co_await spawn<successor>(count);
  has_counted = true;
  end.set_value(0);
  co_await beside;
  co_return co_await waiting;
}

future<Count> one_child_at_a_time(Load load) { return spawn<await_each_child>(load); }

void read_list(const List& /*list*/) {}

// A checkpoint waits for it, and meanwhile keeps every task and value of the old epoch that it spawns.
future<Count> long_spawner(Load load) {
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  for (Count index = 0; index < load.values; ++index) {
    spawn<read_list>(troth::ready(List{std::vector<char>(load.bytes), {}}));
    if (index % 1000 == 0) std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return troth::ready(load.values);
}

struct Ring {
  Value value;
  future<Ring> next;
};

future<Count> cycles(Load load) {
  troth::promise<Ring> ring({.label = "ring"});
  ring.set_value({produce(load.bytes, 0), ring.get_future()});
  return spawn<cycles>(load);
}

troth::task<std::string> summarize(Count read) {
  Count most = 0;
  for (Count machine = 0; machine < troth::machines(); ++machine)
    most = std::max(most, co_await spawn<peak_resident_bytes>(on(machine)));
  co_return std::to_string(read) + " " + std::to_string(most);
}

future<std::string> root(const std::vector<std::string>& arguments) {
  const std::map<std::string, future<Count> (*)(Load)> cases{
      {"in_order", in_order},
      {"backwards", backwards},
      {"shuffled", shuffled},
      {"unplaced", unplaced},
      {"promised", promised},
      {"shared_input", shared_input},
      {"two_stages", two_stages},
      {"many_consumers", many_consumers},
      {"awaited", awaited},
      {"one_loop", one_loop},
      {"watched_loop", watched_loop},
      {"locked_allocations", locked_loop<false>},
      {"locked_loop", locked_loop<true>},
      {"spin_lock", locked_loop<false, SpinLock>},
      {"shared_lock", locked_loop<true, std::shared_mutex>},
      {"remote_consumers", remote_consumers},
      {"scratch", loop_with_scratch<false>},
      {"locked_scratch", loop_with_scratch<true>},
      {"three_inputs", three_inputs},
      {"all_live", all_live},
      {"small_values", small_values},
      {"lists", in_small_parts<make_list>},
      {"small_buffers", in_small_parts<make_buffers>},
      {"spawns_and_values", spawns_and_values},
      {"steps_ahead", steps_ahead},
      {"swelling_chain", swelling_chain},
      {"locked_spawns", locked_spawns},
      {"one_child_at_a_time", one_child_at_a_time},
      {"arguments", as_arguments},
      {"arguments_in_a_loop", arguments_in_a_loop},
      {"after_promises", after_promises},
      {"shifting", shifting},
      {"placed_recursion", placed_recursion},
      {"small_spawns", small_spawns},
      {"long_spawner", long_spawner},
      {"cycles", cycles}};
  return spawn<summarize>(
      cases.at(arguments.at(0))({std::stoull(arguments.at(1)), std::stoull(arguments.at(2))}));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
