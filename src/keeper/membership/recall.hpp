// A coordinator's calls to the machine that founded the cluster, while that is down or forgotten.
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

  // `founders` are those that the catalog has, which an earlier version did not record.
  void tick(const std::set<std::string>& founders);

 private:
  void call_if_due(const std::string& founder, bool even_if_forgotten);

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  std::map<std::string, std::atomic<Instant>> next_calls_;
};

}  // namespace troth::keeper
