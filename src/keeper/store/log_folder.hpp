// The folder of one job's logs and traces on one machine.
//
// A machine that was away when a job was deleted still has its folder, and another job may take the id. So
// the folder notes when its job was submitted. One with no note is taken to be the right job's.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// A `submitted_at` of 0 is unknown, and fits any folder.
[[nodiscard]] bool holds_another_jobs_logs(const fs::path& folder, double submitted_at);

// Makes the folder, emptying it first if it is another job's.
void claim_log_folder(const fs::path& folder, double submitted_at);

// Most nodes print nothing. Removes their files, and the folder if no others are left.
void drop_empty_logs(const fs::path& folder);

}  // namespace troth::keeper
