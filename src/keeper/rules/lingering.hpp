// When a machine's lingering tasks must be stopped.
#pragma once

#include "control/records/orders.hpp"

namespace troth::keeper {

// The latest attempt of a job in which a machine has worked.
struct LastWork {
  std::string life;  // as Order::life_in_timeline()
  std::uint32_t attempt = 0;
};

// Whether the tasks that were left on the machine with that boot may go on under this order.
[[nodiscard]] bool may_linger(const Order& order, const LastWork& last, const std::string& boot);

}  // namespace troth::keeper
