// After `troth forget --force` of a majority, a cluster's folder may hold keepers of two clusters.
#pragma once

#include "cli/client.hpp"
#include "folder/succession.hpp"

namespace troth::cli {

// What one keeper's folder says, which may be on another host.
struct Allegiance {
  std::string name;
  std::string cluster;
  keeper::Succession succession;

  // Whether `latest` has gone on without this folder.
  [[nodiscard]] bool is_left_by(const keeper::Succession& latest) const {
    return latest.succeeds(cluster) && latest.has_left(name);
  }
};
TROTH_JSON(Allegiance, name, cluster, succession)

[[nodiscard]] Allegiance allegiance_of(const fs::path& folder);
[[nodiscard]] keeper::Succession latest_split(const std::vector<Allegiance>& folders);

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
