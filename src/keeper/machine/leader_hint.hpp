// A coordinator's word to a keeper that it misses, which comes with its call to see whether that is alive.
// It tells the Election that there is no election to stay out of the way of, and where to go.
#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>

#include "base/clock.hpp"
#include "control/records.hpp"

namespace troth::keeper {

// Thread-safe.
class LeaderHint {
 public:
  void deliver(const Leader& leader) {
    const std::lock_guard lock(mutex_);
    if (!leader_ || leader_->term <= leader.term) leader_ = leader;
    delivered_.notify_all();
  }

  std::optional<Leader> take() {
    const std::lock_guard lock(mutex_);
    return std::exchange(leader_, std::nullopt);
  }

  // Sleeps for `most`, or until there is one to take. Returns whether there is.
  bool await(Duration most) {
    std::unique_lock lock(mutex_);
    return delivered_.wait_for(lock, most, [this] { return leader_.has_value(); });
  }

 private:
  std::mutex mutex_;
  std::condition_variable delivered_;
  std::optional<Leader> leader_;
};

}  // namespace troth::keeper
