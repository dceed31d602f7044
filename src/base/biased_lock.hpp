// A lock that its owner takes with no atomic update, in memory that processes share. A visitor pays instead,
// with a fence in every thread, once for each time that the owner has let go.
//
// The owner says that it is back and then looks for a knock. A visitor knocks, fences, and then looks whether
// the owner is back. So one of them sees the other, and after a knock both go through an ordinary lock.
#pragma once

#include "base/spin_lock.hpp"

namespace troth {

// It begins in its owner's hands.
class BiasedLock {
 public:
  // Call it before the first unlock(), and only if visitors will be able to fence.
  void favour_owner() { favours_owner_ = true; }

  void lock() {
    is_free_.store(false, std::memory_order_relaxed);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (has_knocked_.load(std::memory_order_relaxed)) [[unlikely]] {
      answer();
    }
  }
  void unlock() { is_free_.store(true, std::memory_order_release); }

  // For one other thread at a time: calls visit() with the lock, unless the owner has it.
  template <class Fence, class Visit>
  void try_visit(const Fence& fence_all_threads, const Visit& visit) {
    if (!is_free() || !door_.try_lock()) return;
    if (!has_knocked_.exchange(true)) fence_all_threads();
    if (is_free()) visit();
    door_.unlock();
  }
  [[nodiscard]] bool is_free() const { return is_free_.load(std::memory_order_acquire); }

 private:
  [[gnu::noinline]] void answer() {
    door_.lock();
    has_knocked_.store(!favours_owner_, std::memory_order_relaxed);
    door_.unlock();
  }

  std::atomic<bool> is_free_{false};
  std::atomic<bool> has_knocked_{true};
  SpinLock door_;
  bool favours_owner_ = false;
};

}  // namespace troth
