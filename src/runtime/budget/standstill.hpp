// Makes sure that no task is held for ever.
//
// The stall breaker waits for a quiet job, which never comes if a running task polls for what a held one
// leads to, or wants its lock. Nothing tells such a task from a consumer that takes long, and that will need
// the room above the ceiling. So the budget *yields* that room in steps, while no held task goes on, and each
// step takes twice as long as the last. Large values get
// little of it before the last step, after which the job is taken for quiet.
#pragma once

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

class Standstill {
 public:
  explicit Standstill(Domain& domain) : domain_(domain) {}

  // Returns true when it is time to look for the held task that best deserves what has been yielded.
  bool tend(Instant now);
  // Call after that look.
  void looked(Instant began);
  // The job is over, so nobody waits for the credit that is still withheld.
  void end() { has_ended_ = true; }
  // There was no step left to take.
  [[nodiscard]] bool is_over() const { return is_over_; }
  [[nodiscard]] Instant next_deadline() const {
    return has_ended_ ? Instant::max() : std::min(next_step_, next_look_);
  }

 private:
  void restart(Instant now);

  Domain& domain_;
  std::uint64_t advances_ = 0;
  bool has_yielded_ = false;
  bool is_over_ = false;
  bool has_ended_ = false;
  Instant since_;
  Instant next_step_ = Instant::max();
  Instant next_look_ = Instant::max();
};

}  // namespace troth::runtime
