// Moves waiting tasks to domains that are idle.
//
// An idle domain registers once with each of its lifelines and goes quiet. A lifeline with tasks worth
// moving, or a task with its whole team, says so. The thief takes up one such offer at a time, for as long as
// it is idle. The first tasks of a batch are written out beforehand, so the thief claims those with no help;
// see offers.hpp. The victim sends the rest, or a team, when it hears of the claim. steal_policy.hpp chooses
// them.
#pragma once

#include "runtime/place/load_reporter.hpp"
#include "runtime/place/offers.hpp"
#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

class Balancer {
 public:
  // Tells the checkpoints that a task is no longer this domain's.
  using LetGo = void (*)(Dataflow&, Task&, Epoch);

  Balancer(Dataflow& flow, Messenger& messenger, LetGo let_go);

  // For `hungry`, `surplus`, `steal` and `standing`.
  void on_stealing(Message& message);
  // A worker that calls this is about to take a ready task, which is then no surplus.
  void tend(Instant now, bool by_worker, bool is_pulling);
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] std::uint64_t stolen() const { return stolen_ + offers_.claimed_tasks(); }
  [[nodiscard]] Offers& offers() { return offers_; }

 private:
  enum class Offer : std::uint8_t { batch, team };

  // How much of an offer is in the thief's word.
  enum class Written : std::uint8_t { none, some, all };

  struct Lifeline {
    Peer peer;
    bool registered = false;
    std::optional<Offer> offer;
    Written written = Written::none;
  };
  struct Thief {
    Peer peer;
    std::uint32_t idle_workers;
  };

  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] std::size_t best_offer() const;
  void make_offers(Instant now);
  void offer(Offer what, std::size_t count, Instant now);
  Written write_offer(const Thief& thief, Instant now);
  Epoch let_go(std::span<Task* const> tasks);
  void accept(Lifeline& lifeline);
  void give(Peer thief, Offer what, std::uint32_t idle_workers, std::uint64_t room_bytes);

  Dataflow& flow_;
  Domain& domain_;
  Messenger& messenger_;
  const LetGo let_go_;
  LoadReporter load_reporter_;
  Offers offers_{flow_};
  std::vector<Lifeline> lifelines_;
  std::vector<Thief> hungry_;
  std::size_t open_offers_ = 0;
  Instant offers_lapse_;
  Instant next_look_;
  Instant next_team_search_;
  Instant next_theft_;
  std::uint32_t first_victim_ = 0;
  std::uint64_t stolen_ = 0;
  bool is_pulling_ = false;  // a large value, for which tasks are probably waiting
};

}  // namespace troth::runtime
