#include "control/process.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "base/c_strings.hpp"
#include "base/family.hpp"
#include "base/linux.hpp"

namespace troth::keeper {

namespace {

Names entries_of(const std::map<std::string, std::string>& environment) {
  Names variables;
  for (const auto& [name, value] : environment) variables.push_back(fmt::format("{}={}", name, value));
  return variables;
}

// fork() would copy the page tables, and make every thread fault on its pages, for each of 2,000 nodes.
[[gnu::noinline]] pid_t start_child(const std::function<void()>& never_returns) {
  const pid_t child = ::vfork();
  if (child == 0) never_returns();
  return child;
}

// Runs in the parent's memory while its other threads go on, so it makes only system calls.
void become(const Spawn& request, pid_t parent, std::span<int> sources, char* const* argv,
            char* const* envp) {
  if (request.outlives_parent) {
    ::setsid();
  } else if (::setpgid(0, 0) != 0 || ::prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || ::getppid() != parent) {
    return;
  }
  if (request.family_home != 0) Family::found(request.family_home);
  if (request.signaller >= 0 && ::fcntl(request.signaller, F_SETOWN, -::getpid()) != 0) return;
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE, SIGXFSZ}) (void)std::signal(number, SIG_DFL);
  const int count = static_cast<int>(sources.size());
  for (int& source : sources) source = ::fcntl(source, F_DUPFD_CLOEXEC, count);
  for (int target = 0; const int source : sources) {
    if (::dup2(source, target++) < 0) return;
  }
  close_from(count, Close::on_exec);
  if (::chdir(request.directory.c_str()) == 0) ::execve(request.program.c_str(), argv, envp);
}

}  // namespace

pid_t spawn(const Spawn& request) {
  Names arguments = request.arguments;
  Names variables = entries_of(request.environment);
  const std::vector<char*> argv = pointers_to(arguments);
  const std::vector<char*> envp = pointers_to(variables);
  std::vector<int> sources = request.descriptors;

  // posix_spawn() cannot ask for a signal at the parent's death, which is what leaves nothing behind.
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) throw_errno("cannot make a pipe");
  const Descriptor reader(ends[0]);
  Descriptor writer(::fcntl(Descriptor(ends[1]).get(), F_DUPFD_CLOEXEC, sources.size()));
  const pid_t parent = ::getpid();
  const pid_t child = start_child([&] {
    become(request, parent, sources, argv.data(), envp.data());
    const int error = errno;
    ::_exit(::write(writer.get(), &error, sizeof error) > 0 ? 127 : 126);
  });
  if (child < 0) throw_errno("cannot start a process");
  writer = Descriptor();
  int error = 0;
  if (TEMP_FAILURE_RETRY(::read(reader.get(), &error, sizeof error)) <= 0) return child;
  ::waitpid(child, nullptr, 0);
  throw std::system_error(error, std::generic_category(), "cannot run " + request.arguments.front());
}

Descriptor watch_exit(pid_t pid) { return Descriptor(open_exit_watch(pid)); }

std::string describe_exit(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was killed by signal {} (SIG{}){}", WTERMSIG(status), signal_name(WTERMSIG(status)),
                     WTERMSIG(status) == SIGXFSZ   ? ", for a file over ulimit -f"
                     : WTERMSIG(status) == SIGXCPU ? ", for CPU time over ulimit -t"
                                                   : "");
}

std::string last_line(const fs::path& file) {
  constexpr std::streamoff tail_bytes = 2048;
  std::ifstream stream(file, std::ios::ate);
  stream.seekg(std::max<std::streamoff>(0, stream.tellg() - tail_bytes));
  std::string last;
  for (std::string line; std::getline(stream, line);) {
    if (!line.empty()) last = line;
  }
  return last;
}

}  // namespace troth::keeper
