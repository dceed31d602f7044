// Leaves out the machines whose disks are slow, so that nothing waits for them. Such a machine can still
// work, so it stays, or returns, for as long as a job or a kept file cannot do without it. For the loop's
// thread.
#pragma once

#include "keeper/coordinator/files/repairer.hpp"

namespace troth::keeper {

class SlowMachines {
 public:
  SlowMachines(Roster& roster, const Jobs& jobs) : roster_(roster), jobs_(jobs) {}

  void tick();

 private:
  [[nodiscard]] bool is_in_use(const std::string& name) const;
  [[nodiscard]] std::set<std::string> needed_of(const std::set<std::string>& slow) const;

  Roster& roster_;
  const Jobs& jobs_;
  Instant rests_until_;
};

}  // namespace troth::keeper
