// How a spinning worker shares its core with other programs; see journal/beside-another-program.md.
//
// A yield lets in a thread that the kernel woke on this core, but may hand a whole time slice to a program
// that only computes. And a spinner uses up its share of such a core, where a sleeper would get it back at
// once.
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

  [[nodiscard]] bool may_yield(Instant now) const { return now >= yields_again_; }
  void note_yield(Instant began, Instant ended) {
    if (ended - began > long_yield) yields_again_ = ended + yield_share * std::min(ended - began, period);
  }

  // False for a while after the thread wanted its core throughout a period, and had under two thirds of it.
  bool may_spin(Instant now, Usage (&usage)() = Usage::of_thread) {
    if (now < spins_again_) return false;
    if (now < sampled_at_ + period) return true;
    const Usage before = std::exchange(used_, usage());
    const Duration elapsed = now - std::exchange(sampled_at_, now);
    if (used_.sleeps != before.sleeps) return true;
    const bool had_rival =
        used_.preemptions > before.preemptions + 1 && 3 * (used_.ran - before.ran) < 2 * elapsed;
    rest_ = had_rival ? std::clamp(4 * rest_, 2 * period, longest_rest) : Duration{};
    spins_again_ = now + rest_;
    return !had_rival;
  }

 private:
  static constexpr Duration long_yield = std::chrono::microseconds(500);
  static constexpr int yield_share = 32;  // long ones take one part in this many of the time
  static constexpr Duration period = std::chrono::milliseconds(16);
  static constexpr Duration longest_rest = std::chrono::milliseconds(500);

  Instant yields_again_;
  Instant spins_again_;
  Instant sampled_at_;
  Usage used_;
  Duration rest_{};  // the last
};

}  // namespace troth::runtime
