// The checks that `troth doctor` makes of one host.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

enum class Grade { ok, warning, problem };

struct Finding {
  Grade grade = Grade::ok;
  std::string subject;
  std::string fact;
  std::string remedy;  // "" if the grade is ok
};
TROTH_JSON(Finding, grade, subject, fact, remedy)

// `disk` need not exist yet. `settings` are fields of keeper::Config. `hosts` are those of the whole cluster.
[[nodiscard]] std::vector<Finding> check_host(const fs::path& disk, const Json& settings,
                                              std::size_t machines, std::size_t hosts);

// Throws if no job could run on this host, however often it was tried.
void require_fit(const fs::path& disk, const keeper::Config& config, std::size_t machines);

// Whether the folder, or the nearest one above it that exists, is on tmpfs or the like.
[[nodiscard]] bool is_in_memory(const fs::path& folder);

}  // namespace troth::cli
