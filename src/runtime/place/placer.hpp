// Gives a place and a priority to tasks that were spawned without them, when a job has several domains.
//
// A task's *family* is the task and all that descend from it. Its work is learnt, for each kind of task at
// each depth of spawning, as the task's own time plus what is expected of its children's families. Then:
//
// 1. Deal: a task follows a chain of its siblings, or begins one; see dealer.hpp.
// 2. Gather: a task goes to a structure that it walks, or to where the readers of a heavy value meet.
// 3. Scatter: a family that is worth several trips goes to a machine drawn by its first input. Its parent
//    keeps the first of those, and all smaller ones. So most values are read where they were made.
// 4. Families run, and their values travel, in the order of a sequential program.
// 5. A place that a slow machine declines is taken by another, and chains leave a machine that rests.
//
// A task's machine is chosen before its result exists, so that has its home where the task runs. Nothing here
// can change a result, and races between workers only lose a sample.
#pragma once

#include "runtime/place/dealer.hpp"
#include "runtime/place/route.hpp"

namespace troth::runtime {

class Placer {
 public:
  Placer(Domain& domain, WorkerState& thread)
      : domain_(domain), active_(!domain.alone()), dealer_(domain, thread) {}

  [[nodiscard]] bool gives_ranks() const {
    return active_ && !domain_.peer_loads.has_priorities.load(std::memory_order_relaxed);
  }
  void begin_segment() { segment_ = {}; }
  void end_segment() { dealer_.end_segment(); }
  // Gives the child its machine and its rank. Requires: it has no result yet. It `is_usual` unless its hints
  // make it droppable or give it a manner.
  template <bool is_usual>
  void place(const Dataflow& flow, Task& parent, Task& child, const hints* wishes) {
    route(flow, child);
    if (active_) choose(parent, child, wishes);
    if constexpr (!is_usual) {
      if (wishes->droppable && !wishes->priority) put_in_turn(parent.spec, child.spec);
      if (wishes->manner == detail::Manner::prompt) child.spec.make_prompt();
    }
  }
  // The child that was last placed has been given this result.
  void note_result(Task& child, Cell& result) { dealer_.note_result(child, result); }
  // The domain of a promise that has a place.
  [[nodiscard]] DomainIndex home_of(Team team, troth::place where) const {
    return taker_of(team, where, domain_.locate(team, where).domain, false);
  }
  // Requires: the task still has its inputs.
  void learn(Task& task) {
    if (active_) sample(task);
  }

 private:
  struct Segment {
    std::uint64_t spawned_nanoseconds = 0;
    std::uint32_t ranked = 0;
    std::uint32_t ranked_droppable =
        0;  // counted apart, so that a task which is needed never waits behind them all
    bool kept_large = false;
  };

  struct Sampling {
    std::uint16_t samples = 0;
    std::uint16_t skips = 0;  // before the next
  };

  void choose(Task& parent, Task& child, const hints* wishes);
  // Even on one machine, or if it is slight, the child runs after those that were spawned before it.
  void put_in_turn(const TaskSpec& parent, TaskSpec& child);
  std::uint64_t expect(Task& parent, TaskSpec& child);
  void sample(Task& task);
  [[nodiscard]] DomainIndex taker_of(Team team, troth::place where, DomainIndex named, bool is_task) const;
  DomainIndex start_of_unplaced(Task& parent, Task& child, std::uint64_t family);
  std::optional<DomainIndex> gather(Task& parent, Task& child);
  std::optional<DomainIndex> scatter(Task& parent, Task& child, std::uint64_t family);
  [[nodiscard]] DomainIndex draw(const TaskSpec& child, std::uint64_t lot) const;

  Domain& domain_;
  const bool active_;
  Segment segment_;
  Dealer dealer_;
  Address gathered_at_;                     // the last heavy value that a child was sent to
  std::uint32_t gathered_ = 0;              // and how many in a row
  std::array<Sampling, 1024> samplings_{};  // by a hash of kind and depth
  std::array<std::pair<std::uint64_t, std::uint32_t>, 16>
      draws_{};  // recent lots, and the siblings that have had each
};

}  // namespace troth::runtime
