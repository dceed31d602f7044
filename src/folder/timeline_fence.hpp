// Keeps the requests of a past that the catalog has lost away from a keeper's files. Terms go back with the
// catalog, so they cannot tell such a request from the present coordinator's. Thread-safe.
#pragma once

#include "control/connection.hpp"
#include "control/loop.hpp"

namespace troth::keeper {

class TimelineFence {
 public:
  // The board has that timeline.
  void follow(const std::string& timeline) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(present_, timeline) == timeline) return;
    first_rank_ += terms_in_a_timeline;
    changed_.notify_all();
  }

  // What stands for a term of the present timeline in this process. It is above all those of earlier ones.
  [[nodiscard]] std::uint64_t rank(std::uint64_t term) {
    const std::lock_guard lock(mutex_);
    return first_rank_ + term;
  }

  // The same for a request's term, which is refused if it is of another timeline. It may be ahead of the
  // board, so this blocks for a while first.
  [[nodiscard]] std::uint64_t admit(const std::string& timeline, std::uint64_t term) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, std::chrono::seconds(1), [&] { return present_ == timeline; });
    if (present_ != timeline) throw Refusal("the request is of another timeline");
    return first_rank_ + term;
  }

 private:
  static constexpr std::uint64_t terms_in_a_timeline = std::uint64_t{1} << 40;

  std::mutex mutex_;
  Condition changed_;
  std::optional<std::string> present_;
  std::uint64_t first_rank_ = 0;
};

}  // namespace troth::keeper
