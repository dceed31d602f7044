// Ways for a value to reach many nodes of one host, beyond those of `troth-bench hot`.
// Usage: spread tree|stopped_relay BYTES, spread timed BYTES READERS ROUNDS, or spread zipf BYTES VALUES.
// The result is JSON.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <map>
#include <numeric>
#include <random>
#include <thread>
#include <troth/troth.hpp>

#include "resident.hpp"
#include "runtime/domain/overlay.hpp"

namespace {

using troth::future;
using troth::spawn;
using troth::task;
using Value = troth::buffer<std::uint64_t>;

struct Request {
  std::size_t bytes;
  std::size_t count;
  std::size_t rounds;
};

constexpr std::size_t radix = troth::runtime::Overlay::radix;

troth::hints on(std::size_t node) { return {.place = troth::on_node(node), .pinned = true}; }
double now_ms() {
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}
void let_messages_land() { std::this_thread::sleep_for(std::chrono::milliseconds(200 + troth::nodes())); }

template <class T>
std::vector<T> gather(const std::vector<T>& all) {
  return all;
}

Value make_value(std::size_t bytes) {
  Value value(bytes / sizeof(std::uint64_t));
  std::iota(value.mutable_data(), value.mutable_data() + value.size(), 1);
  return value;
}

// Returns when it woke.
double read(const Value& value) {
  const double woke = now_ms();
  std::uint64_t expected = 1;
  if (!std::ranges::all_of(value, [&](std::uint64_t word) { return word == expected++; }))
    throw troth::error("wrong value");
  return woke;
}

double latest(const std::vector<double>& times) { return std::ranges::max(times); }

future<double> read_on_nodes(future<Value> value, std::size_t first, std::size_t count) {
  if (count == 1) return spawn<read>(on(first), value);
  const std::size_t half = count / 2;
  const std::vector halves{spawn<read_on_nodes>(on(first + half), value, first + half, count - half),
                           spawn<read_on_nodes>(on(first), value, first, half)};
  return spawn<latest>(halves);
}

// The handle spreads by halving, so no node sends it to many.
task<std::string> tree(Request request) {
  const future<Value> value = troth::ready(make_value(request.bytes));
  const double start = now_ms();
  const future<double> last = spawn<read_on_nodes>(value, 0, troth::nodes());
  co_return fmt::format(R"({{"ms": {:.1f}}})", co_await last - start);
}

struct Reader {
  future<double> woke;
  pid_t process;
};

Reader attach(future<Value> value, std::size_t readers) {
  std::vector<future<double>> reads(readers);
  for (future<double>& each : reads) each = spawn<read>({.pinned = true}, value);
  return {spawn<latest>(reads), getpid()};
}

// The first go one at a time, so that which of them the home serves directly is known.
task<std::vector<Reader>> attach_all(future<Value> value, std::size_t readers) {
  constexpr std::size_t in_turn = 32;
  const std::size_t nodes = troth::nodes();
  std::vector<future<Reader>> attaching;
  for (std::size_t node = 0; node < nodes; ++node) {
    attaching.push_back(spawn<attach>(on(node), value, (readers + nodes - 1 - node) / nodes));
    if (node < in_turn) co_await attaching.back();
  }
  const future<std::vector<Reader>> all = spawn<gather<Reader>>(attaching);
  const std::vector<Reader>& attached = co_await all;
  let_messages_land();
  co_return attached;
}

// The milliseconds until the last reader of each level of the overlay woke.
task<std::string> timed_round(Request request) {
  troth::promise<Value> value;
  const std::vector<Reader> readers =
      co_await spawn<attach_all>(value.get_future(), std::max<std::size_t>(request.count, troth::nodes()));
  const Value made = make_value(request.bytes);
  const double start = now_ms();
  value.set_value(made);
  let_messages_land();  // asking every node for its time would get in the value's way
  std::vector<future<double>> asked;
  asked.reserve(readers.size());
  for (const Reader& reader : readers) asked.push_back(reader.woke);
  const std::vector<double> woke = co_await spawn<gather<double>>(asked);
  std::vector<double> levels;
  for (std::size_t first = 1; first < woke.size(); first = first * radix + 1) {
    const std::size_t count = std::min(first * radix + 1, woke.size()) - first;
    levels.push_back(std::ranges::max(std::span(woke).subspan(first, count)) - start);
  }
  co_return fmt::format("[{:.1f}]", fmt::join(levels, ", "));
}

// All readers attach before the set. It also reports the peak memory of the home, a relay and a leaf.
task<std::string> timed(Request request) {
  std::vector<std::string> rounds;
  while (rounds.size() < request.rounds) rounds.push_back(co_await spawn<timed_round>(request));
  std::vector<std::uint64_t> sizes;
  for (const std::size_t node : std::array{0U, 1U, troth::nodes() - 1})
    sizes.push_back(co_await spawn<peak_resident_bytes>(on(node)));
  co_return fmt::format(R"({{"ms": [{}], "resident_bytes": [{}]}})", fmt::join(rounds, ", "),
                        fmt::join(sizes, ", "));
}

// Node 2 relays to nodes 17 to 24. It is stopped until all the others have read, so they cannot depend on it.
task<std::string> stopped_relay(Request request) {
  const auto needs_relay = [](std::size_t node) { return node == 2 || (node >= 17 && node <= 24); };
  troth::promise<Value> value;
  const std::vector<Reader> readers = co_await spawn<attach_all>(value.get_future(), troth::nodes());
  kill(readers.at(2).process, SIGSTOP);
  value.set_value(make_value(request.bytes));
  for (std::size_t node = 0; node < readers.size(); ++node) {
    if (!needs_relay(node)) co_await readers[node].woke;
  }
  const double resumed = now_ms();
  kill(readers.at(2).process, SIGCONT);
  std::vector<std::size_t> late;
  for (std::size_t node = 0; node < readers.size(); ++node) {
    if (co_await readers[node].woke > resumed) late.push_back(node);
  }
  co_return fmt::format(R"({{"late": [{}]}})", fmt::join(late, ", "));
}

double wait_for(double start, double last) { return last - start; }

future<double> set_and_read(std::size_t bytes, const std::vector<std::size_t>& nodes) {
  const future<Value> value = troth::ready(make_value(bytes));
  const double start = now_ms();
  std::vector<future<double>> reads;
  reads.reserve(nodes.size());
  for (const std::size_t node : nodes) reads.push_back(spawn<read>(on(node), value));
  return spawn<wait_for>(start, spawn<latest>(reads));
}

// One value at a time, whose chance of k readers goes as k^-2.2: nine in ten have at most four. It reports
// the median time from the set to the last read, on a second pass, when all connections are open.
task<std::string> zipf(Request request) {
  std::vector<double> weights{0};
  for (int readers = 1; readers <= 1000; ++readers) weights.push_back(std::pow(readers, -2.2));
  std::discrete_distribution<std::size_t> reader_count(weights.begin(), weights.end());
  std::map<std::string, std::vector<double>> times;
  for (int pass = 0; pass < 2; ++pass) {
    times.clear();
    std::mt19937_64 random(request.count);
    for (std::size_t value = 0; value < request.count; ++value) {
      std::vector<std::size_t> nodes(reader_count(random));
      std::ranges::generate(nodes, [&] { return random() % troth::nodes(); });
      const double took = co_await spawn<set_and_read>(on(random() % troth::nodes()), request.bytes, nodes);
      times[nodes.size() <= 4 ? "1-4" : nodes.size() <= 32 ? "5-32" : "33+"].push_back(took);
    }
  }
  std::vector<std::string> classes;
  for (auto& [name, each] : times) {
    std::ranges::sort(each);
    classes.push_back(
        fmt::format(R"("{}": {{"values": {}, "ms": {:.3f}}})", name, each.size(), each[each.size() / 2]));
  }
  co_return fmt::format("{{{}}}", fmt::join(classes, ", "));
}

future<std::string> root(const std::vector<std::string>& arguments) {
  const auto number = [&](std::size_t at) { return at < arguments.size() ? std::stoull(arguments[at]) : 1; };
  const Request request{std::stoull(arguments.at(1)), number(2), number(3)};
  const std::string& name = arguments[0];
  if (name == "tree") return spawn<tree>(on(0), request);
  if (name == "timed") return spawn<timed>(on(0), request);
  if (name == "stopped_relay") return spawn<stopped_relay>(on(0), request);
  if (name == "zipf") return spawn<zipf>(on(0), request);
  throw troth::error("the cases are tree, timed, stopped_relay and zipf");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
