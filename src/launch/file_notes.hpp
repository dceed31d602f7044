// What the processes of a job with --resume note about the files that they use. The next run compares those
// files. See journal/files-on-resume.md.
#pragma once

#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <cerrno>
#include <cstdint>
#include <cstring>
#include <span>
#include <string_view>

namespace troth::launch {

// It names their folder, in which each host appends to a file of its own. That has no extension.
inline constexpr const char* file_notes_variable = "TROTH_FILE_NOTES";
// A file in that folder, made as the run began.
inline constexpr const char* start_of_run_file = "began";
// It is preloaded, and writes the notes. No release counts one with such a name as part of a machine's
// identity.
inline constexpr std::string_view watching_library = "ld-troth-notes.so";

// Its absolute path follows it.
struct FileNote {
  enum class Kind : std::uint32_t {
    read = 1,
    changed,     // by the job itself
    missing,     // it looked for one there
    listed,      // a folder
    seen,        // a library in such a folder, a file that had been missing, or a folder that it made
    checkpoint,  // one may now rest on the earlier notes
    gap,         // a note could not be written
    writable,    // the job had the means to write it
    read_young,  // it was made or changed during the run, so it may be a scratch file
    hashed,      // later, since it was too large for that when it was read
    replaced,    // the job made, renamed or removed this name, which may be a link's
    appendable,  // writable, through a descriptor that can only write
    alias,       // the path is followed by a zero, and where it led
    names,       // a listed folder's path is followed by some of its names, each after a zero
    passing,     // a folder that the job has removed, or a pipe that it has made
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
  path.remove_prefix(path.rfind('/') + 1);
  return path.ends_with(".so") || path.find(".so.") != std::string_view::npos;
}

// Calls visit(note, path), and returns how many bytes it has used. The last note may be cut short.
std::size_t each_file_note(std::string_view notes, const auto& visit) {
  std::size_t at = 0;
  for (FileNote note; notes.size() - at >= sizeof note; at += sizeof note + note.path_bytes) {
    std::memcpy(&note, notes.data() + at, sizeof note);
    if (notes.size() - at < sizeof note + note.path_bytes) break;
    visit(note, notes.substr(at + sizeof note, note.path_bytes));
  }
  return at;
}

[[nodiscard]] inline bool is_untouched(const struct stat& file, const FileNote& since) {
  return file.st_ino == since.inode && static_cast<std::uint64_t>(file.st_size) == since.bytes &&
         nanoseconds_of(file.st_mtim) == since.modified_at &&
         nanoseconds_of(file.st_ctim) == since.changed_at;
}

inline constexpr std::size_t hashing_step_bytes = 64 << 10;

// 0 if a read fails or `goes_on` says no. It leaves the descriptor's place alone, and suits a signal handler.
[[nodiscard]] std::uint64_t hash_of_file(int descriptor, off_t bytes,
                                         std::span<char, hashing_step_bytes> room, const auto& goes_on) {
  std::uint64_t hash = 1;
  for (off_t at = 0; at < bytes; at += std::ssize(room)) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor, room.data(), room.size(), at));
    if (count < 0 || !goes_on()) return 0;
    hash = XXH64(room.data(), static_cast<std::size_t>(count), hash);
  }
  return hash;
}

[[nodiscard]] inline FileNote note_of_reading(int descriptor, const struct stat& file,
                                              std::span<char, hashing_step_bytes> room, bool with_hash) {
  FileNote note{.inode = file.st_ino,
                .bytes = static_cast<std::uint64_t>(file.st_size),
                .modified_at = nanoseconds_of(file.st_mtim),
                .changed_at = nanoseconds_of(file.st_ctim)};
  if (with_hash) note.hash = hash_of_file(descriptor, file.st_size, room, [] { return true; });
  return note;
}

}  // namespace troth::launch
