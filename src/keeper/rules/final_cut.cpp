#include "keeper/rules/final_cut.hpp"

#include <algorithm>

namespace troth::keeper {

FinalCut::Step FinalCut::decide(const Demand* demand, const Facts& facts) {
  constexpr Duration least_patience = std::chrono::seconds(2);
  if (demand == nullptr) {
    const std::optional<std::int64_t> called_off = paused_ ? facts.settled_epoch : called_off_after_;
    *this = {};
    called_off_after_ = called_off;
    return Step::go_on;
  }
  if (!asked_at_) asked_at_ = facts.now;
  if (!began_) {
    if (facts.now < *asked_at_ + demand->delay) return Step::go_on;
    began_ = facts.now;
    settled_before_ = facts.settled_epoch;
  }
  if (!first_settled_ && facts.settled_epoch > settled_before_) first_settled_ = facts.settled_epoch;
  const Duration patience =
      demand->patience.value_or(std::clamp(facts.at_stake, least_patience, longest_patience));
  stops_at_ = demand->forced ? std::min(stops_at_, facts.now + patience) : Instant::max();
  if (!facts.has_worked || facts.now >= stops_at_) return Step::stop;
  paused_ = facts.saves && (demand->forced || facts.now < *began_ + patience);
  return paused_ ? Step::pause : Step::go_on;
}

bool FinalCut::ends_with(std::int64_t epoch, std::int64_t final_epoch) const {
  if (!paused_) return began_.has_value();
  // An earlier pause may have left its mark in the tally, and its cut may still be under way. The next cut
  // begins only once that is settled.
  constexpr std::int64_t furthest_mark = 3;
  const bool may_be_earlier = called_off_after_ && settled_before_ < *called_off_after_ + furthest_mark &&
                              epoch <= first_settled_.value_or(epoch);
  return !may_be_earlier && final_epoch > settled_before_ && epoch >= final_epoch;
}

}  // namespace troth::keeper
