// Measures the skew of clocks, for a trace.
#pragma once

#include "runtime/domain/overlay.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {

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
