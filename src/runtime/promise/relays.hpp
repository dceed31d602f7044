// Opens and closes the windows in which this domain passes hot values on.
//
// The first child to attach claims the window, and its completion makes the window wait on a proxy. That is
// the one attach that waits for this domain's own code. Later children are served by the agent. A window that
// nobody has used for a while closes. A relay that has no room for the value sends its children further up.
//
// A domain also *lends* the large inputs of a task that is stolen from it, so that their home's link need not
// carry every copy. The thief reads the window but never waits in it, so no two domains wait for each other.
#pragma once

#include <deque>

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// For any thread that polls.
class Relays {
 public:
  // A window takes borrowers while it has sent fewer copies, and so has its domain before it opened.
  static constexpr std::uint32_t most_borrowers = 4;

  explicit Relays(Domain& domain) : domain_(domain) {}

  // Returns the proxy, with a reference.
  Cell& on_opened(Dataflow& context, const Message& message);
  void on_unused(std::uint32_t slot);
  // Keeps the proxy's window open until leave(), as a child does. Returns false if it has none.
  bool enter(const Cell& proxy);
  void leave(const Cell& proxy);
  // Keeps a window open for a while, if the cell is a proxy that has a large copy.
  void lend(Dataflow& context, Cell& cell, Instant until);
  [[nodiscard]] static bool is_lent(const Domain& domain, const Cell& cell);

  void tend(ThreadContext& context, Instant now);
  [[nodiscard]] bool idle() const { return unused_count_.load() == 0; }

 private:
  struct Unused {
    std::uint32_t slot;
    Instant since;
  };

  void leave(std::uint32_t slot);
  // Takes the first, if it dates from before then.
  std::optional<std::uint32_t> take_oldest(std::deque<Unused>& list, Instant before);
  void close(ThreadContext& context, std::uint32_t slot);

  Domain& domain_;
  std::atomic<std::size_t> unused_count_{0};  // of both lists
  SpinLock lock_;
  std::deque<Unused> unused_;  // guarded by lock_
  std::deque<Unused> lent_;    // the same; each counts as a user
};

}  // namespace troth::runtime
