// What must be equal for a job to resume from an earlier one's checkpoint.
#pragma once

#include "cli/submission.hpp"

namespace troth::cli {

// A hash for the program and for each argument, input and variable, by what a message calls it. It holds no
// values. Only the nodes know their libraries, so the coordinator compares those.
using Fingerprint = std::map<std::string, std::string>;

[[nodiscard]] Fingerprint fingerprint_of(const keeper::Submission& submission);

[[nodiscard]] bool has_input(const Fingerprint& job, const std::string& name);

// A list for a message, or "" if they are equal.
[[nodiscard]] std::string differences(const Fingerprint& earlier, const Fingerprint& own);

}  // namespace troth::cli
