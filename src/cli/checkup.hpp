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

// `disk` need not exist yet. `settings` are fields of keeper::Config.
[[nodiscard]] std::vector<Finding> check_host(const fs::path& disk, const Json& settings,
                                              std::size_t machines);

}  // namespace troth::cli
