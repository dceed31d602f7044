// A handle may leave with its attach already made, which saves the attach's chain and its trip. The home
// notes the *subscriber* in the cell, and whoever sets the promise puts the value there with a notice.
//
// It is done only as a task takes a promise's first handle out of its domain, and only for a type whose
// values are tiny, so a wrong guess wastes one small chain. There are two cases: a home sends an input, or a
// future for a coroutine; or a maker that keeps a future sends the right to set to the home. A value that is
// not tiny after all, such as a long error, is withheld, and the subscriber then attaches.
//
// The value can overtake the task. So whichever comes first holds the proxy for the other; see
// models/subscribe.pml.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/promise/export.hpp"

namespace troth::runtime {

// These two require the link's lock, and that the caller has a reference.
// Requires: the promise cannot be published until the caller has finished with it.
inline void subscribe_at_home(Link& link, Peer reader, std::int64_t priority) {
  link.subscriber = reader + 1;
  link.priority = priority;
}
void subscribe_at_proxy(Link& link, std::int64_t priority);

// For a home whose value has just been written out.
void send_to_subscriber(ThreadContext& context, Cell& cell, const Export& image);
void on_subscribed_value(Dataflow& flow, Message& message);

}  // namespace troth::runtime
