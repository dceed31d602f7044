// Notices that a machine stands still for most of the time, in pauses that are each too short for it to be
// suspected: a virtual machine that its host starves, or one that swaps. Every job would run at its pace.
#pragma once

#include <atomic>

#include "control/loop.hpp"

namespace troth::keeper {

// Thread-safe. It must live as long as the process.
class StallWatch {
 public:
  // Sleeps over and over on a thread of its own, and adds up how late it wakes. A machine that is merely busy
  // wakes a sleeper promptly.
  void start() {
    in_background([this] {
      for (;;) stalling_ = observe();
    });
  }

  [[nodiscard]] bool is_stalling() const { return stalling_; }

 private:
  static constexpr std::chrono::milliseconds nap{100};
  static constexpr std::chrono::milliseconds least_stall{150};  // a CPU quota holds a process up for less
  static constexpr std::chrono::seconds window{6};
  static constexpr int least_stalls = 4;  // one long pause is over by the time that it is seen

  static bool observe() {
    const Instant began = now();
    Duration lost{};
    int stalls = 0;
    for (Instant last = began; last < began + window;) {
      std::this_thread::sleep_for(nap);
      const Instant before = std::exchange(last, now());
      if (last - before < nap + least_stall) continue;
      lost += last - before - nap;
      ++stalls;
    }
    return stalls >= least_stalls && 2 * lost > now() - began;
  }

  std::atomic<bool> stalling_ = false;
};

}  // namespace troth::keeper
