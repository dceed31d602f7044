// Which of a domain's ready tasks go to a thief.
//
// A task may go if it would otherwise wait longer than the move takes, and its work is at least twice what
// the move costs. Of such work, the domain and each of its thieves get an even share. A thief then shares
// with its own thieves, so one loop's tasks reach every domain in a logarithmic number of steps.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// It holds for one look at the queues.
class StealPolicy {
 public:
  struct Surplus {
    std::size_t tasks = 0;      // that may go; the count stops soon after the number that was asked for
    bool any_confined = false;  // so a search for team roots may find some
  };

  StealPolicy(Domain& domain, Duration round_trip);

  [[nodiscard]] Surplus surplus(std::size_t enough) const;
  // Takes one thief's share off the queues. `thieves` counts it and those that are still to be served.
  // It asks `admits`, if that is given, about each task that would go.
  std::vector<Task*> take_batch(std::uint32_t idle_workers, std::size_t thieves, std::uint32_t first_queue,
                                const std::function<bool(Task&)>& admits = {});

  // A *team root* was given a team within this machine, and has not begun to use it, so it can have another
  // instead. Nothing is cheaper to move for its work, since all that it spawns goes too.
  [[nodiscard]] std::size_t count_team_roots() const;
  Task* take_team_root(const std::function<bool(Task&)>& admits);

 private:
  enum class Verdict : std::uint8_t {
    stays,
    goes,
    goes_on_trial,  // its work is not known, or has been known to be misjudged
    is_lent,        // it has a place, so only enough such tasks go to keep the thief busy for a few trips
  };

  [[nodiscard]] Duration work_of(const Task& task) const;
  [[nodiscard]] Duration work_in(RunQueue& queue) const;
  [[nodiscard]] Verdict judge(Task& task) const;
  [[nodiscard]] bool pays_to_lend(Task& task, Duration waited) const;
  [[nodiscard]] bool is_confined(const Task& task) const;
  [[nodiscard]] bool is_team_root(const Task& task) const;
  void visit_team_roots(const std::function<bool(Task&)>& take) const;

  Domain& domain_;
  const Duration round_trip_;
  const Duration steal_time_;  // from an offer until the thief has the task's inputs, bytes aside
  std::size_t ready_;          // tasks left in the queues
};

}  // namespace troth::runtime
