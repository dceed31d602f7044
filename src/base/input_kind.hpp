// What a process's standard input is, as far as that can be told without reading it.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdint>

namespace troth {

// That a job can be given.
inline constexpr std::uint64_t most_input_bytes = std::uint64_t{2} << 30;

enum class InputKind {
  empty,
  file,   // it can be copied without consuming it
  whole,  // a pipe that holds all that will ever come
  open,   // a terminal, or a pipe that may never end
};

[[nodiscard]] inline InputKind standard_input_kind() {
  struct stat input {};
  struct stat nothing {};
  // nohup leaves one that is open only for writing.
  if (::fstat(STDIN_FILENO, &input) != 0 || (::fcntl(STDIN_FILENO, F_GETFL) & O_ACCMODE) == O_WRONLY)
    return InputKind::empty;
  if (S_ISREG(input.st_mode)) {
    // A file in /proc has contents and no size.
    const off_t start = ::lseek(STDIN_FILENO, 0, SEEK_CUR);
    char first = 0;
    return start < input.st_size || ::pread(STDIN_FILENO, &first, 1, start) > 0 ? InputKind::file
                                                                                : InputKind::empty;
  }
  if (S_ISCHR(input.st_mode)) {
    const bool null = ::stat("/dev/null", &nothing) == 0 && input.st_rdev == nothing.st_rdev;
    return null ? InputKind::empty : InputKind::open;
  }
  pollfd state{STDIN_FILENO, POLLIN, 0};
  ::poll(&state, 1, 0);
  // A socket that has ended is readable too.
  if (char byte = 0; S_ISSOCK(input.st_mode) && ::recv(STDIN_FILENO, &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 0)
    return InputKind::empty;
  if ((state.revents & POLLHUP) == 0) return InputKind::open;
  return (state.revents & POLLIN) != 0 ? InputKind::whole : InputKind::empty;
}

}  // namespace troth
