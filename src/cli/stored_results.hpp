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

// Reads a sound copy of the job's result from below `dir`, and writes its files to `out`. None if there is no
// copy. ID@HASH always reads one. An id or ID@LIFE does only if no folder there has heard anything against
// it, and otherwise it throws, with the names to give. It throws too if every copy is damaged.
[[nodiscard]] std::optional<keeper::Unpacked> read_stored_result(const fs::path& dir, const std::string& job,
                                                                 const fs::path& out);

}  // namespace troth::cli
