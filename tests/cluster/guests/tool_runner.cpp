// tool_runner WAY COUNT COMMAND: that many tasks each run the shell's command, and wait for it in that way.
// The result is how many failed. With a further word, two groups each do all that.
#include <dlfcn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <troth/troth.hpp>

namespace {

// As a task does that ends what its helper may have left behind. No group can have that number.
void sweep_after_helper() { killpg(INT_MAX, SIGKILL); }

// NOLINTBEGIN(cert-env33-c,concurrency-mt-unsafe)
int status_of(const std::string& way, const std::string& command) {
  if (way.starts_with("sweep")) sweep_after_helper();
  if (way.ends_with("system")) return std::system(command.c_str());
  if (way == "pclose" || way == "sweep-pclose") return pclose(popen(command.c_str(), "r"));
  if (way == "kill-pclose") {
    FILE* const tool = popen(("echo $$; " + command).c_str(), "r");
    std::array<char, 32> line{};
    kill(std::stoi(std::fgets(line.data(), line.size(), tool)), SIGKILL);
    return pclose(tool);
  }
  const pid_t child = fork();
  if (child == 0) _exit(execl("/bin/sh", "sh", "-c", command.c_str(), nullptr));
  if (way == "kill") kill(child, SIGKILL);
  siginfo_t ending{};
  if (way == "waitid" && waitid(P_PID, child, &ending, WEXITED) == 0) return ending.si_status;
  int status = 0;
  // As a shared library would find it.
  if (way == "wait")
    return reinterpret_cast<pid_t (*)(int*)>(dlsym(RTLD_DEFAULT, "wait"))(&status) > 0 ? status : -1;
  waitpid(child, &status, 0);
  return status;
}
// NOLINTEND(cert-env33-c,concurrency-mt-unsafe)

int fails(int /*index*/, const std::string& way, const std::string& command) {
  return status_of(way, command) != 0 ? 1 : 0;
}
int add(int left, int right) { return left + right; }

troth::future<int> run_all(const std::vector<std::string>& words) {
  return troth::parallel_reduce<fails, add>({0, std::stoi(words.at(1))}, words.at(0), words.at(2));
}

troth::future<int> root(const std::vector<std::string>& words) {
  if (words.size() == 3) return run_all(words);
  const troth::future<int> first = troth::spawn<run_all>({.team = troth::part(0, 2), .group = true}, words);
  return troth::spawn<add>(first, troth::spawn<run_all>({.team = troth::part(1, 2), .group = true}, words));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
