// What the parts of a coordinator share, for one term.
#pragma once

#include "catalog/service.hpp"
#include "keeper/coordinator/roster.hpp"

namespace troth::keeper {

struct Leadership {
  Machine& machine;
  Tree& tree;
  catalog::Service& catalog;
  Ledger& ledger;
  Roster& roster;
  Action wake;                              // has the coordinator look at everything again
  std::function<std::size_t()> count_free;  // machines that no job has or waits for
  Stamp stamp;

  [[nodiscard]] Stamp next_stamp() {
    ++stamp.serial;
    return stamp;
  }

  // The catalog has not answered for a while, so another keeper may have taken over.
  [[nodiscard]] bool is_ailing(Duration allowance = {}) const {
    return ledger.stalled_for() > std::chrono::seconds(3) + allowance;
  }

  // Whether a second copy must be on a second machine. That stays so while machines are down.
  [[nodiscard]] bool several_machines() const {
    return roster.entries().size() > 1 || catalog.health().holders.size() > 1;
  }
};

}  // namespace troth::keeper
