// Standard input, output and error.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <string_view>
#include <system_error>

namespace troth {

// A closed stream's number would go to the next file or socket, which would then get what is printed. This
// takes the number with a descriptor that cannot be written. Requires: no other thread runs yet.
inline void reserve_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) ::open("/dev/null", O_RDONLY);
  }
}

// Prints the bytes of a result, and a newline unless they end in one. Throws if they did not get out.
inline void print_text(std::string_view text) {
  const bool written = std::fwrite(text.data(), 1, text.size(), stdout) == text.size() &&
                       (text.ends_with('\n') || std::fputc('\n', stdout) != EOF) && std::fflush(stdout) == 0;
  if (!written) throw std::system_error(errno, std::generic_category(), "cannot write the output");
}

}  // namespace troth
