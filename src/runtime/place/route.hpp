// Where a task's hints say that it starts.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// For a task that arrives, is restored or is the runtime's own. A program's spawn goes by Placer::place().
void route(const Dataflow& flow, Task& task);

}  // namespace troth::runtime
