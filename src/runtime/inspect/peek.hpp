// Looks at a domain's promises and tasks while its workers run, at no cost to them.
//
// It takes no lock and no reference, so whatever it reads may be changing or already freed. That is harmless:
// 1. It follows only pointers that lie in the domain's mapping, all of which is always readable.
// 2. It believes a task only if the task and its result point at each other, before and after the reading.
// 3. It writes nothing, and no result depends on what it saw.
#pragma once

#include <optional>
#include <vector>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

struct TaskSight {
  const Task* at = nullptr;
  TaskSpec spec;
  const Cell* result = nullptr;
  std::uint32_t node = 0;  // within the domain
  bool held = false;       // for memory
};

struct CellSight {
  const Cell* at = nullptr;
  Address address;
  bool set = false;
  std::uint32_t references = 0;
};

class Peek {
 public:
  explicit Peek(const Domain& domain) : domain_(domain) {}

  // These are empty for anything that is not live.
  [[nodiscard]] std::optional<CellSight> cell(const Cell* at) const;
  [[nodiscard]] std::optional<TaskSight> task(const Task* at) const;
  [[nodiscard]] std::optional<TaskSight> running_on(const WorkerState& thread) const;
  [[nodiscard]] std::optional<TaskSight> one_in(const RunQueue& queue) const;
  // Empty for a task's result, and wherever the right to set the promise has never been.
  [[nodiscard]] std::optional<Origin> origin(const CellSight& promise) const;
  // The task of this domain that is to set the promise.
  [[nodiscard]] std::optional<TaskSight> setter(const CellSight& promise) const;
  // The kind of the task that set it.
  [[nodiscard]] std::optional<std::uint32_t> maker_kind(const CellSight& promise) const;
  struct Size {
    std::size_t bytes = 0;
    bool holds_futures = false;
  };
  // Of a value whose home is here.
  [[nodiscard]] std::optional<Size> size(const CellSight& promise) const;
  [[nodiscard]] std::optional<CellSight> first_unset_input(const TaskSight& task) const;

  struct Waiters {
    std::size_t count = 0;
    std::optional<TaskSight> newest;
  };
  // Beyond `most` tasks, the count is judged from the promise's references.
  [[nodiscard]] Waiters waiters(const CellSight& promise, std::size_t most) const;

  // The cells that have many references, most first. It looks at `known` and at about `samples` slots, which
  // `turn` varies, and at what their tasks wait for: so the more readers, the likelier a promise is found.
  [[nodiscard]] std::vector<CellSight> crowded(std::vector<const Cell*> known, std::size_t samples,
                                               std::uint64_t turn) const;

 private:
  template <class T>
  [[nodiscard]] bool in_mapping(const T* at, std::size_t count = 1) const;
  [[nodiscard]] std::span<const Waiter> awaited(const TaskSight& task) const;

  const Domain& domain_;
};

}  // namespace troth::runtime
