// Work that nobody can read is dropped.
//
// A droppable task and all that it spawns are a *scope*. They were given no promise, so nothing of theirs can
// be seen except through that task's result. That passes through a *gate*: a task of the runtime's own, which
// stays with the future that the spawner got. If the gate is still waiting when it has the last handle on
// that future, it is dropped, and that sets the scope's promise to an error. Every task of the scope has a
// handle on this promise, and is dropped in turn. A gate that runs sets it to a value, and the rest runs on.
//
// A drop passes from gate to gate more slowly than a chain of droppable steps can move between machines. So a
// task also has handles on the outermost few of the scopes around its own, and on ever fewer of the others.
// Every task inside such a scope has its handle, so a drop need only get as far as the next one.
//
// To a checkpoint, a task that is dropped has run and failed. journal/promises/memo-and-dropping.md has the
// alternatives.
#pragma once

#include "runtime/promise/dataflow.hpp"

namespace troth::runtime {

// The gate takes one reference to each.
struct GateCells {
  Cell& result;
  Cell& input;
  Cell& scope;
};
// `outer` are the spawner's scopes.
void admit_gate(Dataflow& flow, TaskSpec spec, Duty duty, GateCells cells, Epoch epoch,
                std::span<const Handle> outer = {});
inline Cell& guarded_scope(Task& gate) { return *gate.arguments->handles()[1].cell; }

// Takes the arguments, and returns them with the spawner's scopes and any that is the task's `own`.
Parcel& with_scopes(ThreadContext& context, Parcel& arguments, std::span<const Handle> outer, Cell* own);

// What a dropped task gives its readers. No task can catch it.
Parcel& new_dropped_value(ThreadContext& context);
bool is_dropped_value(const Parcel& value);

// Whether the task has the last handle on its own result.
[[nodiscard]] bool has_no_reader(const Task& task);

// Requires: the task has not begun, is in no queue or list, and the domain has reached `epoch`.
void drop_task(Dataflow& flow, Task& task, Epoch epoch);

// For the housekeeper. It drops the gates that nobody reads, and their tasks if those are waiting.
class Sweeper {
 public:
  explicit Sweeper(Dataflow& flow) : flow_(flow), domain_(flow.domain()) {}

  // Looks at a few thousand.
  void tend();
  // Looks at all, so that nothing starts in a job that seems quiet. Returns true if it changed nothing.
  bool is_settled();
  // For a job that would otherwise be deadlocked. Returns true if anything was dropped since the last call.
  bool close_tables();
  // Whether droppable work that was spawned here is unfinished.
  [[nodiscard]] bool has_gate() const;

 private:
  struct Followed {
    std::size_t looked_at = 0;
    std::size_t dropped = 0;
  };

  [[nodiscard]] bool may_drop() const;
  void sweep(std::size_t most, bool closes_tables);
  // Drops those that are unneeded, and those that this leaves so, in one pass.
  Followed follow(bool (*is_followed)(const Task*));
  void drop(Task& task);

  Dataflow& flow_;
  Domain& domain_;
  std::size_t next_shard_ = 0;
  std::size_t dropped_ = 0;
  bool has_dropped_inner_gate_ = false;
  bool may_leave_more_ = false;  // the last sweep has changed something
  std::size_t seen_by_following_ = 0;
  std::size_t followed_in_vain_ = 0;  // as tasks for sweeps to look at
};

}  // namespace troth::runtime
