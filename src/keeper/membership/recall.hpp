// A coordinator's calls to the machine that founded the cluster, while that is down.
//
// Every machine's --join names the founder first, and so does the founder's own. If it returns with an empty
// disk it knows no other address, and would wait to found a second cluster.
#pragma once

#include "catalog/service.hpp"
#include "keeper/membership/tree.hpp"

namespace troth::keeper {

// For the loop's thread.
class Recall {
 public:
  Recall(Machine& machine, Tree& tree, catalog::Service& catalog)
      : machine_(machine), tree_(tree), catalog_(catalog) {}

  void tick();

 private:
  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  std::atomic<Instant> next_call_{};
};

}  // namespace troth::keeper
