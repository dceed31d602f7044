// A coroutine runs on one thread, from its start to the destruction of its frames.
#include <memory>
#include <span>
#include <stdexcept>
#include <thread>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

thread_local int own = 0;

// No compiler can keep what these give from one call to the next.
std::pair<int*, int*> (*volatile addresses_now)() = [] { return std::pair(&errno, &own); };
std::span<long> (*volatile workspace)() = [] {
  thread_local std::vector<long> room(100);
  return std::span(room);
};
// A number, which no search of a frame would take for an address.
std::uint64_t (*volatile thread_now)() = [] { return ~reinterpret_cast<std::uint64_t>(&own); };

void check(bool holds, const char* complaint) {
  if (!holds) throw std::logic_error(complaint);
}

void nap() { std::this_thread::sleep_for(std::chrono::microseconds(100)); }

struct EndsWhereItBegan {
  std::uint64_t thread = thread_now();
  ~EndsWhereItBegan() {
    if (thread != thread_now()) std::abort();
  }
};

troth::task<int> use_in_a_loop() {
  for (int round = 0; round < 10; ++round) {
    const int* const used = &errno;  // first in the loop, from where a compiler would hoist it
    const auto [its_errno, its_own] = addresses_now();
    check(used == its_errno, "errno was another thread's");
    check(&own == its_own, "a thread-local variable was another thread's");
    co_await spawn<nap>();
    check(&errno == addresses_now().first, "errno was kept across an await");
  }
  co_return 1;
}

troth::task<void> hold_for_caller(const int*& place, future<void> awaited, int depth) {
  if (depth > 0) co_return co_await hold_for_caller(place, awaited, depth - 1);
  place = addresses_now().second;
  co_await awaited;
}

troth::task<int> hold_in_frame(future<void> awaited, int depth) {
  const int* place = nullptr;
  co_await hold_for_caller(place, awaited, depth);
  check(place == addresses_now().second, "its frame holds another thread's variable");
  co_return 1;
}

troth::task<int> hold_on_heap(future<void> awaited) {
  const auto place = std::make_unique<const int*>();
  co_await hold_for_caller(*place, awaited, 0);
  check(*place == addresses_now().second, "it holds another thread's variable");
  co_return 1;
}

troth::task<int> hold_a_span(future<void> awaited) {
  const std::span<long> room = workspace();
  co_await awaited;
  check(room.data() == workspace().data(), "it holds another thread's vector");
  co_return 1;
}

troth::task<int> end_at_home(future<void> awaited) {
  const EndsWhereItBegan guard;
  co_await awaited;
  co_return 1;
}

future<int> start(const std::string& form) {
  if (form == "loop") return spawn<use_in_a_loop>();
  if (form == "heap") return spawn<hold_on_heap>(spawn<nap>());
  if (form == "span") return spawn<hold_a_span>(spawn<nap>());
  if (form == "destructor") return spawn<end_at_home>(spawn<nap>());
  return spawn<hold_in_frame>(spawn<nap>(), std::stoi(form));
}

// The argument is one of those words, or how many helpers lie between an address and the await.
troth::task<int> root(std::vector<std::string> arguments) {
  const std::uint64_t thread = thread_now();
  std::vector<future<int>> all(arguments.at(0) == "loop" ? 200 : 2000);
  for (auto& one : all) one = start(arguments[0]);
  int finished = 0;
  for (const auto& one : all) finished += co_await one;
  check(thread == thread_now(), "the root changed threads");
  co_return finished;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
