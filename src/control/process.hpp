// Starting other programs.
#pragma once

#include <sys/types.h>

#include "control/files.hpp"

namespace troth::keeper {

struct Spawn {
  fs::path program;
  Names arguments;                                 // from argv[0]
  std::map<std::string, std::string> environment;  // the whole of it
  fs::path directory;
  std::vector<int> descriptors;  // the child's 0, 1, 2 and so on; it gets no others
  bool outlives_parent = false;  // if not, it is killed when the calling *thread* ends
  int signaller = -1;  // one with O_ASYNC, whose signals are to go to the child's group from its start
  std::uint64_t family_home = 0;  // unless it is 0, the child founds a Family
};

// The child leads a new process group. Throws std::system_error if the program cannot be run.
[[nodiscard]] pid_t spawn(const Spawn& request);

// A descriptor that becomes readable when the process has exited.
[[nodiscard]] Descriptor watch_exit(pid_t pid);

// "exited with status 3", for a status from waitpid().
[[nodiscard]] std::string describe_exit(int status);

// The last line of a file that is not empty, or "".
[[nodiscard]] std::string last_line(const fs::path& file);

}  // namespace troth::keeper
