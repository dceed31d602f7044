// Usage: memo_tables CASE 1|0, where 0 leaves the bug's trigger out.
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Weights = std::vector<long>;

long add(long first, long second) { return (first + second) % 1'000'003; }

future<long> choose(const troth::memo& table, const Weights& weights, int from, int count) {
  if (count == 0 || count == from) return troth::ready(weights[from]);
  return spawn<add>(table.spawn<choose>(table, weights, from - 1, count - 1),
                    table.spawn<choose>(table, weights, from - 1, count));
}

future<long> solve(troth::memo table) { return choose(table, Weights(200, 1), 40, 20); }
troth::task<long> solve_by_coroutine(troth::memo table) { co_return co_await solve(table); }

// Each table takes under 2 MB, and has gone before the next is made.
troth::task<long> many_tables(bool triggers) {
  const troth::hints there{.place = troth::on_machine(1), .pinned = true};
  for (int problem = 0; problem < 150; ++problem) {
    const future<long> answer =
        triggers ? spawn<solve_by_coroutine>(there, troth::memo()) : spawn<solve>(there, troth::memo());
    co_await answer;
  }
  co_return 0;
}

long invert(long /*matrix*/) { throw std::runtime_error("singular matrix"); }

troth::task<long> catch_one_of_five(bool triggers) {
  const troth::memo table;
  std::vector<future<long>> inverses;
  for (long matrix = 0; matrix < 5; ++matrix)
    inverses.push_back(triggers ? table.spawn<invert>(troth::ready(matrix)) : table.spawn<invert>(matrix));
  try {
    co_return co_await inverses[0];
  } catch (const troth::error&) {
    co_return 0;
  }
}

long study(long key) {
  usleep(100'000);
  return key;
}

future<long> study_as_group(long key) {
  return spawn<study>({.place = troth::anywhere(), .group = true}, key);
}

troth::task<long> twin_groups(bool triggers) {
  const troth::memo first;
  const troth::memo second;
  const future<long> one = first.spawn<study_as_group>(1);
  const future<long> two = first.spawn<study_as_group>(2);
  const future<long> twin = second.spawn<study_as_group>(triggers ? 2 : 3);
  co_return co_await spawn<add>(spawn<add>(one, two), twin);
}

future<long> root(const std::vector<std::string>& arguments) {
  const bool triggers = arguments.at(1) == "1";
  if (arguments[0] == "many_tables") return spawn<many_tables>(triggers);
  return arguments[0] == "errors" ? spawn<catch_one_of_five>(triggers) : spawn<twin_groups>(triggers);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
