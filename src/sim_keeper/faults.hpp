// What befalls a cluster, and what its operator does to it. Each fault passes by itself.
#pragma once

#include "sim_keeper/client.hpp"

namespace troth::keeper::simulated {

class Faults {
 public:
  explicit Faults(Cluster& cluster) : cluster_(cluster) {}

  // Draws some kinds, and inflicts them until `until`. Blocks until all have passed.
  void inflict(Instant until);
  // The same for a site's etcd, beside that call, which waits for these too.
  void inflict_on_site(Instant until);
  // With `troth forget --force`, since a catalog that has gone back lists them again.
  void forget_the_gone();

 private:
  struct Kind {
    const char* name;
    void (Faults::*inflict)(Machine&);
    bool turns_off = false;  // so the machine must be running, and have no other such fault
  };
  static const std::vector<Kind>& kinds();

  void begin(const Kind& kind, Machine& machine);
  [[nodiscard]] Machine& choose_machine();
  // Any length from a moment to half a minute.
  [[nodiscard]] static Duration a_while();
  void stay_off(Machine& machine);
  // Another joins first, unless two would stay without it.
  void make_room_to_leave(Machine& machine);
  // The fewest that any keeper's board lists, and not as leaving.
  [[nodiscard]] std::size_t count_staying() const;
  void destroy(Machine& machine);

  void crash(Machine& machine);
  void pause(Machine& machine);
  void cut_off(Machine& machine);
  void slow_link(Machine& machine);
  void empty_disk(Machine& machine);
  void old_disk(Machine& machine);
  void decay(Machine& machine);
  void overthrow(Machine& machine);
  void join(Machine& machine);
  void drain(Machine& machine);
  void retire(Machine& machine);
  void forget(Machine& machine);
  void resets(Machine& machine);
  void stall_catalog(Machine& machine);
  void falter_catalog(Machine& machine);
  void go_back(Machine& machine);
  void power_cut(Machine& machine);
  void elect_in_etcd(Machine& machine);
  void restore_unseen(Machine& machine);

  Cluster& cluster_;
  std::set<std::string> claimed_;  // by a fault that turns them off
  std::set<std::string> leaving_;
  std::map<std::string, Instant> unsure_until_;  // a coordinator may not count those as staying
  unsigned under_way_ = 0;
};

}  // namespace troth::keeper::simulated
