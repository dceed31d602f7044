// A coordinator's calls to machines that may be unable to find it.
//
// Every machine's --join names the founder first, and so does the founder's own. If it returns with an empty
// disk it knows no other address, and would wait to found a second cluster. So it is called while it is down
// or forgotten. Any other may know only machines that have left since, so those that are down are called in
// turn.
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
  void tick(const std::set<std::string>& founders, const NamedAddresses& dropped);
  // The catalog may be waiting for that very machine, so its other holders call.
  void tick_without_coordinator();

 private:
  void call_if_due(const std::string& founder, bool even_if_forgotten);
  void call_next_absent(const NamedAddresses& dropped);
  // These block.
  [[nodiscard]] bool is_astray(const std::string& name, const std::string& address) const;
  // It is `missed` if the cluster has a machine of its name at its address.
  void say_hello(Connection& keeper, bool forgotten, bool missed) const;

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  std::map<std::string, std::atomic<Instant>> next_calls_;
  std::size_t dropped_turn_ = 0;
  std::string last_absent_;  // its key on the board
  std::atomic<Instant> next_absent_{};
};

}  // namespace troth::keeper
