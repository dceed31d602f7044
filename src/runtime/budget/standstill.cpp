#include "runtime/budget/standstill.hpp"

namespace troth::runtime {
namespace {

// Step n comes after 2^n s, and yields a sixteenth of the room above the ceiling. Small values follow the
// steps, and spawns the first eight. A task that has started or lets a reader run gets two, or twelve at once
// for a buffer if values can be evicted. All get fifteen after 18 hours, and after 36 one runs regardless.
constexpr std::chrono::seconds first_wait{2};
constexpr std::chrono::milliseconds least_gap{1};
// A look ranks every held task, and may take one part in this many of the time.
constexpr int look_share = 5;

}  // namespace

void Standstill::restart(Instant now) {
  since_ = now;
  next_step_ = now + first_wait * (1 << (std::max(domain_.budget.yielded(), 1U) - 1));
}

bool Standstill::tend(Instant now) {
  Budget& budget = domain_.budget;
  is_over_ = false;
  const Uplink& uplink = domain_.uplink;
  const bool holds_peers = !domain_.alone() && (uplink.deferred() != 0 || uplink.withholds_credit.load());
  if (budget.held_tasks() == 0 && !holds_peers) {
    next_step_ = next_look_ = Instant::max();
    if (has_yielded_ && budget.firm() + budget.reserved() <= budget.tight()) {
      budget.take_back();
      has_yielded_ = false;
    }
    return false;
  }
  const std::uint64_t advances = budget.advances();
  if (std::exchange(advances_, advances) != advances || next_step_ == Instant::max()) {
    restart(now);
    next_look_ = std::min(next_look_, now + least_gap);
  }
  if (now >= next_step_) {
    is_over_ = !budget.yield();
    has_yielded_ = true;
    restart(now);
    next_look_ = now;
  }
  if (budget.yielded() == 0) next_look_ = Instant::max();
  return now >= next_look_;
}

void Standstill::looked(Instant began) {
  const Instant now = domain_.clock.now();
  next_look_ = now + std::max<Duration>({least_gap, look_share * (now - began), (now - since_) / 4});
}

}  // namespace troth::runtime
