// Stops a worker for good, wherever it is, so that the other tasks of its domain may linger.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// Before the nodes are forked. It takes a real-time signal, unless the program has.
void allow_parking();

// As Host::park(). Nothing tells whose a thread, a child process or a lock on a file is, so any of them is a
// reason to refuse.
[[nodiscard]] bool park_worker(Domain& domain, std::uint32_t worker);

}  // namespace troth::runtime
