#include "rma/tcp/stall.hpp"

#include <fmt/format.h>

namespace troth::rma {

Stall::Step Stall::advance(unsigned ticks, bool machine_answers) {
  ticks_ = ticks;
  // If a new connection has not helped, the path passes a handshake and little more.
  const bool shuns_direct = reconnected_at_ != 0;
  // What answered may be a middlebox, so in the end everything is tried.
  if (ticks < next_step_tick_ || (machine_answers && !shuns_direct && ticks < unreachable_ticks)) return {};
  next_step_tick_ = ticks + step_ticks;
  machine_answered_ &= machine_answers;
  // A direct dial has fewer trips to make, so a detour wins only where it is needed.
  return {.direct = !shuns_direct || ticks >= unreachable_ticks, .detour = ++steps_ > 1};
}

void Stall::note_connection(std::optional<Peer> third) {
  detour_ = third;
  if (!third && reconnected_at_ == 0) reconnected_at_ = steps_;
}

std::string Stall::diagnosis() const {
  if (machine_answered_) return "its process stalled, for its machine answered";
  if (detour_) return fmt::format("the path stalled, and the way is now through domain {}", *detour_);
  if (reconnected_at_ == 1 && steps_ == 1) return "a connection stalled, and a new one works";
  if (third_) return fmt::format("its machine stalled, for domain {} did not reach it either", *third_);
  return "its machine or the path stalled";
}

}  // namespace troth::rma
