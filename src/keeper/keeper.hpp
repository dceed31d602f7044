// A keeper: the one small process of each machine, which starts and watches nodes, owns the disk, and answers
// clients. It never runs a user's code itself.
#pragma once

#include "keeper/config.hpp"
#include "security/credentials.hpp"

namespace troth::keeper {

// Runs the keeper of `dir`, whose credentials are already in place, and exits the process when it is told to
// stop. With `until_stdin_closes` that is one way to tell it. Throws if it cannot start.
[[noreturn]] void run_keeper(const fs::path& dir, Config config, bool until_stdin_closes);

}  // namespace troth::keeper
