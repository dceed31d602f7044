// A job's folder of checkpoints may itself be in memory. Each domain then keeps a *mark* in it, which says
// how much of its share of the machine it is not using. The files may take the sum of the marks.
#pragma once

#include <filesystem>
#include <fstream>

#include "launch/launch.hpp"

namespace troth::launch {

inline constexpr std::string_view room_mark_ending = ".room";

// It goes with the attempt's evicted files. A folder that takes no mark takes no checkpoint either.
inline void mark_memory_room(const std::filesystem::path& folder, std::uint32_t domain, std::uint64_t bytes) {
  const auto mark = folder / std::to_string(domain).append(evicted_mark).append(room_mark_ending);
  auto draft = mark;
  std::error_code ignored;
  if (std::ofstream(draft.replace_extension()) << bytes << std::flush)
    std::filesystem::rename(draft, mark, ignored);
}

// How much more the files may take, which is negative if they have too much.
[[nodiscard]] inline std::int64_t memory_room(const std::filesystem::path& folder) {
  std::int64_t room = 0;
  bool has_mark = false;
  std::error_code gone;
  for (const auto& file : std::filesystem::directory_iterator(folder, gone)) {
    if (std::int64_t bytes = 0; file.path().extension() == room_mark_ending) {
      has_mark = (std::ifstream(file.path()) >> bytes) || has_mark;
      room += bytes;
    } else if (bytes = static_cast<std::int64_t>(file.file_size(gone)); !gone) {
      room -= bytes / std::max<std::int64_t>(1, static_cast<std::int64_t>(file.hard_link_count(gone)));
    }
  }
  return has_mark ? room : INT64_MAX;
}

}  // namespace troth::launch
