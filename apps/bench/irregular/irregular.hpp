// Irregular programs, written as a user would and with no hints. Their work is fixed, so their times on
// clusters of different shapes can be compared. Each keeps what it computes apart from the time that this is
// meant to take, so that a sequential version can check the answer in a moment.
#pragma once

#include "bench/draws.hpp"
#include "bench/measure.hpp"

namespace bench {

// How many times to repeat something that takes `seconds_each` of CPU.
inline int repeats(const Settings& settings, double seconds_each) {
  return std::max(1, static_cast<int>(std::lround(settings.work_seconds / seconds_each)));
}

// A quick run makes the same tasks as a short one, but they take no time.
inline void work(const Settings& settings, double us) {
  if (!settings.quick) burn(us);
}

// `Run` is the program, and `Expect` its sequential version, which is not timed.
template <auto Run, Word (*Expect)(const Settings&)>
troth::task<double> checked_seconds(Settings settings) {
  if (settings.quick) settings.work_seconds = std::min(settings.work_seconds, 6.0);
  const double start = now_us();
  const Word answer = co_await troth::spawn<Run>(settings);
  const double elapsed_us = now_us() - start;
  check(answer == co_await troth::spawn<Expect>(settings), "the program's result");
  co_return elapsed_us / 1e6;
}

}  // namespace bench
