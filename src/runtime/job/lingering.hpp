// Lets a domain's long tasks end although its attempt is over. task/lingerers.hpp has how a later one takes
// their values.
//
// The domain is sealed and paused, and keeps house no more. A running task *lingers* if the program has let
// its function, and it has had no effect and holds no promise. Its result becomes a cell of our own, and
// otherwise it ends as it would have. An error does not count, since the end of its attempt may be the cause.
//
// Before the keeper hears of any lingerer, stop_all_else() sees to it that nothing else goes on in the
// domain's processes, since the next attempt does that again. Whatever goes wrong, the keeper is told that
// nothing runs.
#pragma once

#include "runtime/job/conductor.hpp"
#include "runtime/task/lingerers.hpp"

namespace troth::runtime {

class Lingering {
 public:
  static constexpr std::chrono::milliseconds tick{2};

  // A task that ends within `grace` is not worth keeping, or parking.
  Lingering(Worker& context, Host& host, Messenger& messenger, Checkpoints& checkpoints, Duration grace);

  // It is never called by a worker.
  void tend(Instant now);
  [[nodiscard]] bool is_over() const { return told_ && told_->running.empty(); }

 private:
  struct Kept {
    launch::Lingerer task;
    Fingerprint fingerprint{};
    Cell* result = nullptr;
    std::uint32_t steps = 0;  // of its bookmark, which each effect advances
    Instant ran_at;           // when it was last seen not to wait for memory
  };

  [[nodiscard]] WorkerState& thread_of(const Kept& kept) const {
    return domain_.scheduler.threads()[kept.task.worker];
  }
  [[nodiscard]] bool is_still() const;
  void keep(std::uint32_t worker, Instant now, Fingerprinter& fingerprinter);
  // Returns whether it is to be kept no longer.
  bool conclude(Kept& kept, Instant now);
  [[nodiscard]] bool must_park(std::uint32_t worker) const;
  // If that cannot be done, nothing is kept.
  bool stop_all_else();
  void shed_memory();
  void tell();

  Domain& domain_;
  Worker& context_;
  Host& host_;
  Messenger& messenger_;
  Checkpoints& checkpoints_;
  const Instant parks_at_;
  std::vector<bool> has_stopped_;  // by worker
  std::vector<Kept> kept_;
  launch::Remnant remnant_;
  std::optional<launch::Remnant> told_;
};

}  // namespace troth::runtime
