// Moves values between domains. A proxy attaches once, at the home or at a relay, and is sent the value when
// there is one. The agent waits on the cell as any task does, so the race with the set is the same single
// atomic. The protocol is modelled in models/ beside this file.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/promise/directory.hpp"
#include "runtime/promise/pacing.hpp"

namespace troth::runtime {

class Exchange {
 public:
  Exchange(Dataflow& flow, Messenger& messenger, Directory& directory, Pacing& pacing, Transit& transit)
      : flow_(flow), messenger_(messenger), directory_(directory), pacing_(pacing), transit_(transit) {}

  // Workers' commands. Each takes the command's references.
  void fetch(Cell& cell, std::int64_t priority);
  void publish(Cell& cell);
  void send_home(Cell& cell, Parcel& value, Epoch epoch, std::int64_t priority);

  void on_attach(Message& message);
  void on_value(Message& message);
  void on_set(Message& message);
  // For `redirect` and `recheck`.
  void on_attach_again(Message& message);

 private:
  void subscribe(Cell& cell, Link::Subscriber reader);
  void send_value(Cell& cell, Parcel& value, Link::Subscriber reader);
  void send_back(Topic topic, Cell& cell, Link::Subscriber reader);

  Dataflow& flow_;
  Messenger& messenger_;
  Directory& directory_;
  Pacing& pacing_;
  Transit& transit_;
};

}  // namespace troth::runtime
