// The requests about a job's attempts, their groups and their checkpoints.
#pragma once

#include "keeper/membership/tree.hpp"
#include "keeper/requests/request_table.hpp"
#include "keeper/supervisor/supervisor.hpp"

namespace troth::keeper {

void add_attempt_requests(RequestTable& table, Machine& machine, Tree& tree, Supervisor& supervisor);

}  // namespace troth::keeper
