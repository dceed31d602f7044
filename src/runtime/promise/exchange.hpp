// Moves values between domains: sends a set to its home, and handles what chains bring here. Any thread that
// polls may use it, and several at once. The protocol is modelled in models/ beside this file.
#pragma once

#include "runtime/promise/pulls.hpp"

namespace troth::runtime {

// A put with a notice. `epoch` is that of the segment that set the promise.
void send_set(Dataflow& flow, Cell& proxy, Parcel& value, Epoch epoch, std::int64_t priority);

class Exchange {
 public:
  explicit Exchange(Domain& domain) : domain_(domain), relays_(domain), pulls_(relays_) {}

  [[nodiscard]] Pulls& pulls() { return pulls_; }
  [[nodiscard]] Relays& relays() { return relays_; }
  [[nodiscard]] std::uint64_t relays_opened() const { return relays_opened_.load(); }
  // For every topic from `set` to `landed`.
  void on_message(Dataflow& flow, Message& message);
  // Ends what has lingered, evicts what there is no room for, and pulls what there now is. One thread at a
  // time.
  void tend(Dataflow& flow, Instant now);
  [[nodiscard]] bool idle() const;
  [[nodiscard]] Instant next_deadline() const;

 private:
  void on_set(Dataflow& flow, Message& message);
  void on_value(Dataflow& flow, Message& message);
  void on_relay_opened(Dataflow& flow, const Message& message);

  const Domain& domain_;
  Relays relays_;
  Pulls pulls_;
  std::atomic<std::uint64_t> relays_opened_{0};
  std::int64_t work_ = 0;  // of all tasks, when it was last tended
  Instant worked_at_;
  Instant lingers_until_ = Instant::max();  // the first proxy that lingered then
  Instant tended_at_;
  Instant next_releases_;
};

}  // namespace troth::runtime
