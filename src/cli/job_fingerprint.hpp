// What tells one job from another when it looks for a checkpoint to resume from.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

// A hash of the user, the program, its arguments and inputs, and the environment that it will see. It leaves
// out the standard input, and the variables that describe only the allocation or the login.
[[nodiscard]] std::string fingerprint_of(const Parcel& parcel);

}  // namespace troth::cli
