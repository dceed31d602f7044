// What deleted jobs leave in a keeper's folder, and how it is told from what is still wanted.
#pragma once

#include <set>

#include "control/files.hpp"
#include "keeper/coordinator/lives.hpp"

namespace troth::keeper {

// Has the Deletions that the keeper has heard of, so that they are known while the cluster is stopped.
inline constexpr const char* deletions_file = "deleted";

// The life that a kept result names, which is "" if an earlier version wrote it. None for a program or an
// input. Throws std::system_error if the file cannot be read.
[[nodiscard]] std::optional<std::string> life_of_result(const fs::path& file);

// The names, with their lives if they can be read, of the results in the keeper's folder `dir`, other than
// `wanted`, that may belong to a job which is not `known`. A catalog that never heard of a job cannot say
// that it is deleted.
[[nodiscard]] std::map<std::string, std::string> unknown_results(const fs::path& dir, const Lives& known,
                                                                 const std::set<std::string>& wanted);

// Removes those jobs' logs from `dir`, and adds them to its deletions_file. May be repeated, in any order.
void note_deletions(const fs::path& dir, const Deletions& deleted);

// None if the file is missing or damaged.
[[nodiscard]] Deletions read_deletions(const fs::path& file);

// Earlier versions recorded no deletions. So a folder also notes the hashes of those of their results that
// are still in the catalog.
struct StandingResults {
  std::string cluster;
  std::set<std::string> results;
};
TROTH_JSON(StandingResults, cluster, results)

void note_standing(const fs::path& dir, const StandingResults& standing);
[[nodiscard]] std::optional<StandingResults> read_standing(const fs::path& dir);

}  // namespace troth::keeper
