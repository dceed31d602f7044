// What an agent measures for those who study a job: the time lost to the network, and the skew of clocks.
#pragma once

#include "runtime/domain/overlay.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

// Adds up the time that workers were idle while a task or a value was on its way to them. A message counts as
// having been on its way for half a round trip, and a large value for as long as it is being fetched. Any
// thread that polls may call it.
class NetworkWait {
 public:
  NetworkWait(Domain& domain, const Messenger& messenger) : domain_(domain), messenger_(messenger) {}

  void note_arrival(WorkerState& thread) { count(thread, messenger_.traffic().round_trip / 2); }
  // Call at every step of the housekeeper.
  void note_pulls(WorkerState& thread, Instant now, bool pulling) {
    const Instant before = std::exchange(looked_at_, now);
    if (std::exchange(pulling_, pulling)) count(thread, now - before);
  }

 private:
  void count(WorkerState& thread, Duration longest) {
    const std::uint32_t idle = domain_.scheduler.idle_workers();
    if (idle == 0) return;
    const Instant now = domain_.clock.now();
    const Instant before = counted_until_.exchange(now, std::memory_order_relaxed);
    thread.network_nanoseconds.add(std::clamp(now - before, {}, longest).count() * idle);
  }

  Domain& domain_;
  const Messenger& messenger_;
  std::atomic<Instant> counted_until_{};
  Instant looked_at_;
  bool pulling_ = false;
};

// Writes to the trace how this domain's clock compares with its parent's. It never wakes the agent.
class ClockComparison {
 public:
  ClockComparison(const Domain& domain, Messenger& messenger, bool wanted)
      : domain_(domain),
        messenger_(messenger),
        next_(wanted && domain.index != 0 ? Instant() : Instant::max()) {}

  void tend(Instant now) {
    if (now < next_) return;
    next_ = Instant::max();
    asked_at_ = read_clock();
    messenger_.begin(Topic::clock);
    messenger_.send_control(Overlay(domain_.attempt.topology.domains(), domain_.index).parent(0));
  }

  void on_message(Message& message) {
    const std::int64_t now = read_clock();
    if (message.in.rest().empty()) {
      messenger_.begin(Topic::clock).put(now);
      return messenger_.send_control(message.from);
    }
    const launch::TraceRecord record{.priority = message.in.get<std::int64_t>(),
                                     .start = asked_at_,
                                     .duration = now - asked_at_,
                                     .kind = launch::TraceRecord::clock_kind};
    if (domain_.attempt.write_trace) domain_.attempt.write_trace(domain_.index, {&record, 1});
    next_ = domain_.clock.now() + (++samples_ < eager_samples ? Duration() : Duration(interval));
  }

 private:
  static constexpr std::uint32_t eager_samples = 16;
  static constexpr std::chrono::milliseconds interval{50};

  [[nodiscard]] std::int64_t read_clock() const { return domain_.clock.now().time_since_epoch().count(); }

  const Domain& domain_;
  Messenger& messenger_;
  Instant next_;
  std::int64_t asked_at_ = 0;
  std::uint32_t samples_ = 0;
};

}  // namespace troth::runtime
