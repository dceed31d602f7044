// A library that holds Troth and its tasks, and has more thread_local variables than fit beside a program's.
#include <troth/troth.hpp>

namespace {

thread_local std::array<long, 4096> scratch;

long same(long number) { return number; }

[[gnu::noinline]] const long* scratch_of_this_thread() {
  asm volatile("");
  return scratch.data();
}

// Counts the awaits after which the address that it holds is another thread's.
troth::task<long> count_moves() {
  const long* const held = scratch_of_this_thread();
  long moves = 0;
  for (long round = 0; round < 200; ++round) {
    co_await troth::spawn<same>(round);
    moves += held != scratch_of_this_thread() ? 1 : 0;
  }
  co_return moves;
}

long add(long left, long right) { return left + right; }

troth::future<long> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<troth::future<long>> counts(2000);
  for (troth::future<long>& count : counts) count = troth::spawn<count_moves>();
  return troth::reduce_futures<add>(counts);
}

}  // namespace

extern "C" int solve(int argc, char** argv) { return troth::run<root>(argc, argv); }
