#include <spawn.h>
#include <sys/wait.h>

#include "runtime/node/file_reads.hpp"
#include "runtime/node/replaced_calls.hpp"

namespace troth::runtime {

int own_system(const char* command) TROTH_REPLACES("system");
int own_system(const char* command) {
  note_command(command);
  if (auto* const library_system = replaced<int(const char*)>("system")) return library_system(command);
  if (command == nullptr) return 1;
  std::array<std::string, 3> words{"sh", "-c", command};
  const std::array<char*, 4> arguments{words[0].data(), words[1].data(), words[2].data(), nullptr};
  pid_t shell = 0;
  int status = -1;
  if (posix_spawn(&shell, "/bin/sh", nullptr, nullptr, arguments.data(), environ) == 0)
    TEMP_FAILURE_RETRY(waitpid(shell, &status, 0));
  return status;
}

}  // namespace troth::runtime
