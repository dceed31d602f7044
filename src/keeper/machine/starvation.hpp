// Tells a machine whose nodes are short of cores from one that cannot be reached. See
// journal/scale/busy-is-not-dead.md.
#pragma once

#include <vector>

namespace troth::keeper {

// Whether some thread of these processes would run, and is hardly let. It watches them for a moment.
[[nodiscard]] bool is_any_starved(const std::vector<int>& pids);

// Makes a new process group one of so many `workers`, which together claim no more than `cores` of them
// would. Otherwise the keeper and the catalog would each get one share among hundreds.
void share_cores(int leader, unsigned workers, unsigned cores);

}  // namespace troth::keeper
