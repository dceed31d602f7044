// The chains by which a proxy asks for its value. One chain is both the early attach, which is not answered
// until the value is set, and the late read, which the agent answers at once.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/promise/directory.hpp"

namespace troth::runtime {

// A proxy has one at a time, from when Cell::wanted is raised.
struct Attach {
  // Requires: the link's lock.
  static Attach of(const Directory& directory, Link& link) {
    return {directory.seed_of(link), link.priority, link.peer, link.by_tree, !link.offered, link.is_hot};
  }

  std::uint64_t seed = 0;  // of the Shares of the value's handles
  std::int64_t priority = 0;
  Peer source = nobody;  // the home or a relay
  bool by_tree = false;
  bool may_be_dormant = false;
  bool is_hot = false;
};

// Asks for the value of a proxy, unless it is here or someone has. The attach holds a reference. It
// tries a `lender` first; see relays.hpp.
void attach_proxy(Dataflow& context, Cell& proxy, std::int64_t priority, Peer lender = nobody);
// Posts an attach that has been turned away again. `source` is nobody to leave the choice to the link.
void attach_again(ThreadContext& context, Cell& proxy, Peer source);
// For an attach that has its value. A relay keeps its window open until then.
void leave_source(ThreadContext& context, Cell& proxy, const Attach& attach);
// The same for one that a relay has answered with no value, since it has no room for it.
void leave_refusing_relay(ThreadContext& context, const Cell& proxy, Peer relay);

}  // namespace troth::runtime
