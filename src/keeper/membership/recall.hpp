// A coordinator's calls to machines that may be unable to find it.
//
// The founder's --join names only itself, if it has one. If it returns with an empty
// disk it knows no other address, and would wait to found a second cluster. So it is called while it is down
// or forgotten. Any other may know only machines that have left since, so those that are down are called in
// turn.
#pragma once

#include "catalog/service.hpp"
#include "keeper/membership/tree.hpp"

namespace troth::keeper {

// For Member::founds_at. A founder with no --join gives ADDRESS/NAME/FOLDER, since only those tell its first
// command from one that founds another cluster there.
[[nodiscard]] std::string founds_at(const Machine& machine);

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
  // Runs `call` in the background, unless the last of that `key` still runs or asked for a longer pause.
  void call_if_due(const std::string& key, std::function<Duration()> call);
  void call_next_absent(const NamedAddresses& dropped);
  // These block. A call returns the pause before the next.
  [[nodiscard]] Duration call_founder(const std::string& founder, bool even_if_forgotten) const;
  [[nodiscard]] Duration call_emptied(const std::string& founder) const;
  [[nodiscard]] Duration call_absent(const std::string& name, const std::string& address) const;
  [[nodiscard]] bool is_listed(const std::string& name, const std::string& address) const;
  [[nodiscard]] bool is_astray(const std::string& name, const std::string& address) const;
  // It is `missed` if its name and address are those of a machine that the cluster wants back.
  void say_hello(Connection& keeper, bool forgotten, bool missed) const;

  Machine& machine_;
  Tree& tree_;
  catalog::Service& catalog_;
  std::map<std::string, std::atomic<Instant>> next_calls_;
  std::size_t dropped_turn_ = 0;
  std::string last_absent_;  // its key on the board
};

}  // namespace troth::keeper
