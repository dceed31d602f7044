// Brings the jobs' records of earlier releases to today's form. The coordinator writes each back when it
// starts. The outcome depends only on the catalog, so it is the same after a crash at any point, and for a
// catalog that comes back from a backup.
#pragma once

#include "folder/lives.hpp"

namespace troth::keeper {

// Returns whether it has changed anything.
[[nodiscard]] bool convert(JobRecord& job, const Deletions& deleted);

// What a client is told of a job that is_too_old().
[[nodiscard]] std::string advice_on_too_old(const JobRecord& job);

}  // namespace troth::keeper
