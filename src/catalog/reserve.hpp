// Room that the catalog keeps for itself, so that a job can be deleted while other files fill the disk.
#pragma once

#include <filesystem>
#include <functional>

namespace troth::catalog {

// Calls `replace`, which writes `file` anew beside the old one. If the disk is full, it does so again in the
// room of a file that it keeps for that.
void replace_with_reserve(const std::filesystem::path& file, const std::function<void()>& replace);

// Gives a running member's database room to grow, where the file system can do so past the end of a file.
void reserve_for_database(const std::filesystem::path& data_dir);

}  // namespace troth::catalog
