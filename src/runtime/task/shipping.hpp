// A task's journey to another domain, which is one put with a notice.
#pragma once

#include "runtime/promise/pulls.hpp"

namespace troth::runtime {

// Takes the task. `epoch` is the one in which it was spawned.
void send_task(Dataflow& flow, Task& task, Peer to, Epoch epoch);
void on_task(Dataflow& flow, Pulls& pulls, Message& message);

}  // namespace troth::runtime
