#include "cli/sides.hpp"

#include <fmt/ranges.h>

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

Allegiance allegiance_of(const fs::path& folder) {
  return {setting_of(folder, "name"), setting_of(folder, "cluster"), keeper::read_succession(folder)};
}

keeper::Succession latest_split(const std::vector<Allegiance>& folders) {
  keeper::Succession latest;
  for (const Allegiance& folder : folders) {
    // A copy of the folder has another id, and so has one that was restored from before the split.
    if (folder.succession.former.size() > latest.former.size() && folder.succession.cluster == folder.cluster)
      latest = folder.succession;
  }
  return latest;
}

Sides sides_in(const fs::path& dir) {
  const std::vector<fs::path> folders = keeper_folders(dir);
  const auto has_split = [](const fs::path& folder) {
    return !keeper::read_succession(folder).former.empty();
  };
  if (std::ranges::none_of(folders, has_split)) return {};
  std::vector<Allegiance> allegiances;
  std::ranges::transform(folders, std::back_inserter(allegiances), allegiance_of);
  const keeper::Succession latest = latest_split(allegiances);
  if (latest.cluster.empty()) return {};
  Sides sides{.former = latest.former};
  for (auto next = allegiances.begin(); const fs::path& folder : folders) {
    const Allegiance& own = *next++;
    if (!latest.succeeds(own.cluster) && own.cluster != latest.cluster) continue;
    if (own.is_left_by(latest)) sides.left.push_back(folder);
    if (sides.cluster != latest.cluster && keeper::running_keeper(folder)) sides.cluster = own.cluster;
  }
  if (sides.cluster.empty()) sides.cluster = latest.cluster;
  return sides;
}

}  // namespace troth::cli
