// Shares out a lost machine's part of a checkpoint, when one survivor has no room for all of it.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

struct PartLoad {
  std::uint32_t domain = 0;  // that would load it whole
  std::uint64_t bytes = 0;   // of memory
  bool adopted = false;      // another machine saved it
};

// `budgets` are by domain. Every machine that takes a share is sent the whole part, so a part goes to as few
// as will do, and a tighter fit is preferred to many more. One that fits no way is left whole.
[[nodiscard]] std::vector<Spread> spread_parts(const std::vector<PartLoad>& parts,
                                               const std::vector<std::uint64_t>& budgets);

}  // namespace troth::keeper
