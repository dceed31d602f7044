// A task fills a buffer with 1, forks, and then writes 2 to it. The result is what its child then reads.
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <troth/troth.hpp>

namespace {

int root(const std::vector<std::string>& /*arguments*/) {
  troth::buffer<char> bytes(1 << 20);
  volatile char* const cell = bytes.mutable_data() + bytes.size() / 2;
  *cell = 1;
  const pid_t child = fork();
  if (child == 0) {
    raise(SIGSTOP);
    _exit(*cell);
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  *cell = 2;
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  return WEXITSTATUS(status);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
