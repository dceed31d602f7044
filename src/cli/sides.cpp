#include "cli/sides.hpp"

#include <fmt/ranges.h>

#include "keeper/membership/succession.hpp"

namespace troth::cli {

std::string Sides::advice() const {
  if (left.empty()) return "";
  Names names;
  for (const fs::path& folder : left) names.push_back(folder.filename());
  return fmt::format(
      "`troth forget --force` left {} in a cluster apart; `troth result --dir {} JOB` reads their results; "
      "move "
      "their folders away to use those machines again",
      fmt::join(names, ", "), left.front().string());
}

Sides sides_in(const fs::path& dir) {
  const std::vector<fs::path> folders = keeper_folders(dir);
  keeper::Succession latest;
  for (const fs::path& folder : folders) {
    keeper::Succession own = keeper::read_succession(folder);
    // A copy of the folder has another id, and so has one that was restored from before the split.
    if (own.former.size() > latest.former.size() && own.cluster == setting_of(folder, "cluster"))
      latest = std::move(own);
  }
  if (latest.cluster.empty()) return {};
  Sides sides{.former = latest.former};
  for (const fs::path& folder : folders) {
    const std::string cluster = setting_of(folder, "cluster");
    if (!latest.succeeds(cluster) && cluster != latest.cluster) continue;
    if (cluster != latest.cluster && latest.has_left(setting_of(folder, "name")))
      sides.left.push_back(folder);
    if (sides.cluster != latest.cluster && keeper::running_keeper(folder)) sides.cluster = cluster;
  }
  if (sides.cluster.empty()) sides.cluster = latest.cluster;
  return sides;
}

}  // namespace troth::cli
