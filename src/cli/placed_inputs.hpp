// The inputs of a job that are not sent with it.
#pragma once

#include "cli/client.hpp"

namespace troth::cli {

// Takes those of the form NAME=@JOB/FILE out of `inputs`.
[[nodiscard]] std::map<std::string, keeper::Source> take_sources(Names& inputs);

// The files that --shared-input has named, and those below the folders that it has.
[[nodiscard]] std::set<std::string> shared_files(const Names& paths);

// A temporary file of its checksums, which the job stores in its place.
[[nodiscard]] std::shared_ptr<keeper::Draft> pin_shared_file(const fs::path& file);

}  // namespace troth::cli
