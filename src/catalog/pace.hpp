// How often a service's threads look around: often just after news, and seldom while all is well.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "catalog/layout.hpp"

namespace troth::catalog {

// Thread-safe.
class Pace {
 public:
  void quicken() {
    const std::scoped_lock lock(mutex_);
    news_ = now();
    stirred_.notify_all();
  }

  // Sleeps for `idle_tick` at most.
  void rest(Duration idle_tick) {
    std::unique_lock lock(mutex_);
    const auto busy = [this] { return now() < news_ + busy_time; };
    if (!busy()) return (void)stirred_.wait_for(lock, idle_tick, busy);
    lock.unlock();
    std::this_thread::sleep_for(now() < began_ + busy_time ? starting_tick : busy_tick);
  }

 private:
  static constexpr Duration busy_time = 2s;
  static constexpr Duration starting_tick = 10ms;  // someone is waiting for the cluster to come up
  static constexpr Duration busy_tick = 50ms;

  const Instant began_ = now();
  std::mutex mutex_;
  std::condition_variable stirred_;
  Instant news_ = began_;
};

}  // namespace troth::catalog
