// The results that lie in keepers' folders, which can be read with no cluster running.
#pragma once

#include "cli/client.hpp"
#include "folder/result_file.hpp"

namespace troth::cli {

// Whether a kept file has the checksum that its name ends with.
[[nodiscard]] bool is_sound(const fs::path& copy);

// Every copy of a result in `dir` or below it. The checksums are not checked.
[[nodiscard]] std::vector<fs::path> stored_results(const fs::path& dir);
// The keepers' folders there.
[[nodiscard]] std::vector<fs::path> stored_keepers(const fs::path& dir);

// One that has a copy of the job's result, and no credentials.
[[nodiscard]] std::optional<fs::path> folder_with_result(const fs::path& dir, const std::string& job);

// Whether a sound copy of a result is known to agree with every message and emitted file of its life,
// and to rest on no other job.
using PastTest = std::function<bool(const fs::path& copy)>;

// Reads a sound copy of the job's result from below `dir`, and writes its files to `out`. None if there is no
// copy. Those of jobs that any folder there knows to be deleted do not count. Throws if all are damaged or
// provisional, or if `job` is an id and may mean another job. It may be ID@LIFE too.
[[nodiscard]] std::optional<keeper::Unpacked> read_stored_result(const fs::path& dir, const std::string& job,
                                                                 const fs::path& out,
                                                                 const PastTest& has_one_past);

}  // namespace troth::cli
