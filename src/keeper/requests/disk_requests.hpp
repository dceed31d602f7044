// Both sides of the request by which a keeper whose disk lags compares it with those of other machines.
#pragma once

#include "keeper/membership/tree.hpp"
#include "keeper/requests/request_table.hpp"

namespace troth::keeper {

void add_disk_requests(RequestTable& table, Machine& machine, const Tree& tree);

}  // namespace troth::keeper
