// The keeper's duties to the processes that tasks start: none outlives its attempt, or stays a zombie.
#pragma once

#include "base/family.hpp"
#include "control/files.hpp"

namespace troth::keeper {

// Kills what is left of the families of this folder's earlier keepers, and from then on reaps each orphan as
// it ends. Returns the folder's Family::home. Requires: this process has the folder's lock.
[[nodiscard]] rlim_t take_over_families(const fs::path& dir);
// Kills what is left of the families of those folders that have no keeper.
void end_orphaned_families(const std::vector<fs::path>& dirs);

// The kernel kills a process group when these close, as they do however the keeper dies.
using Tether = std::array<Descriptor, 2>;
[[nodiscard]] Tether tether_group(pid_t leader);

// Returns once all of a family have ended. Requires: its process group has been killed.
void end_family(pid_t leader);

}  // namespace troth::keeper
