// Names a task that waits for a coroutine of its own worker, as for a lock that is held across an await. It
// is for a direct run, where nothing else would end that.
//
// It does not guess. Every thread that could end the wait is idle or waits likewise, no message or signal can
// start another, and none has run between two looks.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

class LockDeadlock {
 public:
  // `serving_thread` is the one that has called troth::run.
  LockDeadlock(const Domain& domain, int serving_thread) : domain_(domain), serving_thread_(serving_thread) {}

  // Returns the job's error, or "". Call it about twice a second.
  [[nodiscard]] std::string look();

 private:
  using Sleeps = std::map<int, std::uint64_t>;  // by thread

  // None unless all sleep for good.
  [[nodiscard]] std::optional<Sleeps> sleeps_of_all() const;

  const Domain& domain_;
  const int serving_thread_;
  std::optional<Sleeps> earlier_;
};

}  // namespace troth::runtime
