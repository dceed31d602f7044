// Moves ready tasks to domains that would finish them sooner. This is the protocol; steal_policy.hpp chooses.
//
// 1. An idle domain tells each of its *lifelines*, once, that it is `hungry`, and goes quiet. They are the
//    domains that are a power of two before it in a ring.
// 2. A lifeline that has a share for it writes the first tasks out, and says `surplus`.
// 3. The thief takes up one such offer at a time, for as long as it is idle. It claims the written tasks with
//    no help; see offers.hpp. The claim brings a `steal` message for any more.
//
// A domain with a backlog of the program's priorities also *calls* its thieves now and then. One that has
// only later work then counts as hungry.
#pragma once

#include "runtime/place/load_reporter.hpp"
#include "runtime/place/offers.hpp"
#include "runtime/place/steal_policy.hpp"
#include "runtime/promise/exchange.hpp"

namespace troth::runtime {

class Balancer {
 public:
  // Tells the checkpoints that a task is no longer this domain's.
  using LetGo = void (*)(Dataflow&, Task&, Epoch);

  Balancer(Dataflow& flow, Messenger& messenger, Exchange& exchange, LetGo let_go, const StealRules& rules);

  // For `hungry`, `surplus`, `steal` and `standing`.
  void on_stealing(Message& message);
  // A worker that calls this is about to take a ready task, which is then no surplus.
  void tend(Instant now, bool by_worker);
  // The job has its result. The yardstick would otherwise ask for ever.
  void note_result() { rules_.plain = false; }
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] std::uint64_t stolen() const { return stolen_ + offers_.claimed_tasks(); }
  [[nodiscard]] Offers& offers() { return offers_; }

 private:
  struct Offer {
    std::int64_t priority = no_priority;  // the tasks are at least this urgent
    std::uint32_t kind = 0;               // of one of them
    std::uint32_t nanoseconds = 0;        // that such a task takes at the victim
    Hunger hunger = Hunger::idle;         // that they were chosen for
    std::uint8_t is_call = 0;             // there are none yet
    std::uint8_t is_written = 0;          // some are in the thief's word
    std::uint8_t has_more = 0;
    std::uint8_t is_team = 0;
  };
  struct Lifeline {
    Peer peer;
    std::optional<Wish> told{};
    std::optional<Offer> offer{};
  };
  struct Thief {
    Peer peer;
    Wish wish{};
    bool is_hungry = false;
    Instant expected_until{};  // it has been offered more than was written
  };

  // As a thief.
  [[nodiscard]] bool has_room() const;
  [[nodiscard]] Hunger hunger() const;
  [[nodiscard]] bool wants(const Offer& offer) const;
  [[nodiscard]] const Lifeline* best_offer() const;
  [[nodiscard]] Wish own_wish(Instant now) const;
  void tell(Lifeline& lifeline, const Wish& wish);
  void claim(Peer victim, const Offer& offer, Instant now);
  void steal(Instant now);

  // As a victim.
  [[nodiscard]] std::size_t count_thieves(Instant now) const;
  Epoch let_go(std::span<Task* const> tasks);
  bool offer_to(Thief& thief, Instant now);
  void make_offers(Instant now);
  void call_thieves();
  void give(Peer thief, const Wish& wish, std::uint64_t room_bytes);

  Dataflow& flow_;
  Domain& domain_;
  Messenger& messenger_;
  Exchange& exchange_;
  const LetGo let_go_;
  StealRules rules_;
  LoadReporter load_reporter_;
  StealPolicy policy_{domain_, rules_};
  Offers offers_{flow_};
  std::vector<Lifeline> lifelines_;
  std::vector<Thief> thieves_;
  Offer last_theft_;
  Instant stole_at_;
  Instant next_theft_;
  Instant next_look_;
  Instant next_call_;
  std::uint64_t stolen_ = 0;
};

}  // namespace troth::runtime
