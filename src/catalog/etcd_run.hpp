// A stretch in which an etcd has run under one leader, and so cannot have been restored.
//
// Its records cannot show that, since a backup has them too. But a restore stops every member. One of their
// folders is followed by an election, in a later term than any that those had seen. One from a snapshot
// begins a new log, whose terms and indexes are counted from 1.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>

namespace troth::catalog {

struct EtcdRun {
  std::string cluster;     // etcd's id
  std::int64_t term = 0;   // of its leader
  std::int64_t index = 0;  // of its log, when it was asked; 0 if it did not say

  // Without both indexes, it may do neither.
  [[nodiscard]] bool breaks_with(const EtcdRun& earlier) const {
    return cluster != earlier.cluster || term != earlier.term || (index != 0 && index < earlier.index);
  }
  [[nodiscard]] bool continues(const EtcdRun& earlier) const {
    return index != 0 && earlier.index != 0 && !breaks_with(earlier);
  }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(EtcdRun, cluster, term, index)

}  // namespace troth::catalog
