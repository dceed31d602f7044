// Puts values into windows. A value is written out once, by the thread that sets it or first tells a peer of
// it, and from then on the agent serves its readers alone.
//
// A window waits on its cell as a task does, so a promise that no peer knows costs nothing here. Publishing
// closes the window's list by one swap, and an attach joins the list by one atomic, so whichever comes second
// sees the first: exactly one of them sends the value.
//
// Publishing a value shares the promises in it, and so on down. That stops after some thousands, or one
// handle could triple the memory of a tree. The windows at that edge are *dormant*: their handles say so, and
// whoever attaches to one also tells its home.
#pragma once

#include "runtime/promise/directory.hpp"
#include "runtime/promise/export.hpp"

namespace troth::runtime {

// What a value's image begins with.
struct ValueHeader {
  Epoch epoch = 0;           // no older than the value
  std::uint16_t pulled = 0;  // 1 if the bulk does not follow
  std::uint16_t cold = 0;    // 1 if it must first be recalled; see cold_window.hpp
};

// A reader that has no room for a bulk that is pushed to it keeps the head, and may pull the rest later.
inline constexpr rma::Extent value_extent{.head = rma::Extent::inline_head};

// Takes the nodes of a list that chains have built, and visits them oldest first.
void take_readers(ThreadContext& context, std::uint64_t list,
                  const std::function<void(const RemoteReader&)>& visit);

// It costs nothing to make.
class Publisher {
 public:
  explicit Publisher(ThreadContext& context) : context_(context), domain_(context.domain()) {}

  // Makes the windows of the homes that this thread has newly shared wait on their cells. A value shares the
  // promises in it in turn, so this is a loop and not a recursion.
  void catch_up() {
    if (!context_.outlet().newly_shared.empty()) offer_all();
  }
  // For the waiter of a home's window or a relay's.
  void on_set(Cell& cell, Parcel& value);
  // For a relay, whose bulk is still arriving unless `progress` is UINT64_MAX. Returns false if the window
  // already has a value.
  bool publish_at_relay(Cell& proxy, Parcel& value, const NamedBuffers& names, std::uint64_t progress);
  // For the waiter of a relay that has no room for the value. Until the window closes, children get no bytes.
  void refuse_at_relay(Cell& proxy);
  // Takes the value out again. `borrowed` is as in husks.hpp. Requires: it has no reader left.
  void withdraw(Window window, Parcel& value, std::uint64_t borrowed = 0);
  void free_exports(Window window);

 private:
  void offer_all();
  void publish_resting(Cell& cell, Parcel& value);
  void publish_at_home(Cell& cell, Parcel& value, bool is_cold = false);
  void publish(Window window, Parcel& value, const NamedBuffers& names, Epoch epoch, Peer setter,
               std::uint64_t progress, Cell* cold_home = nullptr);

  ThreadContext& context_;
  Domain& domain_;
};

}  // namespace troth::runtime
