// The dashboard's table of jobs, a page at a time.
#pragma once

#include "keeper/coordinator/files/repairer.hpp"

namespace troth::keeper {

// `wish` is {find, number}: a text that a job's id, state, command or error must have, and a page from 0.
// Returns {jobs, matches, number, pages, restarted}. Those that run come first, then those that wait, then
// the latest to end. A page past the last is the last. `restarted` has the {id, history} of the latest to end
// after a restart.
[[nodiscard]] Json page_of(const Jobs& jobs, const Json& wish,
                           const std::function<Json(const Job&)>& summary_of);

// The {id, at, error} of the jobs that failed last, however many others have ended since.
[[nodiscard]] Json latest_failures(const Jobs& jobs);

}  // namespace troth::keeper
