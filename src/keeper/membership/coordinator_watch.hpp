// Finds out that the coordinator, although it is heard through the tree, can no longer be worked with. Only
// the catalog's holders watch, or with a site's etcd the coordinator's children.
#pragma once

#include "keeper/machine/machine.hpp"

namespace troth::keeper {

// For one thread, which it never blocks.
class CoordinatorWatch {
 public:
  explicit CoordinatorWatch(const Machine& machine) : machine_(machine) {}

  // Starts a check if one is due. Returns true once the link to `coordinator` has been found broken twice,
  // and then by one of `witnesses` too. So one broken link, or a fault at this end, deposes nobody.
  // The watch lasts for a `term`, since the fault may well break this keeper's link every few seconds.
  [[nodiscard]] bool finds_unfit(std::uint64_t term, const std::string& coordinator, const Names& witnesses,
                                 Timeout allowance);
  // Until this, or for a while, the verdict stands: the same fault may keep the catalog from answering at
  // once.
  void note_acted() { unfit_until_ = {}; }

 private:
  struct Check {
    std::string coordinator;
    std::atomic<bool> unfit = false;
    std::atomic<bool> over = false;
  };

  const Machine& machine_;
  std::shared_ptr<Check> check_;
  Instant next_check_;
  Instant unfit_until_;
  std::uint64_t term_ = 0;
};

}  // namespace troth::keeper
