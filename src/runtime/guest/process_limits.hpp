// Fits a node into the limits of its process.
#pragma once

#include "launch/launch.hpp"

namespace troth::runtime {

// Sets the stack size of every thread that starts from now on, and lowers the budget to what `ulimit -v`
// leaves. Throws if the limits cannot hold the domain. Requires: no other thread of Troth's runs yet.
void fit_process_limits(launch::Launch& launch);

// A forked node would lack the threads that main() has started.
[[nodiscard]] bool has_other_threads();

}  // namespace troth::runtime
