// Spreads a crowd of new keepers, so that the one which they all name with --join serves only a few.
//
// The first few of a burst join in the usual way, and become the coordinator's children. Each later one is
// given one of them as its guide, and waits there until the tree reaches it.
#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "control/records.hpp"

namespace troth::keeper {

// Thread-safe.
class JoinRedirect {
 public:
  explicit JoinRedirect(std::size_t guides) : most_guides_(guides) {}

  // Returns the address of the newcomer's guide, or "" if it is to find its own way.
  [[nodiscard]] std::string guide_for(const std::string& address, Instant now) {
    const std::lock_guard lock(mutex_);
    if (now > std::exchange(last_arrival_, now) + burst_gap) guides_.clear();
    if (address.empty() || std::ranges::count(guides_, address) > 0) return "";
    if (guides_.size() == most_guides_) return guides_[next_++ % most_guides_];
    guides_.push_back(address);
    return "";
  }

 private:
  static constexpr std::chrono::seconds burst_gap{5};

  const std::size_t most_guides_;
  std::mutex mutex_;
  Names guides_;
  std::size_t next_ = 0;
  Instant last_arrival_;
};

}  // namespace troth::keeper
