// Fits a node into the limits of its process.
#pragma once

#include "launch/launch.hpp"

namespace troth::runtime {

// Sets the stack size of every thread that starts from now on, and lowers the budget to what `ulimit -v`
// leaves. Throws if the limits cannot hold the domain. Requires: no other thread of Troth's runs yet.
void fit_process_limits(launch::Launch& launch);

// A forked node would lack the threads that main() has started, and would share its open files with nodes
// that the program's locks do not reach. Requires: Troth has opened none of its own.
[[nodiscard]] bool can_fork_nodes(const launch::Launch& launch);

}  // namespace troth::runtime
