#include "catalog/child_process.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <cstdlib>
#include <sstream>

#include "base/c_strings.hpp"
#include "base/linux.hpp"
#include "base/whole_file.hpp"

namespace troth::catalog {
namespace {

bool executable(const std::filesystem::path& path) {
  return ::access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path);
}

}  // namespace

std::optional<std::filesystem::path> find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) {
    return executable(name) ? std::optional(std::filesystem::absolute(name)) : std::nullopt;
  }
  const char* const path = ::secure_getenv("PATH");
  std::istringstream folders(path != nullptr ? path : "/usr/local/bin:/usr/bin:/bin");
  for (std::string folder; std::getline(folders, folder, ':');) {
    const std::filesystem::path candidate = std::filesystem::path(folder) / name;
    if (executable(candidate)) return std::filesystem::absolute(candidate);
  }
  return std::nullopt;
}

ChildProcess::ChildProcess(std::vector<std::string> command, std::vector<std::string> environment,
                           const std::filesystem::path& log) {
  const std::vector<char*> arguments = pointers_to(command);
  const std::vector<char*> variables = pointers_to(environment);
  const OpenFile input("/dev/null", O_RDONLY);
  const OpenFile output(log, O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
  const pid_t parent = ::getpid();
  pid_ = ::fork();
  if (pid_ < 0) throw std::system_error(errno, std::generic_category(), "cannot start " + command.front());
  if (pid_ > 0) return;
  // The parent may have died before the request took effect, hence the second test.
  if (::prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && ::getppid() == parent) {
    ::dup2(input.descriptor(), STDIN_FILENO);
    ::dup2(output.descriptor(), STDOUT_FILENO);
    ::dup2(output.descriptor(), STDERR_FILENO);
    close_from(STDERR_FILENO + 1);
    ::execve(arguments.front(), arguments.data(), variables.data());
  }
  ::_exit(EXIT_FAILURE);
}

ChildProcess::~ChildProcess() {
  if (!running()) return;
  ::kill(pid_, SIGKILL);
  while (::waitpid(pid_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

bool ChildProcess::running() {
  if (pid_ > 0 && ::waitpid(pid_, nullptr, WNOHANG) != 0) pid_ = -1;
  return pid_ > 0;
}

}  // namespace troth::catalog
