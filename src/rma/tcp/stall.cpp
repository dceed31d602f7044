#include "rma/tcp/stall.hpp"

#include <fmt/format.h>

namespace troth::rma {

Stall::Step Stall::advance(unsigned ticks, bool machine_answers) {
  ticks_ = ticks;
  // What answered may be a middlebox, so in the end everything is tried.
  if (ticks < next_step_tick_ || (machine_answers && ticks < unreachable_ticks)) return {};
  next_step_tick_ = ticks + step_ticks;
  machine_answered_ &= machine_answers;
  const unsigned step = steps_++;
  return {.direct = step % 2 == 0, .detour = step != 0};
}

void Stall::note_connection(std::optional<Peer> third) {
  detour_ = third;
  reconnected_ = !third && steps_ <= 1;
}

std::string Stall::diagnosis() const {
  if (machine_answered_) return "its process stalled, for its machine answered";
  if (detour_) return fmt::format("the path stalled, and the way is now through domain {}", *detour_);
  if (reconnected_) return "a connection stalled, and a new one works";
  if (third_) return fmt::format("its machine stalled, for domain {} did not reach it either", *third_);
  return "its machine or the path stalled";
}

}  // namespace troth::rma
