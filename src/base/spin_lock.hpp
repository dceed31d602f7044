// A lock for short sections that also works in memory shared between processes.
#pragma once

#include <immintrin.h>
#include <sched.h>

#include <atomic>

namespace troth {

class SpinLock {
 public:
  bool try_lock() {
    return !held_.load(std::memory_order_relaxed) && !held_.exchange(true, std::memory_order_acquire);
  }

  void lock() {
    // The holder may have lost its core, so a long wait gives ours up.
    for (unsigned tries = 0; !try_lock(); ++tries) {
      if (tries < spins_before_yield) {
        _mm_pause();
      } else {
        sched_yield();
      }
    }
  }

  [[nodiscard]] bool is_held() const { return held_.load(std::memory_order_relaxed); }
  void unlock() { held_.store(false, std::memory_order_release); }

 private:
  static constexpr unsigned spins_before_yield = 200;
  std::atomic<bool> held_{false};
};

}  // namespace troth
