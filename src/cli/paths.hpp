// Paths as the user gave them.
#pragma once

#include <filesystem>

namespace troth::cli {

// The absolute path of what `open` would find, with no "." or "..". After a link to a folder, ".." means that
// folder's parent, so links are followed up to the last "..". Later ones keep their names.
[[nodiscard]] inline std::filesystem::path full_path(const std::filesystem::path& path) {
  std::filesystem::path full;
  for (const std::filesystem::path& step : std::filesystem::absolute(path))
    full = step == ".." ? std::filesystem::weakly_canonical(full / step) : full / step;
  return full.lexically_normal();
}

}  // namespace troth::cli
