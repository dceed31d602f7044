// A job's variables may hold secrets. They are released soon after it has ended, which a cluster that stopped
// at once would never do.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Under which the machines keep them.
[[nodiscard]] std::string name_of_variables(keeper::Submission job);

// For jobs that have ended. If that takes too long or fails, it says so.
void await_release_of_variables(Client& client, const Names& names);

}  // namespace troth::cli
