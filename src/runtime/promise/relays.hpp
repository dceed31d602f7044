// Opens and closes the windows in which this domain passes hot values on.
//
// The first child to attach claims the window, and its completion makes the window wait on a proxy. That is
// the one attach that waits for this domain's own code. Later children are served by the agent. A window that
// nobody has used for a while closes. A relay that has no room for the value sends its children further up.
#pragma once

#include <deque>

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// For any thread that polls.
class Relays {
 public:
  explicit Relays(Domain& domain) : domain_(domain) {}

  // Returns the proxy, with a reference.
  Cell& on_opened(Dataflow& context, const Message& message);
  void on_unused(std::uint32_t slot);
  // Keeps the proxy's window open until leave(), as a child does. Returns false if it has none.
  bool enter(const Cell& proxy);
  void leave(const Cell& proxy);

  void tend(ThreadContext& context, Instant now);
  [[nodiscard]] bool idle() const { return unused_count_.load() == 0; }

 private:
  struct Unused {
    std::uint32_t slot;
    Instant since;
  };

  void close(ThreadContext& context, std::uint32_t slot);

  Domain& domain_;
  std::atomic<std::size_t> unused_count_{0};
  SpinLock lock_;
  std::deque<Unused> unused_;  // guarded by lock_
};

}  // namespace troth::runtime
