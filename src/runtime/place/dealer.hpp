// Places the graph that one segment spawns, before any of it need be ready.
//
// The graph is cut into *chains* as it comes. A task continues the chain of one input that no sibling has
// continued, and runs where that chain does. So a column of a stencil, a row of a wavefront or the versions
// of a tile stay on one machine. A chain that has no machine yet is *dealt* one, in runs of neighbours, once
// the work spawned since its latest input would keep this machine busy for a round trip. The values remember
// this, so a later round goes to the same machines.
//
// Tasks that are ready are left to thieves, unless the same loop has been seen before.
#pragma once

#include <optional>

#include "runtime/place/trail.hpp"

namespace troth::runtime {

// One worker's.
class Dealer {
 public:
  Dealer(Domain& domain, WorkerState& thread) : domain_(domain), thread_(thread) {}

  // Returns nothing if the child is in no chain that has a machine. `work` is that of its family.
  std::optional<DomainIndex> place(Task& child, std::uint64_t work);
  // The child stays, and so will the rest of its chain.
  void keep_chain() { made_->is_settled = 1; }
  // For every child, whether placed here or not.
  void note_result(Task& child, Cell& result) {
    if (made_) leave_trails(child, result);
  }
  // Of a value that may not exist yet, or 0 if there is no telling.
  [[nodiscard]] std::uint32_t bytes_of(const Cell& cell, Trail trail) const;
  [[nodiscard]] bool is_open() const { return loop_.is_open; }
  void end_segment() {
    if (loop_.is_open) close();
  }

 private:
  // A segment's spawns of one kind that read nothing that it has spawned.
  struct Row {
    std::uint32_t kind = 0;
    std::uint32_t count = 0;
  };

  // The running segment.
  struct Loop {
    bool is_open = false;
    std::uint32_t position = 0;  // counts its children that are not slight
    std::uint32_t dealt_at = 0;  // a position
    std::uint64_t work = 0;      // of those that spawn nothing
    std::array<Row, 4> rows{};
    std::optional<DomainIndex> base;  // where it has been dealt as a whole
  };

  // What a child's inputs say.
  struct Inputs {
    Cell* chain = nullptr;                // the one that it continues
    Trail trail;                          // of that
    std::uint32_t distance = UINT32_MAX;  // in spawns, to the latest that was spawned in this segment
    bool is_awaited = false;
    std::uint64_t own_bytes = 0;  // these two are divided by each value's uses
    std::uint64_t shared_bytes = 0;
  };

  [[nodiscard]] Trail visit(Cell& cell) const;
  [[nodiscard]] std::uint32_t distance_to(Trail trail) const {
    return (loop_.position - trail.position) % Trail::positions;
  }
  Inputs read_inputs(Task& child) const;
  std::optional<DomainIndex> place_slight(Task& child);
  std::uint32_t count_in_row(std::uint32_t kind);
  std::optional<DomainIndex> deal_whole(Task& first, const Inputs& inputs);
  std::optional<DomainIndex> deal(Task& child, const Inputs& inputs, std::uint32_t last_row);
  [[nodiscard]] std::uint64_t work_of(Task& child) const;
  void await_timing(std::uint32_t number, bool is_patient) const;
  std::optional<DomainIndex> next_taker(const TaskSpec& spec, std::uint32_t width, std::uint32_t step);
  void leave_trails(Task& child, Cell& result);
  void close();

  Domain& domain_;
  WorkerState& thread_;
  std::uint32_t segment_ = 0;
  Loop loop_;
  std::optional<Trail> made_;                          // for the child that has no result yet
  std::array<std::uint32_t, Trail::makers> makers_{};  // recent kinds
  std::optional<DomainIndex> taker_;
  double room_ = 0;  // that is left of the taker's run, in workers
};

}  // namespace troth::runtime
