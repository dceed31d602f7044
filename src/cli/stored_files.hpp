// Reading a job's result and emitted files from the folders of keepers that have stopped.
#pragma once

#include "cli/stored_results.hpp"

namespace troth::cli {

// Whether a sound copy of a result is known to agree with every message and emitted file of its life, and to
// rest on no other job.
[[nodiscard]] bool has_one_past(const fs::path& dir, const fs::path& copy);

// As read_stored_result(), and writes the emitted files that the result names, too. With no result it writes
// those that the folders know to have been confirmed, and throws. None if there are none of those either.
[[nodiscard]] std::optional<keeper::Unpacked> read_stored_job(const fs::path& dir, const std::string& job,
                                                              const fs::path& out);

}  // namespace troth::cli
