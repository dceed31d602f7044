// Stops a worker for good, wherever it is, so that the other tasks of its domain may linger.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// Before the nodes are forked. It takes a real-time signal. Without that, no task may linger.
void allow_parking();
[[nodiscard]] bool is_parking_allowed();

// As Host::park().
[[nodiscard]] bool park_worker(Domain& domain, std::uint32_t worker);

// As in Host. Nothing tells whose a thread, a child process or a lock on a file is, so any of them in any
// node is a reason to refuse.
[[nodiscard]] bool has_only_workers(const Domain& domain);

}  // namespace troth::runtime
