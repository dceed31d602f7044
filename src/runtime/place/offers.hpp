// Tasks that a thief can claim with no help from this domain's code.
//
// The victim writes them out and stores the pointer in the thief's word. The thief swaps the word for 0 and
// fetches what it named, in one chain. The victim takes an offer back by the same swap, so exactly one of
// them gets the tasks.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// The victim's side, for the housekeeper.
class Offers {
 public:
  static constexpr std::size_t most_tasks = 64;

  explicit Offers(Dataflow& flow) : flow_(flow), domain_(flow.domain()) {}

  // Takes the tasks. Requires: they have no bulk, and the thief is a power of two further round the ring.
  void publish(Peer thief, std::span<Task* const> tasks, Epoch epoch, Instant lapses);
  // Takes back those that have lapsed by then, unless they have been claimed.
  void take_back(Instant lapsed_by = Instant::max());
  [[nodiscard]] bool any() const { return !open_.empty(); }
  [[nodiscard]] std::uint64_t claimed_tasks() const { return claimed_tasks_; }

 private:
  struct Open {
    std::uint32_t slot;
    std::size_t tasks;
    Instant lapses;
  };

  void close(const Open& offer);

  Dataflow& flow_;
  Domain& domain_;
  std::vector<Open> open_;
  std::uint64_t claimed_tasks_ = 0;
};

// Posts a claim. `request` goes to the victim as a `steal` message if the offer is gone, and with `more` in
// any case.
void claim_offer(ThreadContext& context, Peer victim, Bytes request, bool more);
// For `stolen`, the answer to a claim.
void on_stolen(Dataflow& flow, Message& message);

}  // namespace troth::runtime
