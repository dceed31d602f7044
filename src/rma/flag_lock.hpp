// A lock that nobody waits for. A thread that finds it held leaves a flag, and the holder does its work.
#pragma once

#include <atomic>
#include <cstdint>

namespace troth::rma {

// Every change of state is a read-modify-write, so a holder that sees the flag sees what came before it.
class FlagLock {
 public:
  [[nodiscard]] bool is_held() const { return state_.load(std::memory_order_relaxed) != 0; }
  // Leaves no flag.
  bool try_lock() {
    std::uint32_t expected = 0;
    return !is_held() && state_.compare_exchange_strong(expected, held, std::memory_order_acquire);
  }
  bool try_lock_or_flag() {
    return try_lock() || state_.fetch_or(held | flagged, std::memory_order_acq_rel) == 0;
  }
  // If there is a flag, this clears it and keeps the lock.
  bool try_unlock() {
    std::uint32_t expected = held;
    if (state_.compare_exchange_strong(expected, 0, std::memory_order_release)) return true;
    state_.exchange(held, std::memory_order_acq_rel);
    return false;
  }

 private:
  static constexpr std::uint32_t held = 1;
  static constexpr std::uint32_t flagged = 2;
  std::atomic<std::uint32_t> state_{0};
};

}  // namespace troth::rma
