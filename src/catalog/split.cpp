#include "catalog/split.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace troth::catalog {

bool is_taken_along(const Layout& successor, const std::string& machine, const std::string& cluster,
                    const Layout& own) {
  const auto split = std::ranges::find(successor.splits, cluster, &Split::former);
  const auto leaves_it = [&](const Split& each) { return std::ranges::count(each.left, machine) > 0; };
  return split != successor.splits.end() && std::none_of(split, successor.splits.end(), leaves_it) &&
         std::tie(own.era, own.revision) <= std::tie(split->era, split->revision);
}

std::string describe_split(const std::vector<std::string>& machines) {
  return fmt::format(
      "{} are most of the catalog's holders, and may have gone on without the rest; with --force the rest "
      "become a new cluster, which those never rejoin; results that only they have are then read with `troth "
      "result --dir FOLDER JOB`, from the folder of one of them",
      fmt::join(machines, ", "));
}

}  // namespace troth::catalog
