#include "keeper/rules/lingering.hpp"

#include "base/plant.hpp"

namespace troth::keeper {

bool may_linger(const Order& order, const LastWork& last, const std::string& boot) {
  const auto working = std::span(order.boots).first(order.working);
  return (order.life_in_timeline() == last.life || planted<"lingerer-of-another-era">)&&(
      last.attempt >= order.lingers_from ||
      planted<"lingerer-outlasts-a-hold">)&&(working.empty() || std::ranges::count(working, boot) > 0 ||
                                             planted<"lingerer-left-out">);
}

}  // namespace troth::keeper
