// One run: a cluster, users and faults for a while, and then calm, in which everything must settle.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace troth::keeper::simulated {

struct Scenario {
  std::uint64_t seed = 1;
  unsigned machines = 0;    // 0 draws from three to six
  bool is_at_site = false;  // see MemoryCatalog
  bool has_groups = false;
  bool traces = false;
};

// Returns the Monitor's counts. Ends the process at a violation. Requires: it is the process's first.
std::map<std::string, std::uint64_t> play(const Scenario& scenario);

}  // namespace troth::keeper::simulated
