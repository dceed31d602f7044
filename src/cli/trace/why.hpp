// Explains what a job is waiting for, by asking its domains and following the wait from one to the next.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Prints at most a screenful, whatever the size of the job and of the cluster.
void explain_job(Client& client, const std::string& id);

}  // namespace troth::cli
