// Starts the job and finds its end. Domain 0 decides; the others only answer.
//
// The job is *quiet* when two waves in a row find every domain idle and the same number of messages sent and
// received: nothing runs, and nothing can start. A quiet job has either ended, stalled for memory or
// deadlocked.
#pragma once

#include "runtime/agent/parts.hpp"

namespace troth::runtime {

// Describes, a line each, the promises that this domain's tasks wait for. Requires: no worker is running.
std::string unset_promises(const Domain& domain);

class Supervisor {
 public:
  // `recovery_idle` says whether no checkpoint is being cut here, and `on_finishing` that none is needed now.
  Supervisor(Parts& parts, std::function<bool()> recovery_idle, std::function<void()> on_finishing);

  // For domain 0: holds on to the result, which makes it part of every checkpoint.
  void hold_root();
  void spawn_root();
  void start(std::uint64_t restored_tasks);

  void tend(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_wave_; }
  [[nodiscard]] bool finishing() const { return result_ != nullptr; }

 private:
  std::optional<Answer> when_idle();
  Answer nudge();
  Answer totals();
  void on_idle(const Answer& answer);
  void on_quiet(const Answer& answer);

  Parts& parts_;
  std::function<bool()> recovery_idle_;
  Cell* root_ = nullptr;
  Parcel* result_ = nullptr;
  std::uint64_t restored_tasks_ = 0;
  bool started_ = false;
  Instant next_wave_ = Instant::max();
  std::optional<std::uint64_t> balanced_at_;  // the count of messages, if the last wave found none in flight
};

}  // namespace troth::runtime
