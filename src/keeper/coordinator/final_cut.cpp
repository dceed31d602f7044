#include "keeper/coordinator/final_cut.hpp"

#include <algorithm>

namespace troth::keeper {

FinalCut::Step FinalCut::decide(const Demand* demand, const Facts& facts) {
  constexpr Duration least_patience = std::chrono::seconds(2);
  if (demand == nullptr) {
    *this = {};
    return Step::go_on;
  }
  if (!asked_at_) asked_at_ = facts.now;
  if (!began_) {
    if (facts.now < *asked_at_ + demand->delay) return Step::go_on;
    began_ = facts.now;
    settled_before_ = facts.settled_epoch;
  }
  const Duration patience =
      demand->patience.value_or(std::clamp(facts.at_stake, least_patience, longest_patience));
  stops_at_ = demand->forced ? std::min(stops_at_, facts.now + patience) : Instant::max();
  if (!facts.has_worked || facts.now >= stops_at_) return Step::stop;
  paused_ = facts.saves && facts.pauses && (demand->forced || facts.now < *began_ + patience);
  return paused_ ? Step::pause : Step::go_on;
}

bool FinalCut::ends_with(std::int64_t epoch, std::int64_t final_epoch) const {
  // An earlier pause may have left its mark in the tally.
  return began_ && (!paused_ || (final_epoch > settled_before_ && epoch >= final_epoch));
}

}  // namespace troth::keeper
