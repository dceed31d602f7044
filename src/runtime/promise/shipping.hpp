// A task's journey to another domain, which is one put with a notice.
#pragma once

#include "runtime/promise/pulls.hpp"

namespace troth::runtime {

// A task that has come, but for its bulk.
struct ArrivedTask {
  void land(Dataflow& flow) const;

  Task& task;
  Epoch epoch;
};

// A task counts as sent from when it is written until it lands. Unless it `is_sure` to go, it may be taken
// back.
void write_task(Dataflow& flow, ByteWriter& head, Task& task, Peer to, Epoch epoch, bool is_sure = false);
ArrivedTask read_task(Dataflow& flow, ByteReader& in, Peer from);

// Takes the task. `epoch` is the one in which it was spawned.
void send_task(Dataflow& flow, Task& task, Peer to, Epoch epoch);
void on_task(Dataflow& flow, Pulls& pulls, Message& message);

}  // namespace troth::runtime
