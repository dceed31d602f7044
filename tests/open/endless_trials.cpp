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

future<long> iterate(long trial, long step, bool marks_steps) {
  if (trial == 0 && step == last_step) return troth::ready(step);
  return spawn<iterate>({.droppable = marks_steps}, trial, advance(step), marks_steps);
}

template <auto Trial = iterate>
Trials start(long count, bool flag) {
  Trials trials;
  for (long trial = 0; trial < count; ++trial)
    trials.push_back(spawn<Trial>({.droppable = true}, trial, 0, flag));
  return trials;
}

bool is_good(long steps) { return steps == last_step; }
long least(long first, long second) { return std::min(first, second); }
long value_of(std::optional<troth::found<long>> found) { return found->value; }
future<long> pick(Trials trials) { return spawn<value_of>(troth::first_of<is_good>(std::move(trials))); }

future<long> nested(bool triggers) { return pick(start(4, triggers)); }

troth::task<long> prefer_first(future<long> first, future<long> second) {
  if (const long steps = co_await first; is_good(steps)) co_return steps;
  co_return co_await second;
}

future<long> unread(bool triggers) {
  const Trials trials = start(2, false);
  return spawn<prefer_first>({.place = troth::on_machine(triggers ? 1 : 0), .pinned = true}, trials[0],
                             trials[1]);
}

troth::task<long> await_trial(troth::promise<long> begun, future<long> trial, bool awaits) {
  begun.set_value(last_step);
  if (awaits) co_return co_await trial;
  co_return 0;
}

troth::task<long> held_by_dropped(bool triggers) {
  troth::promise<long> begun;
  const future<long> has_begun = begun.get_future();
  const future<long> spare = spawn<await_trial>({.droppable = true}, std::move(begun),
                                                spawn<iterate>({.droppable = true}, 1, 0, false), triggers);
  co_await has_begun;
  co_return co_await spawn<iterate>(0, 0, false);
}

future<long> held(bool triggers) { return spawn<held_by_dropped>(triggers); }

future<long> as_stage(long trial, long step, bool marks) {
  return spawn<iterate>({.may_group = marks ? troth::stage::first : troth::stage::none}, trial, step, false);
}

future<long> staged(bool triggers) { return pick(start<as_stage>(3, triggers)); }

troth::hints half(long index, bool is_group) { return {.team = troth::part(index, 2), .group = is_group}; }

future<long> out_of_group(bool triggers) {
  return spawn<least>(spawn<pick>(spawn<start<>>(half(0, triggers), 2, false)),
                      spawn<pick>(spawn<start<>>(half(1, triggers), 1, false)));
}

future<long> into_group(bool triggers) {
  return spawn<least>(spawn<pick>(half(0, triggers), start(2, false)),
                      spawn<pick>(half(1, triggers), start(1, false)));
}

future<long> iterate_widely(long trial, long step) {
  if (trial == 0 && step == last_step) return troth::ready(step);
  const future<long> left = spawn<advance>(step);
  const future<long> right = spawn<advance>(step);
  return spawn<iterate_widely>(trial, spawn<least>(left, right));
}

future<long> crowded(bool triggers) {
  Trials trials;
  for (long trial = 0; trial < 128; ++trial) {
    const troth::hints hints{.priority = triggers ? std::nullopt : std::optional(trial + 1),
                             .droppable = true};
    trials.push_back(spawn<iterate_widely>(hints, trial, 0));
  }
  return pick(std::move(trials));
}

troth::task<long> check_the_first(bool triggers) {
  const Trials trials = start(128, false);
  if (!triggers) co_await trials[0];
  co_return co_await spawn<least>(trials[0], last_step);
}

future<long> checked(bool triggers) { return spawn<check_the_first>(triggers); }

future<long> root(const std::vector<std::string>& arguments) {
  const std::map<std::string, future<long> (*)(bool)> cases{{"nested", nested},
                                                            {"unread", unread},
                                                            {"held", held},
                                                            {"staged", staged},
                                                            {"out_of_group", out_of_group},
                                                            {"into_group", into_group},
                                                            {"crowded", crowded},
                                                            {"checked", checked}};
  return cases.at(arguments.at(0))(arguments.at(1) == "1");
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
