// A job's checkpoints may take most of a disk. They only save time, so they give way to its result.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <vector>
#include "launch/launch.hpp"

namespace troth::launch {

// Deletes the files in `checkpoint_dir` if `bytes` would not fit in `folder` beside them, and would without
// them. Keepers notice that a part lacks a file. Errors are left for the writing to report.
inline void make_room_for_result(const std::filesystem::path& folder, std::uint64_t bytes,
                                 const std::filesystem::path& checkpoint_dir) {
  namespace fs = std::filesystem;
  constexpr std::uint64_t margin_bytes = std::uint64_t{64} << 20;  // for the catalog
  try {
    const std::uint64_t free_bytes = fs::space(folder).available;
    if (free_bytes >= bytes + margin_bytes) return;
    struct stat disk {};
    if (::stat(folder.c_str(), &disk) != 0) return;
    std::vector<fs::path> files;
    std::uint64_t held_bytes = 0;
    for (const fs::path& path : fs::directory_iterator(checkpoint_dir)) {
      struct stat file {};
      if (::stat(path.c_str(), &file) != 0 || file.st_dev != disk.st_dev) continue;
      // Pieces of the result may have been evicted to these.
      if (path.filename().string().find(evicted_mark) != std::string::npos) {
        held_bytes -= file.st_nlink > 1 ? static_cast<std::uint64_t>(file.st_size) : 0;
        continue;
      }
      files.push_back(path);
      held_bytes += static_cast<std::uint64_t>(file.st_size);
    }
    if (free_bytes + held_bytes < bytes) return;
    for (const fs::path& path : files) fs::remove(path);
  } catch (const fs::filesystem_error&) {
    return;
  }
}

}  // namespace troth::launch
