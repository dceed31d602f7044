// What tells one job from another when it looks for a checkpoint to resume from.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

// A hash of the user, the program, its arguments and inputs, and the environment that it will see. It leaves
// out the standard input, and the variables that describe only the allocation or the login.
[[nodiscard]] std::string fingerprint_of(const Parcel& parcel);

// The hashes, by name, of the other variables that the job will see, and whose values may steer it. They
// count only once it has asked for them.
using Circumstances = std::map<std::string, std::string>;
[[nodiscard]] Circumstances circumstances_of(const keeper::Submission& submission);

}  // namespace troth::cli
