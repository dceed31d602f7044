// Chooses the environment that is recorded with a job.
#pragma once

#include "cli/submission.hpp"
#include "control/job_environment.hpp"

namespace troth::cli {

// From the weakest to the strongest: the fixed base, the caller's variables, --keeper-env, and --env.
[[nodiscard]] keeper::Environment choose_environment(const JobOptions& options);

}  // namespace troth::cli
