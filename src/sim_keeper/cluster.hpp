// Everything that one run models.
#pragma once

#include "sim_keeper/group_store.hpp"
#include "sim_keeper/memory_catalog.hpp"
#include "sim_keeper/monitor.hpp"
#include "sim_keeper/network.hpp"

namespace troth::keeper::simulated {

struct Cluster {
  Machines machines;
  Network network{machines};
  Monitor monitor{machines};
  MemoryCatalog catalog{monitor};
  unsigned failure_domains = 0;
  bool has_groups = false;                          // its jobs do
  std::map<std::string, GroupStores> group_stores;  // by machine

  // It is yet to be started.
  Machine& add_machine();
  // Returns once the keeper runs. Requires: the machine is off.
  void start(Machine& machine);
  // Does nothing if the machine is off.
  void kill(Machine& machine);
  [[nodiscard]] Machine& any_machine();
};

}  // namespace troth::keeper::simulated
