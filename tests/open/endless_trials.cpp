// Droppable trials, of which only the first converges. Usage: endless_trials CASE 1|0, where 0 leaves the
// bug's trigger out.
#include <chrono>
#include <map>
#include <troth/troth.hpp>

namespace {

using troth::future;
using troth::spawn;
using Trials = std::vector<future<long>>;

constexpr long last_step = 200;

long advance(long step) {
  const auto end = std::chrono::steady_clock::now() + std::chrono::microseconds(50);
  while (std::chrono::steady_clock::now() < end) {
  }
  return step + 1;
}

future<long> iterate(long trial, long step) {
  if (trial == 0 && step == last_step) return troth::ready(step);
  return spawn<iterate>(trial, advance(step));
}

Trials start(long count) {
  Trials trials;
  for (long trial = 0; trial < count; ++trial)
    trials.push_back(spawn<iterate>({.droppable = true}, trial, 0));
  return trials;
}

bool is_good(long steps) { return steps == last_step; }
long least(long first, long second) { return std::min(first, second); }
long value_of(std::optional<troth::found<long>> found) { return found->value; }
future<long> pick(Trials trials) { return spawn<value_of>(troth::first_of<is_good>(std::move(trials))); }

troth::hints half(long index, bool is_group) { return {.team = troth::part(index, 2), .group = is_group}; }

future<long> out_of_group(bool triggers) {
  return spawn<least>(spawn<pick>(spawn<start>(half(0, triggers), 2)),
                      spawn<pick>(spawn<start>(half(1, triggers), 1)));
}

future<long> into_group(bool triggers) {
  return spawn<least>(spawn<pick>(half(0, triggers), start(2)), spawn<pick>(half(1, triggers), start(1)));
}

future<long> hop(long step, bool is_droppable) {
  const troth::hints next{.place = troth::on_machine(step), .pinned = true, .droppable = is_droppable};
  return spawn<hop>(next, advance(step), is_droppable);
}

future<long> hopping(bool triggers) {
  Trials trials = start(1);
  trials.push_back(spawn<hop>({.droppable = true}, 0, triggers));
  return pick(std::move(trials));
}

future<long> root(const std::vector<std::string>& arguments) {
  const std::map<std::string, future<long> (*)(bool)> cases{
      {"out_of_group", out_of_group}, {"into_group", into_group}, {"hopping", hopping}};
  return cases.at(arguments.at(0))(arguments.at(1) == "1");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
