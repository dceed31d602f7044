// How long a message may wait for company. A lone packet can cost as much CPU as a task, so a domain with
// work in hand batches; one that is short of work has CPU to spare, and sends at once.
#pragma once

#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

class Pacing {
 public:
  Pacing(const Scheduler& scheduler, const Messenger& messenger)
      : scheduler_(scheduler), messenger_(messenger) {}

  // The domain's load may have changed.
  void forget() { patience_.reset(); }

  rma::Delivery delivery(std::int64_t priority) {
    if (!patience_) {
      const bool short_of_work =
          scheduler_.idle_workers() != 0 || scheduler_.ready_tasks() < scheduler_.workers();
      patience_ = short_of_work ? Duration{} : std::clamp(messenger_.traffic().round_trip / 2, least, most);
    }
    return {.priority = priority, .patience = *patience_};
  }

 private:
  static constexpr Duration least = std::chrono::microseconds(50);
  static constexpr Duration most = std::chrono::milliseconds(1);

  const Scheduler& scheduler_;
  const Messenger& messenger_;
  std::optional<Duration> patience_;
};

// Tasks and sets on their way between domains, by the parity of their epoch. A checkpoint waits for its own.
struct Transit {
  std::array<std::uint64_t, 2> sent{};
  std::array<std::uint64_t, 2> landed{};
};

}  // namespace troth::runtime
