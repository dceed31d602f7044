// Giving a running cluster new credentials.
//
// First every keeper writes them to its disk, and then all start again. Until that is done, DIR/rekey holds
// both sets and the list of machines, so that `rekey` or `up` can finish it after any failure.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// If a change was left unfinished, gives `dir` the new credentials, and the keepers that run too.
void resume_rekey(const fs::path& dir);

}  // namespace troth::cli
