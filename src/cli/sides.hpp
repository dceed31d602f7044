// After `troth forget --force` of a majority, a cluster's folder may hold keepers of two clusters.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

struct Sides {
  // The one that commands speak to: the new cluster, unless only keepers of another run. "" with no split.
  std::string cluster;
  Names former;                // the ids that the new cluster has had
  std::vector<fs::path> left;  // the folders of the forgotten machines that still belong to one of those

  // How to reach those, or "" if there are none.
  [[nodiscard]] std::string advice() const;
};

[[nodiscard]] Sides sides_in(const fs::path& dir);

}  // namespace troth::cli
