// Has every process of a job with --resume note the files that it uses; see runtime/guest/preloaded.
#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace troth::keeper {

// If the environment is such a job's, writes the library into `folder` and names it there. Throws
// std::system_error.
void preload_file_watch(std::map<std::string, std::string>& environment, const std::filesystem::path& folder);

}  // namespace troth::keeper
