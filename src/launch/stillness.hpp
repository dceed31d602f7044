// Whether the running tasks of a domain, or of several, show progress. The keepers judge by it.
#pragma once

#include <nlohmann/json.hpp>
#include <set>
#include <string>

namespace troth::launch {

struct Stillness {
  // These three are of the task that has shown none for longest.
  double seconds = 0;
  std::string task;
  std::string machine;
  bool any_stirs = false;         // some task has just run, or waits for what will end by itself
  bool any_long_at_work = false;  // some task shows progress, and has much of it to lose
  // Some of the machines on which a task has waited in a file system for seconds.
  std::set<std::string> hung{};
  static constexpr std::size_t most_hung = 64;

  bool operator==(const Stillness&) const = default;

  void include(const Stillness& other) {
    any_stirs |= other.any_stirs;
    any_long_at_work |= other.any_long_at_work;
    for (auto each = other.hung.begin(); each != other.hung.end() && hung.size() < most_hung; ++each)
      hung.insert(*each);
    if (other.seconds <= seconds) return;
    seconds = other.seconds;
    task = other.task;
    machine = other.machine;
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Stillness, seconds, task, machine, any_stirs,
                                                any_long_at_work, hung)

}  // namespace troth::launch
