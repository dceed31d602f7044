// A keeper's side of `troth rekey`, which keeps several such commands from leaving the keepers with rival
// sets.
//
// A command first claims every keeper, and only then gives any a new set, of a later generation than all that
// they hold. A keeper takes a set, and starts again, only for its latest claimant, and can no longer be
// claimed once it has agreed to start again. So either a command restarts no keeper, or its rival writes to
// none. That needs no clock. A claim is protected for a while only so that rivals do not undo each other's
// work.
//
// With --force a command goes on without keepers that it cannot reach, so a partition can leave its rival's
// set with those. It therefore reserves its generation on most keepers before it makes its set. Any later
// command meets one of them, and its set replaces the earlier.
#pragma once

#include <mutex>

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// Thread-safe. An answer has "rival" if another command has the claim.
class Rekeying {
 public:
  explicit Rekeying(Machine& machine);

  // Reserves the "generation" that is asked for, if any. Throws unless the disk can take a set. The answer
  // has the latest "generation" that is there or is reserved.
  [[nodiscard]] Json claim(const Json& request);
  [[nodiscard]] Json take(const Json& request);
  // Throws if another command has the claim.
  void allow_restart(const Json& request);

 private:
  // These two need mutex_ held.
  [[nodiscard]] bool is_overtaken(const Json& request) const;
  void grant(const Json& request);

  Machine& machine_;
  std::mutex mutex_;
  std::string claimant_;
  std::uint64_t reserved_ = 0;
  Instant protected_until_;
};

// Whether all the others among `peers`, and at least two, refuse this keeper's credentials, and it has not
// been given new ones. It blocks.
[[nodiscard]] bool has_missed_rekey(const Machine& machine, const Names& peers);

}  // namespace troth::keeper
