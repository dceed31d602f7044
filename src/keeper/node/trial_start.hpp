// Shows whether a job can start on this machine, and runs none of its tasks. The nodes begin as the second
// machine of an attempt whose first never answers. So they have no root, whichever release built the
// program, and nobody to take work from.
#pragma once

#include "keeper/node/attempt.hpp"

namespace troth::keeper {

// `job` is an order of the job's. Returns once the share has started or has a verdict, or after `patience`.
// Not for the loop's thread.
[[nodiscard]] Share try_start(Machine& machine, Order job, const Attempt::Addresses& address_of,
                              Duration patience);

}  // namespace troth::keeper
