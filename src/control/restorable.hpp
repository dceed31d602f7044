// Which cuts a keeper must keep while an attempt runs.
#pragma once

#include "control/records/orders.hpp"

namespace troth::keeper {

// Those are the committed one, the young one, and any newer that has not been abandoned. A salvaged part has
// the epoch of no cut, so it is never abandoned.
[[nodiscard]] bool may_be_restored(std::uint32_t attempt, std::int64_t epoch, const Signal& signal,
                                   bool is_salvaged = false);

}  // namespace troth::keeper
