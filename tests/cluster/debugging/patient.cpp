// Jobs that stall, crash, print or waste their workers, for the tools that explain such things.
//
// Usage: patient CASE NUMBER [FILE]. A case that stalls does so until FILE exists.
#include <sys/syscall.h>
#include <unistd.h>
#include <cmath>

#include <chrono>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <numeric>
#include <thread>
#include <troth/troth.hpp>

#include "launch/launch.hpp"

using troth::future;
using troth::on_machine;
using troth::promise;
using troth::spawn;

namespace {

std::int64_t skew_nanoseconds = 0;

}  // namespace

// Stand-in machines share their clocks, so TROTH_SKEW_MS sets those of each domain apart.
extern "C" int skewed_clock(clockid_t clock, timespec* time) __asm__("clock_gettime");
int skewed_clock(clockid_t clock, timespec* time) {
  const auto status = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const std::int64_t skewed = time->tv_sec * 1'000'000'000 + time->tv_nsec + skew_nanoseconds;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME)
    *time = {skewed / 1'000'000'000, skewed % 1'000'000'000};
  return status;
}

troth::hints on(std::uint32_t machine) { return {.place = on_machine(machine), .pinned = true}; }

int slow(const std::string& release) {
  while (!std::filesystem::exists(release)) std::this_thread::sleep_for(std::chrono::milliseconds(10));
  return 1;
}
void slow_setter(promise<int> pivot, const std::string& release) { pivot.set_value(slow(release)); }
troth::task<void> patient_setter(promise<int> pivot, future<int> source) { pivot.set_value(co_await source); }
int reader(int value) { return value; }
int total(const std::vector<int>& values) { return std::accumulate(values.begin(), values.end(), 0); }
int nap(int before, int milliseconds) {
  std::this_thread::sleep_for(std::chrono::milliseconds(milliseconds));
  return before + 1;
}

future<int> tick(int count) { return spawn<tick>(nap(count, 10)); }

future<int> readers(future<int> pivot, int count) {
  std::vector<future<int>> values;
  for (int i = 0; i < count; ++i) values.push_back(spawn<reader>(pivot));
  return spawn<total>(values);
}

future<int> readers_everywhere(const future<int>& pivot, int count) {
  std::vector<future<int>> sums;
  for (std::uint32_t machine = 0; machine < troth::machines(); ++machine)
    sums.push_back(spawn<readers>(on(machine), pivot, count));
  return spawn<total>(sums);
}

// Makes and frees promises as fast as it can.
troth::task<void> churn(std::string release) {
  while (!std::filesystem::exists(release)) {
    promise<int> brief({.label = "brief"});
    const future<int> sum = readers(brief.get_future(), 50);
    brief.set_value(1);
    const int value = co_await sum;
    if (value != 50) throw std::runtime_error("the sum is wrong");
  }
}

// The setter keeps its worker, so it stays off the machine's first node, where on() pins the readers' parent.
future<int> stall(int count, const std::string& release) {
  promise<int> pivot({.label = "pivot\033[2J"});
  const future<int> value = pivot.get_future();
  spawn<slow_setter>({.priority = 1, .place = troth::on_node(troth::nodes() - 1), .pinned = true},
                     std::move(pivot), release);
  return readers_everywhere(value, count);
}

int hog(int count, const std::string& release) {
  for (int i = 0; i < count; ++i) spawn<reader>({.pinned = true}, i);
  return slow(release);
}

future<int> far(int hops, const std::string& release) {
  promise<int> relay({.label = "relay"});
  future<int> value = relay.get_future();
  spawn<patient_setter>(on(1), std::move(relay), spawn<slow>(on(2), release));
  for (int hop = 0; hop < hops; ++hop) value = spawn<reader>(on(hop), value);
  return value;
}

future<int> cycle(int apart) {
  promise<int> hen({.label = "hen"});
  promise<int> egg({.label = "egg"});
  const future<int> hen_value = hen.get_future();
  const future<int> egg_value = egg.get_future();
  spawn<patient_setter>(on(0), std::move(hen), egg_value);
  spawn<patient_setter>(on(apart), std::move(egg), hen_value);
  return spawn<reader>(spawn<reader>(hen_value));
}

// NOLINTBEGIN: these are meant to fault
[[gnu::noinline]] int read_through(const volatile int* address) { return *address; }  // the bad read
[[gnu::noinline]] int recurse(int depth) {
  volatile int below = depth < 0 ? 0 : recurse(depth + 1);
  return below + 1;
}
int faulty(int how) {
  static int (*volatile nowhere)() = nullptr;
  static const int* volatile nothing = nullptr;
  if (how == 0) return read_through(nothing) + 1;
  if (how == 1) return recurse(0) + 1;
  if (how == 2) return nowhere() + 1;
  std::fputs("the pivot is zero\n", stderr);
  std::abort();
}
// NOLINTEND

int greet(int node) {
  std::printf("printf from %d\n", node);
  std::cerr << "cerr from " << node << '\n';
  std::cout << "no newline from " << node;
  return 1;
}

// The same buffer would cross to each machine only once.
troth::buffer<char> pass_on(const troth::buffer<char>& bytes) {
  troth::buffer<char> copy(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), copy.mutable_data());
  return copy;
}

int size_of(const troth::buffer<char>& bytes) { return static_cast<int>(bytes.size()); }

future<int> ship(int hops) {
  troth::buffer<char> zeros(std::size_t{16} << 20);
  std::fill_n(zeros.mutable_data(), zeros.size(), 0);
  future<troth::buffer<char>> bytes = troth::ready<troth::buffer<char>>(zeros);
  for (int hop = 0; hop < hops; ++hop) bytes = spawn<pass_on>(on(hop), bytes);
  return spawn<size_of>(bytes);
}

// Claims a thousandth more at each step, until the file exists.
future<int> advance(int step, const std::string& release) {
  if (std::filesystem::exists(release)) return troth::ready<int>(0);
  troth::progress(std::min(step, 900) / 1000.0);
  troth::progress(std::nan(""));
  return spawn<advance>(on(step), spawn<nap>(on(step), step + 1, 10), release);
}

int complain() { throw std::runtime_error("the matrix is singular"); }
int successor(int number) { return number + 1; }

// Each level has a value that is set long before it is read, a coroutine that waits, and a plain task.
troth::task<int> braid(int levels) {
  if (levels == 0) co_return 0;
  const future<int> early = spawn<successor>(on(levels), 0);
  const int inner = co_await spawn<braid>(on(levels + 1), levels - 1);
  const int sum = inner + co_await early;
  co_return co_await spawn<nap>(on(levels + 2), sum, 1);
}

future<int> root(std::vector<std::string> arguments) {
  const std::string name = arguments.at(0);
  const int number = std::stoi(arguments.at(1));
  const std::string release = arguments.back();
  if (name == "busy") {
    for (std::uint32_t machine = 0; machine < troth::machines(); ++machine)
      spawn<churn>(on(machine), release);
  }
  if (name == "stall" || name == "busy") return stall(number, release);
  if (name == "hog") return spawn<hog>(on(2), number, release);
  if (name == "far") return far(number, release);
  // The other task keeps the job from being found deadlocked.
  if (name == "cycle") spawn<slow>(on(2), release);
  if (name == "restored") spawn<tick>(on(2), 0);
  if (name == "cycle" || name == "restored") return cycle(number);
  if (name == "advance") return advance(number, release);
  if (name == "braid") return spawn<braid>(number);
  if (name == "unread") spawn<complain>();
  if (name == "ship") return ship(number);
  if (name == "loop") return spawn<total>(troth::parallel_for<faulty>({0, 1}));
  if (name == "crash")
    return spawn<faulty>({.place = troth::on_node(troth::nodes() - 1), .pinned = true}, number);

  std::vector<future<int>> parts{troth::ready<int>(0)};
  for (int i = 0; i < number; ++i) {
    if (name == "print") parts.push_back(spawn<greet>({.place = troth::on_node(i), .pinned = true}, i));
    if (name == "wide") parts.push_back(spawn<nap>(on(i), 0, 10));
    if (name == "lopsided") parts.push_back(spawn<nap>(on(0), 0, 10));
    if (name == "chain") parts[0] = spawn<nap>(on(i), parts[0], 10);
    if (name == "chain") parts.push_back(spawn<reader>(on(i), 0));
  }
  return spawn<total>(parts);
}

int main(int argc, char** argv) {
  const char* const skew = std::getenv("TROTH_SKEW_MS");                   // NOLINT(concurrency-mt-unsafe)
  const char* const launch = std::getenv(troth::launch::launch_variable);  // NOLINT(concurrency-mt-unsafe)
  if (skew != nullptr && launch != nullptr) {
    const int domain = nlohmann::json::parse(std::ifstream(launch)).at("domain");
    skew_nanoseconds = std::stol(skew) * 1'000'000 * (domain % 2 == 0 ? domain : -domain);
  }
  return troth::run<root>(argc, argv);
}
