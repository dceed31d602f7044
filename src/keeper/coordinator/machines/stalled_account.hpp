// The account for forgetting machines without which the catalog does not answer, so that there is no
// coordinator to ask.
#pragma once

#include "keeper/coordinator/files/inventory.hpp"
#include "keeper/coordinator/host.hpp"
#include "keeper/coordinator/stored_job.hpp"

namespace troth::keeper {

// `members` is the catalog's record of them. A copy counts only if its machine reads it now. Blocks.
[[nodiscard]] Account stalled_account(const StoredJobs& stored, InventoryPages inventory, const Json& members,
                                      const Names& machines, const Host& asker);

}  // namespace troth::keeper
