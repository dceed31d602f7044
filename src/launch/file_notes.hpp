// What the nodes of a job with --resume note about the files that they use, and that are older than their
// run. The next run compares those files. See journal/files-on-resume.md.
#pragma once

#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <cstdint>
#include <span>
#include <string_view>

namespace troth::launch {

// It names their folder, in which each domain appends to a file of its own.
inline constexpr const char* file_notes_variable = "TROTH_FILE_NOTES";
// A file in that folder, made as the run began.
inline constexpr const char* start_of_run_file = "began";

// Its absolute path follows it.
struct FileNote {
  enum class Kind : std::uint32_t {
    read = 1,
    changed,       // or removed, by the job itself
    no_library,    // it looked for one there
    listed,        // a folder
    seen_library,  // in such a folder
    checkpoint,    // one may now rest on the earlier notes
    gap,           // a note could not be written
    writable,      // it was read through a descriptor that can write too
    had_child,     // which may have changed any file
  };

  Kind kind = Kind::read;
  std::uint32_t path_bytes = 0;
  // The rest are of a file that was read.
  std::uint64_t inode = 0;
  std::uint64_t bytes = 0;
  std::int64_t modified_at = 0;
  std::int64_t changed_at = 0;
  std::uint64_t hash = 0;  // or 0
};

[[nodiscard]] constexpr std::int64_t nanoseconds_of(const timespec& time) {
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

[[nodiscard]] constexpr bool has_name_of_library(std::string_view path) {
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.ends_with(".so") || name.find(".so.") != std::string_view::npos;
}

inline constexpr std::size_t hashing_step_bytes = 64 << 10;

// It leaves the descriptor's place alone, and suits a signal handler.
[[nodiscard]] inline FileNote note_of_reading(int descriptor, const struct stat& file,
                                              std::span<char, hashing_step_bytes> room, bool with_hash) {
  FileNote note{.inode = file.st_ino,
                .bytes = static_cast<std::uint64_t>(file.st_size),
                .modified_at = nanoseconds_of(file.st_mtim),
                .changed_at = nanoseconds_of(file.st_ctim)};
  if (!with_hash) return note;
  std::uint64_t hash = 1;
  for (off_t at = 0; at < file.st_size; at += std::ssize(room)) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor, room.data(), room.size(), at));
    if (count < 0) return note;
    hash = XXH64(room.data(), static_cast<std::size_t>(count), hash);
  }
  note.hash = hash;
  return note;
}

}  // namespace troth::launch
