// Moves waiting tasks to domains that are idle.
//
// An idle domain registers once with each of its lifelines and goes quiet. A lifeline with tasks worth moving
// says so, and the thief, if it is still idle, takes a batch. The victim's workers take no part.
//
// A lifeline that can spare a task with its whole team offers that instead. Such a task is much work, so the
// thief keeps these offers until most of its workers are idle, and takes up one at a time.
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
    enum State : std::uint8_t { unaware, registered, offers_team };

    Peer peer;
    State state = unaware;
  };

  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] bool pays_alone(Task& task, Duration work, Duration round_trip) const;
  [[nodiscard]] bool worth_moving(Task& task, Duration round_trip) const;
  [[nodiscard]] bool is_confined(const Task& task) const;
  [[nodiscard]] bool takes_its_team(const Task& task) const;
  [[nodiscard]] bool wants_team() const;
  void visit_team_roots(const std::function<bool(Task&)>& take);
  std::vector<Task*> take_batch(std::uint32_t idle_workers, Duration round_trip);
  void make_offers(Instant now);
  void offer(Offer what, std::size_t count);
  void accept(Lifeline& lifeline, Offer what);
  void give(Peer thief, Offer what, std::uint32_t idle_workers);

  Dataflow& flow_;
  Domain& domain_;
  Messenger& messenger_;
  LoadReporter load_reporter_;
  std::vector<Lifeline> lifelines_;
  std::vector<Peer> hungry_;
  Instant next_look_;
  Instant next_team_search_;
  Instant next_team_theft_;
  std::uint32_t first_victim_ = 0;
  std::uint64_t stolen_ = 0;
};

}  // namespace troth::runtime
