// One memo has the keys 1 and 2, and another has KEY. Each key's task spawns a group. Usage: twin_groups KEY
#include <unistd.h>

#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;

long study(long key) {
  usleep(100'000);
  return key;
}

future<long> study_as_group(long key) {
  return spawn<study>({.place = troth::anywhere(), .group = true}, key);
}

troth::task<long> root(std::vector<std::string> arguments) {
  const troth::memo first;
  const troth::memo second;
  const future<long> one = first.spawn<study_as_group>(1);
  const future<long> two = first.spawn<study_as_group>(2);
  const future<long> twin = second.spawn<study_as_group>(std::stol(arguments.at(0)));
  co_return co_await one + co_await two + co_await twin;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
