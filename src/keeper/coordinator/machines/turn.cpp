#include "keeper/coordinator/machines/turn.hpp"

#include <algorithm>
#include <utility>

namespace troth::keeper {

void Turn::note(const std::vector<Rival>& rivals, std::uint64_t last_sequence, Instant now) {
  if (has_turn_) {
    const auto own = std::ranges::find(rivals, watched_, &Rival::sequence);
    // Its restore may take longer than a turn, so the time counts from a checkpoint.
    if (own != rivals.end() && own->checkpoints > checkpoints_)
      ends_at_ = std::min(ends_at_, now + length + 2 * own->lost_task);
    if (own == rivals.end() || now >= ends_at_) *this = {};
    return;
  }
  const auto oldest = std::ranges::min_element(
      rivals, {}, [](const Rival& each) { return std::pair(!each.waits, each.sequence); });
  const auto own = std::ranges::find(rivals, watched_, &Rival::sequence);
  // One that is stopped each time before it has saved anything is still waiting.
  const bool is_stuck =
      own != rivals.end() && own->checkpoints == checkpoints_ && (own->waits || now < waited_at_ + length);
  if (!is_stuck || (oldest->waits && oldest->sequence < watched_)) {
    const std::uint64_t before = std::exchange(*this, {}).watched_;
    if (oldest == rivals.end() || !oldest->waits) return;
    watched_ = oldest->sequence;
    checkpoints_ = oldest->checkpoints;
    waited_at_ = now;
    since_ = now - std::max(watched_ == before ? Duration() : oldest->watched_for, oldest->set_back_for);
    last_timely_ = last_sequence;
    for (const Rival& each : rivals) {
      if (now - each.age > since_ + patience) last_timely_ = std::min(last_timely_, each.sequence - 1);
    }
    return;
  }
  if (own->waits) waited_at_ = now;
  if (now < since_ + patience) last_timely_ = last_sequence;
  has_turn_ = own->waits && std::ranges::any_of(rivals, [&](const Rival& each) {
                return !each.waits && each.sequence > last_timely_ && each.priority > own->priority;
              });
}

}  // namespace troth::keeper
