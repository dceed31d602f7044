// Moves waiting tasks to domains that are idle.
//
// An idle domain registers once with each of its lifelines and goes quiet. A lifeline with tasks worth
// moving, or a task with its whole team, says so. The thief takes up one such offer at a time, for as long as
// it is idle. The victim's workers take no part, and steal_policy.hpp chooses the tasks.
#pragma once

#include "runtime/promise/dataflow.hpp"
#include "runtime/task/load_reporter.hpp"

namespace troth::runtime {

class Balancer {
 public:
  Balancer(Dataflow& flow, Messenger& messenger);

  // For `hungry`, `surplus`, `steal` and `standing`.
  void on_stealing(Message& message);
  void tend(Instant now);
  [[nodiscard]] Instant next_deadline() const;
  [[nodiscard]] std::uint64_t stolen() const { return stolen_; }

 private:
  enum class Offer : std::uint8_t { batch, team };

  struct Lifeline {
    Peer peer;
    bool registered = false;
    std::optional<Offer> offer;
  };

  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] std::size_t best_offer() const;
  void make_offers(Instant now);
  void offer(Offer what, std::size_t count);
  void accept(Lifeline& lifeline);
  void give(Peer thief, Offer what, std::uint32_t idle_workers);

  Dataflow& flow_;
  Domain& domain_;
  Messenger& messenger_;
  LoadReporter load_reporter_;
  std::vector<Lifeline> lifelines_;
  std::vector<Peer> hungry_;
  std::size_t open_offers_ = 0;
  Instant offers_lapse_;
  Instant next_look_;
  Instant next_team_search_;
  Instant next_theft_;
  std::uint32_t first_victim_ = 0;
  std::uint64_t stolen_ = 0;
};

}  // namespace troth::runtime
