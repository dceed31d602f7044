// The folder of one job's logs and traces on one machine.
//
// A machine that was away when a job was deleted still has its folder, and another job may take the id. So
// the folder notes its job's life, where earlier versions noted when it was submitted. One with no note is
// taken to be the right job's. Any thread may call these.
#pragma once

#include "control/files.hpp"

namespace troth::keeper {

// "" if the folder notes none.
[[nodiscard]] std::string life_of_logs(const fs::path& folder);

// A `life` of "" is unknown, and fits any folder.
[[nodiscard]] bool holds_another_jobs_logs(const fs::path& folder, const std::string& life,
                                           double submitted_at);

// Makes the folder, emptying it first if it is another job's.
void claim_log_folder(const fs::path& folder, const std::string& life);

// `is_deleted` is given "" for a folder that notes no life.
void drop_logs_if(const fs::path& folder, const std::function<bool(const std::string& life)>& is_deleted);

// Most nodes print nothing. Removes their files, and the folder if no others are left.
void drop_empty_logs(const fs::path& folder);

}  // namespace troth::keeper
