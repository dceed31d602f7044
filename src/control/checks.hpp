// Checks of a request or an answer that the keeper and the command both make.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

// Why the submission is too large for any cluster, or "".
[[nodiscard]] std::string excess_of(const Submission& submission);

// Throws if a keeper's answer to "overview" is none, and says why.
[[nodiscard]] std::string overview_text(const Json& answer);

}  // namespace troth::keeper
