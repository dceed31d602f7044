// Keeps an era of etcd at three or five live members, for as long as it has a quorum.
//
// Each voter watches its own member. The working one whose machine has the first name also repairs: it
// removes a member that is gone, and adds another machine, or the same one with an empty disk, as a learner
// that is promoted once it has caught up. Each step is chosen from what etcd holds at that moment, so any
// machine can take over at any point. A machine that is leaving comes last for that. It is replaced in the
// same way, but removed only once its successor votes.
#pragma once

#include "catalog/replica.hpp"

namespace troth::catalog {

// For one seat and one thread.
class Healer {
 public:
  Healer(const Layout& layout, Holder own, const Options& options, Network& network, Peers& peers,
         Replica& replica);

  [[nodiscard]] const std::string& seat() const { return own_.seat; }

  // Returns whether it changed something, so that the next step should follow at once.
  bool step();

  // Whether every holder votes and has lately been heard to work. It asks nobody.
  [[nodiscard]] bool all_well(const Layout& layout) const;

 private:
  struct Member {
    std::string id;
    bool learner = false;
  };
  using Members = std::map<std::string, Member>;  // by peer address

  bool load_records();  // returns whether it tried
  [[nodiscard]] bool seated() const;
  [[nodiscard]] bool in_charge(const Layout& layout) const;
  [[nodiscard]] bool is_leaving(const Holder& holder) const;
  [[nodiscard]] std::vector<Holder> newcomers_among(const std::vector<View>& candidates,
                                                    const Layout& layout) const;
  void prefer_other_domains(std::vector<View>& candidates, const Layout& layout) const;
  [[nodiscard]] bool lost(const Holder& holder);
  [[nodiscard]] std::optional<Members> list_members();

  // Each returns whether it changed something.
  bool reconcile(Layout& layout, const Members& members);
  bool remove_lost(const Layout& layout, const Members& members);
  bool change_leader_for(const Holder& holder, const Layout& layout, const Members& members);
  bool promote(Layout& layout, const Members& members);
  bool remove_leaving(const Layout& layout, const Members& members);
  bool recruit(Layout& layout);
  bool publish(Layout& layout);
  bool make_room(const Layout& layout, const Members& members);
  void pass_lead(const Holder& from, const Member& to);
  bool change(const std::string& action, const json& request);

  const Holder own_;
  const Options& options_;
  Network& network_;
  Peers& peers_;
  Replica& replica_;
  EtcdStore store_;
  std::string first_unloaded_;
  std::map<std::string, Instant> suspected_;  // by seat, since when
  std::set<std::string> reprieved_;           // seats for which the leader has changed since they worked
  std::map<std::string, Instant> recruited_;  // by machine, when last
};

// Whether `machine` has reason to think that a healer will soon remove a holder.
[[nodiscard]] bool may_remove_a_holder(const std::string& machine, const Peers& peers);

}  // namespace troth::catalog
