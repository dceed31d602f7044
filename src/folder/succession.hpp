// What a keeper's folder says of the splits that its cluster comes from (see catalog/split.hpp). Commands
// read it, since the folders of both sides may lie in one.
#pragma once

#include "catalog/service.hpp"
#include "folder/identity.hpp"

namespace troth::keeper {

struct Succession {
  std::string cluster;  // "" if there has been no split
  Names former;         // ids
  Names left;           // the machines that were forgotten in those splits

  [[nodiscard]] bool succeeds(const std::string& id) const;
  [[nodiscard]] bool has_left(const std::string& machine) const;
};
TROTH_JSON(Succession, cluster, former, left)

[[nodiscard]] Succession read_succession(const fs::path& dir);

// The keeper of `dir` takes the last split's id. Throws if the disk fails.
void follow_splits(const fs::path& dir, ClusterIdentity& identity, const std::vector<catalog::Split>& splits);

// Whether `request` repeats the `forget` that made this cluster, and so names the former one.
[[nodiscard]] bool repeats_split(const fs::path& dir, const Json& request);

}  // namespace troth::keeper
