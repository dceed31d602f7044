// Gives a place and a priority to tasks that were spawned without them, when a job has several domains.
//
// A task's *family* is the task and all that descend from it. Its work is learnt, for each kind of task at
// each depth of spawning, as the task's own time plus what is expected of its children's families. Then:
//
// 1. A family that is worth several trips goes to a machine drawn from its name, and smaller families stay
//    with their parent. So most values are read where they were made. A parent keeps its first large child.
// 2. A task whose input bytes mostly lie on one other machine goes there.
// 3. Families run, and their values travel, in the order of a sequential program.
// 4. A place that a slow machine declines is taken by another.
// 5. A loop of spawns that comes again is divided among the machines; see splitter.hpp.
//
// A task's machine is chosen before its result exists, so that has its home where the task runs. Nothing here
// can change a result, and races between workers only lose a sample.
#pragma once

#include "runtime/place/route.hpp"
#include "runtime/place/splitter.hpp"

namespace troth::runtime {

class Placer {
 public:
  explicit Placer(Domain& domain) : domain_(domain), active_(!domain.alone()) {}

  [[nodiscard]] bool gives_ranks() const {
    return active_ && !domain_.peer_loads.has_priorities.load(std::memory_order_relaxed);
  }
  void begin_segment() { segment_ = {}; }
  void end_segment() {
    ++segments_;
    splitter_.end_segment();
  }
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
  void note_result(const Task& child, const Cell& result) {
    if (!active_) return;
    splitter_.note_result(result);
    const std::uint32_t bytes = domain_.kinds[child.spec.kind].output_bytes.load(std::memory_order_relaxed);
    if (bytes != 0 && !result.away)
      expected_[result.address.slot % expected_.size()] = {result.address, bytes};
  }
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

  struct Expected {
    Address result;
    std::uint32_t bytes = 0;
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
  void rank(const TaskSpec& parent, TaskSpec& child, bool slight, std::uint32_t& ranked);
  [[nodiscard]] DomainIndex taker_of(Team team, troth::place where, DomainIndex named, bool is_task) const;
  DomainIndex start_of_unplaced(Task& child, std::uint64_t family);
  [[nodiscard]] bool pays_to_split(Task& child, std::uint64_t family, const Splitter::Turn& turn) const;
  [[nodiscard]] std::uint64_t input_nanoseconds(Task& child, std::uint32_t unknown_bytes) const;
  DomainIndex scatter(const TaskSpec& child) const;
  DomainIndex nearest_inputs(Task& child);

  Domain& domain_;
  const bool active_;
  Segment segment_;
  std::uint64_t segments_ = 0;  // that have ended
  Splitter splitter_{domain_};
  std::array<Sampling, 1024> samplings_{};  // by a hash of kind and depth
  std::array<Expected, 64> expected_{};     // large results of recent spawns
  // Hashes of the inputs that tasks have lately been sent after, with their kinds and segments. Siblings of
  // the same kind stay, or all would crowd there.
  std::array<std::uint64_t, 64> followed_{};
};

}  // namespace troth::runtime
