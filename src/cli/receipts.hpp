// A catalog whose disks are all restored looks like one that never had the later jobs. So a command notes in
// its --dir the life that it was given for each id, which says how far the catalog had come, and shows that
// when it next asks after the id.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// A failure is only remarked on, since the job is accepted.
void keep_receipt(const fs::path& dir, const std::string& id, const std::string& life);
// The life, or "".
[[nodiscard]] std::string read_receipt(const fs::path& dir, const std::string& id);
// Their lives, by id.
[[nodiscard]] std::map<std::string, std::string> all_receipts(const fs::path& dir);
// If it is for that life.
void drop_receipt(const fs::path& dir, const std::string& id, const std::string& life);

// A command's first "wait" for `job`, which is an id or ID@LIFE.
[[nodiscard]] Json first_inquiry(const Client& client, const std::string& job);
// The same for a command that does not wait for the job, and makes do with a coordinator in trouble.
[[nodiscard]] Json glance_at(const Client& client, const std::string& job);
// The request for the lives that `jobs` mean.
[[nodiscard]] Json naming(const Client& client, const Names& jobs);
// Says so if the answer to that names other jobs of the same id.
void remark_on_namesakes(const Json& answer);

}  // namespace troth::cli
