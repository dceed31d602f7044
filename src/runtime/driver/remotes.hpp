// What a job keeps for its driver, in domain 0.
//
// All of it is tasks that never run, so checkpoints and restores need nothing more. Each remote has a *name*:
// a task of Duty::name with its id and a handle on its promise. One more, with the id 0, has the position in
// the driver's log and the count of the others.
//
// Invariant: only the housekeeper of domain 0 begins an epoch, and it does not run during a call to this. So
// every cut has exactly the log's frames before its position.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "runtime/driver/wire.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

// For whoever holds the housekeeper, whose `context` it is.
class Remotes {
 public:
  Remotes(Worker& context, bool is_restored);

  // After a restore, until all names have come. It never does if the driver had closed.
  [[nodiscard]] bool is_complete();
  [[nodiscard]] std::uint64_t position() const { return state_.position; }
  // For a cut that has been made. Epochs must not go back from one call to the next.
  [[nodiscard]] std::uint64_t position_at(Epoch epoch);

  // Takes the frames of the log, and `skip`. A batch of them ends with commit().
  // For a call, it returns the address of the result.
  Address apply(Arrival& arrival);
  void commit();
  // With a reference.
  [[nodiscard]] Cell& find(std::uint64_t id);
  // The driver waits for a value, which to the placing of its calls is as a coroutine's await.
  void note_await() { is_new_segment_ = true; }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct State {
    std::uint64_t id = 0;
    std::uint64_t position = 0;
    std::uint64_t names = 0;
  };

  void collect();
  // Takes `value`.
  void add_name(const State& state, Cell* value);
  void drop_name(std::uint64_t id);
  void drop_all();
  Address call(Arrival& arrival);

  Worker& context_;
  Domain& domain_;
  boost::unordered_flat_map<std::uint64_t, Task*> names_;
  State state_;
  std::map<Epoch, std::uint64_t> positions_;  // at the ends of those epochs in which it moved
  Task caller_;                               // it stands for the driver, as the parent of its calls
  bool is_new_segment_ = true;
  bool is_closed_ = false;
};

}  // namespace troth::runtime
