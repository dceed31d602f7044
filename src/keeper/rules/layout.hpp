// Lays out an attempt, of a job or of a group: who loads each part, and who gets each machine's copies.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

struct PreparedMachine {
  std::string name;
  std::string failure_domain;
  const Share* share;  // with no domains, if it only holds copies
};

// `machines` are in the order's order, and `parts` is of the checkpoint. It restores the newest cut of which
// each part has a copy on a machine that works, or else nothing.
[[nodiscard]] Layout make_layout(std::uint32_t attempt, std::string key, std::uint32_t parts,
                                 const std::vector<PreparedMachine>& machines, std::uint32_t young_parts = 0,
                                 std::uint32_t pending_parts = 0);

}  // namespace troth::keeper
