// One number for what a file or folder holds. Nothing here takes memory or calls a function that Troth
// replaces, since an allocator or a signal handler may open a file.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <charconv>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "launch/path_buffer.hpp"

namespace troth::launch {

using FileState = std::uint64_t;
inline constexpr FileState unknowable_file = 0;  // as of a pipe; it is like no other
inline constexpr FileState absent_file = 1;

// A file that a batch script writes anew each time is still the same. A larger one is known by its time.
inline constexpr off_t most_hashed_bytes = off_t{16} << 20;

// As syscall(), which is watched too.
template <class A, class B, class C, class D>
long call_unseen(long number, A first, B second, C third, D fourth) {
  asm volatile("mov %4, %%r10; syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(static_cast<long>(fourth))
               : "rcx", "r10", "r11", "memory");
  if (number < 0) errno = static_cast<int>(-number);
  return std::max(number, -1L);
}

inline int open_unseen(int folder, const char* path, int flags) {
  return static_cast<int>(call_unseen(SYS_openat, folder, path, flags | O_CLOEXEC | O_NONBLOCK, 0));
}

inline bool stat_unseen(const char* path, struct stat& file) {
  return call_unseen(SYS_stat, path, &file, 0, 0) == 0;
}

inline bool stat_unseen(int descriptor, struct stat& file) {
  return call_unseen(SYS_fstat, descriptor, &file, 0, 0) == 0;
}

inline bool is_folder(const char* path) {
  struct stat file {};
  return stat_unseen(path, file) && S_ISDIR(file.st_mode);
}

// "" if it is no link.
inline std::string_view text_of_link(const char* path, PathBuffer& room) {
  room.data()[std::max(call_unseen(SYS_readlink, path, room.data(), PathBuffer::size() - 1, 0), 0L)] = 0;
  return room.data();
}

// The path that a descriptor was opened by, or "".
inline std::string_view target_of(int descriptor, PathBuffer& room) {
  std::array<char, 32> link{"/proc/self/cwd"};
  if (descriptor != AT_FDCWD)
    *std::to_chars(put(link.data(), "/proc/self/fd/"), &link.back(), descriptor).ptr = 0;
  return text_of_link(link.data(), room);
}

// Where a path's links lead, or "".
inline std::string_view target_of(const char* path, PathBuffer& room) {
  const int descriptor = open_unseen(AT_FDCWD, path, O_PATH);
  const std::string_view target = target_of(descriptor, room);
  ::close(descriptor);
  return target;
}

inline FileState state_of_folder(int descriptor) {
  const int own = open_unseen(descriptor, ".", O_RDONLY);
  alignas(dirent64) std::array<char, 4096> entries{};
  FileState sum = 0;  // their order is the file system's affair
  long count = 0;
  while ((count = ::syscall(SYS_getdents64, own, entries.data(), entries.size())) > 0) {
    for (long at = 0; at < count;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(entries.data() + at);
      const char* const name = static_cast<const char*>(entry->d_name);
      sum += XXH3_64bits(name, std::strlen(name));
      at += entry->d_reclen;
    }
  }
  ::close(own);
  return count == 0 ? sum : unknowable_file;
}

// It leaves the descriptor's place and locks as they are. Only a caller that gets here needs this much of the
// stack.
[[gnu::noinline]] inline FileState state_of(int descriptor) {
  struct stat file {};
  if (!stat_unseen(descriptor, file)) return unknowable_file;
  if (S_ISDIR(file.st_mode)) return state_of_folder(descriptor);
  if (!S_ISREG(file.st_mode)) return unknowable_file;
  if (file.st_size > most_hashed_bytes) {
    const std::array<std::int64_t, 4> marks{file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec,
                                            static_cast<std::int64_t>(file.st_ino)};
    return XXH3_64bits(marks.data(), sizeof marks);
  }
  alignas(4096) std::array<char, 16384> chunk{};  // as O_DIRECT needs
  FileState hash = XXH3_64bits(nullptr, 0);
  for (off_t at = 0; at < file.st_size; at += std::ssize(chunk)) {
    const ssize_t count = TEMP_FAILURE_RETRY(::pread(descriptor, chunk.data(), chunk.size(), at));
    if (count != std::min<off_t>(std::ssize(chunk), file.st_size - at)) return unknowable_file;
    hash = XXH3_64bits_withSeed(chunk.data(), static_cast<std::size_t>(count), hash);
  }
  return hash;
}

inline FileState state_at(const char* path) {
  struct stat file {};
  if (!stat_unseen(path, file)) return absent_file;
  if (!S_ISREG(file.st_mode) && !S_ISDIR(file.st_mode)) return unknowable_file;
  const int descriptor = open_unseen(AT_FDCWD, path, O_RDONLY);
  if (descriptor < 0) return absent_file;
  const FileState state = state_of(descriptor);
  ::close(descriptor);
  return state;
}

inline FileState size_and_time_at(const char* path) {
  struct stat file {};
  if (!stat_unseen(path, file)) return absent_file;
  const std::array<std::int64_t, 3> marks{file.st_size, file.st_mtim.tv_sec, file.st_mtim.tv_nsec};
  return XXH3_64bits(marks.data(), sizeof marks);
}

// Where a path leads, and the type and mode of what is there.
inline FileState outline_at(const char* path) {
  struct stat file {};
  PathBuffer room;
  const std::string_view link = text_of_link(path, room);
  if (!stat_unseen(path, file) && link.empty()) return absent_file;
  const FileState hash = XXH3_64bits_withSeed(link.data(), link.size(), file.st_mode);
  const std::string_view target = target_of(path, room);
  return XXH3_64bits_withSeed(target.data(), target.size(), hash);
}

}  // namespace troth::launch
