// Large programs with no hints, two of each shape. A task's time is apart from what it computes, so a
// sequential evaluation finds the answer, the work and the longest chain for a small part of the run's cost.
#pragma once

#include <bit>

#include "bench/draws.hpp"
#include "bench/timed.hpp"

namespace bench {

using troth::future;
using troth::promise;
using troth::spawn;

inline Word hash_of(Word first, Word second, Word third = 0) {
  return hmatrix::scramble(hmatrix::scramble(first) + mix(second, 0, 0) + 0xD1B54A32D192ED03 * third);
}

// A factor whose mean is 1. Each of the `Levels` is half as likely as the last and 1.6 times as large, which
// is a Pareto tail of index 1.5. The largest factor is 12 for 6 levels, and 70 for 10.
template <int Levels>
double heavy(Word hash) {
  static constexpr auto factors = [] {
    std::array<double, Levels + 1> table{1};
    double mean = 0;
    for (int level = 0; level <= Levels; ++level) {
      if (level > 0) table[level] = 1.6 * table[level - 1];
      mean += table[level] / (1 << std::min(level + 1, Levels));
    }
    for (double& factor : table) factor /= mean;
    return table;
  }();
  return factors[std::countr_zero(hash | Word{1} << Levels)] *
         (0.5 + static_cast<double>(hash >> 40) * 0x1p-24);
}

inline Word rounded(double count) { return static_cast<Word>(std::max(1.0, std::round(count))); }

// How many things of `us` each make up the work.
inline double share_of_work(const Settings& settings, double us) { return 1e6 * settings.work_seconds / us; }

// Data of any size that stands for one word.
using Payload = std::vector<Word>;

inline Word word_of(const Payload& payload) {
  check(payload.front() == payload.back(), "the two ends of a payload");
  return payload.front();
}

inline Word digest(const std::vector<Word>& words) {
  return std::accumulate(words.begin(), words.end(), Word{0},
                         [](Word all, Word one) { return mix(all, one, 0); });
}

// In a sequential evaluation: a value, and when it would be set if there were no end of free cores.
struct Stamped {
  Word word = 0;
  double us = 0;
};

struct Evaluation {
  Word answer = 0;
  double work_us = 0;
  double chain_us = 0;

  // Counts a task, and returns when it ends.
  double run(double start_us, double us) {
    work_us += us;
    chain_us = std::max(chain_us, start_us + us);
    return start_us + us;
  }
};

template <auto Run, Evaluation (*Evaluate)(const Settings&)>
troth::task<Timing> timed(Settings settings) {
  if (settings.quick) settings.work_seconds = std::min(settings.work_seconds, 0.3);
  const double start = now_us();
  const Word answer = co_await spawn<Run>(settings);
  const double elapsed_us = now_us() - start;
  const Evaluation expected = co_await spawn<Evaluate>(settings);
  check(answer == expected.answer, "the program's result");
  co_return Timing{elapsed_us / 1e6, expected.work_us / 1e6, expected.chain_us / 1e6};
}

}  // namespace bench
