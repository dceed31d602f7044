// Reads a task that promise/shipping.hpp has written, and gives it a node here.
#pragma once

#include "runtime/promise/pulls.hpp"

namespace troth::runtime {

// A task that has come, but for its bulk.
struct ArrivedTask {
  void land(Dataflow& flow) const;

  Task& task;
  Epoch epoch;
};

ArrivedTask read_task(Dataflow& flow, ByteReader& in, Peer from);
void on_task(Dataflow& flow, Pulls& pulls, Message& message);

}  // namespace troth::runtime
