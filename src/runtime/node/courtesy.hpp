// Tells a worker when not to spin, since another program wants its core. Each yield of a spinner may then
// cost it a whole time slice, where a sleeper gets the core back at once; see
// journal/tasks/beside-another-program.md.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/clock.hpp"

namespace troth::runtime {

// For one thread.
class Courtesy {
 public:
  // What the thread has had of its core so far.
  struct Usage {
    Duration ran{};
    std::int64_t sleeps = 0;
    std::int64_t preemptions = 0;

    static Usage of_thread() {
      rusage used{};
      getrusage(RUSAGE_THREAD, &used);
      return {std::chrono::seconds(used.ru_utime.tv_sec + used.ru_stime.tv_sec) +
                  std::chrono::microseconds(used.ru_utime.tv_usec + used.ru_stime.tv_usec),
              used.ru_nvcsw, used.ru_nivcsw};
    }
  };

  // False for a while after the thread wanted its core throughout a few periods, and had under two thirds of
  // it.
  bool may_spin(Instant now, Usage (&usage)() = Usage::of_thread) {
    if (now < spins_again_) return false;
    if (now < sampled_at_ + period) return true;
    const Usage before = std::exchange(used_, usage());
    const Duration elapsed = now - std::exchange(sampled_at_, now);
    if (used_.sleeps != before.sleeps) return true;
    const bool had_rival =
        used_.preemptions > before.preemptions + 1 && 3 * (used_.ran - before.ran) < 2 * elapsed;
    rivalry_ = had_rival ? std::clamp(2 * rivalry_, period, longest_rest) : Duration{};
    if (rivalry_ >= shortest_rest) spins_again_ = now + rivalry_;
    return now >= spins_again_;
  }

 private:
  static constexpr Duration period = std::chrono::milliseconds(16);
  // It takes four periods to reach, which outlasts the threads that prepare a job's memory.
  static constexpr Duration shortest_rest = 8 * period;
  static constexpr Duration longest_rest = std::chrono::milliseconds(500);

  Instant spins_again_;
  Instant sampled_at_;
  Usage used_;
  Duration rivalry_{};  // doubles with each such period in a row
};

}  // namespace troth::runtime
