// A coroutine that resumes on another worker must use that worker's errno and thread-local variables.
// One that holds the address of such a variable must stay with its worker.
#include <memory>
#include <stdexcept>
#include <string>
#include <thread>
#include <troth/troth.hpp>

namespace {

thread_local int own = 0;

// No compiler can keep what this gives from one call to the next.
std::pair<int*, int*> (*volatile addresses_now)() = [] { return std::pair(&errno, &own); };

void nap() { std::this_thread::sleep_for(std::chrono::microseconds(100)); }

troth::task<int> move_about() {
  const int* last = nullptr;
  for (int moves = 0, round = 0; moves < 20 && round < 2000; ++round) {
    const int* const used = &errno;  // first in the loop, from where a compiler would hoist it
    const auto [its_errno, its_own] = addresses_now();
    if (used != its_errno) throw std::logic_error("errno was another thread's");
    if (&own != its_own) throw std::logic_error("a thread-local variable was another thread's");
    moves += std::exchange(last, its_own) != its_own ? 1 : 0;
    co_await troth::spawn<nap>();
    if (&errno != addresses_now().first) throw std::logic_error("errno was kept across an await");
  }
  co_return 1;
}

[[gnu::noinline]] void hold(const int*& place) { place = addresses_now().second; }

[[gnu::noinline]] void check(const int* const& place) {
  if (place != addresses_now().second) throw std::logic_error("it holds another thread's variable");
}

troth::task<void> hold_for_caller(const int*& place, troth::future<void> awaited, int depth) {
  if (depth > 0) co_return co_await hold_for_caller(place, awaited, depth - 1);
  hold(place);
  co_await awaited;
}

troth::task<int> hold_in_frame(troth::future<void> awaited, int depth) {
  const int* place = nullptr;
  co_await hold_for_caller(place, awaited, depth);
  check(place);
  co_return 1;
}

troth::task<int> hold_on_heap(troth::future<void> awaited) {
  const auto place = std::make_unique<const int*>();
  co_await hold_for_caller(*place, awaited, 0);
  check(*place);
  co_return 1;
}

// The argument is "heap", or how many helpers lie between the frame that holds an address and the await.
troth::task<int> root(std::vector<std::string> arguments) {
  std::vector<troth::future<int>> all(arguments.empty() ? 8 : 2000);
  for (auto& one : all) {
    one = arguments.empty() ? troth::spawn<move_about>()
          : arguments[0] == "heap"
              ? troth::spawn<hold_on_heap>(troth::spawn<nap>())
              : troth::spawn<hold_in_frame>(troth::spawn<nap>(), std::stoi(arguments[0]));
  }
  int finished = 0;
  for (const auto& one : all) finished += co_await one;
  co_return finished;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
