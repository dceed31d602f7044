// Programs that were built with another version of Troth, which no cluster runs.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// What its user is told.
[[nodiscard]] std::string describe_other_version(const std::string& program);

// Whether the file has the runtime of another protocol in it. A script has none, and nor has a program that
// opens Troth in a library. Their keepers find out when they start.
[[nodiscard]] bool has_another_runtime(const fs::path& program);

}  // namespace troth::keeper
