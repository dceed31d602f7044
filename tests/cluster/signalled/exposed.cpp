// exposed WAY FOLDER: a task waits in that way, unless FOLDER/gate exists, and says whether its wait was cut
// short. It adds its process and thread to FOLDER/runs.
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <troth/troth.hpp>

namespace {

std::atomic<bool> is_told_to_stop{false};

void handle_sigterm() {
  (void)std::signal(SIGTERM, [](int) { is_told_to_stop = true; });
}

void await_sigterm_in_a_thread() {
  sigset_t only;
  sigemptyset(&only);
  sigaddset(&only, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &only, nullptr);
  std::thread([only] {
    int number = 0;
    is_told_to_stop = sigwait(&only, &number) == 0;
  }).detach();
}

// The child has the program's handler, and a process group of its own.
std::string stop_own_child() {
  const pid_t child = fork();
  while (child == 0) {
    if (is_told_to_stop) _exit(0);
  }
  setpgid(child, child);
  kill(child, SIGTERM);
  int status = 0;
  waitpid(child, &status, 0);
  return status == 0 ? "whole" : "cut short";
}

std::string wait_once(const std::string& way, const std::string& folder) {
  const auto is_open = [&] { return std::filesystem::exists(folder + "/gate"); };
  const auto note_run = [&] {
    std::ofstream(folder + "/runs", std::ios::app) << getpid() << ' ' << gettid() << '\n';
  };
  if (way == "own-child") {
    note_run();
    return stop_own_child();
  }
  if (way == "late-handler") handle_sigterm();
  if (way == "scoped-handler") {
    struct sigaction earlier {};
    sigaction(SIGTERM, nullptr, &earlier);
    handle_sigterm();
    std::string outcome = wait_once("poll", folder);
    sigaction(SIGTERM, &earlier, nullptr);
    return outcome;
  }
  if (is_open()) {
    note_run();
  } else if (way == "child") {
    FILE* const child = popen("exec sleep 1000", "r");  // NOLINT(cert-env33-c)
    note_run();
    if (pclose(child) != 0) return "cut short";
  } else if (way == "server" || way == "ignores") {
    sockaddr_un address{AF_UNIX};
    (folder + "/server").copy(address.sun_path, sizeof address.sun_path - 1);
    const int server = socket(AF_UNIX, SOCK_STREAM, 0);
    if (connect(server, reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return "no server";
    note_run();
    if (char answer = 0; read(server, &answer, 1) != 1) return "cut short";
  } else if (way == "sleep") {
    note_run();
    if (sleep(1000) != 0) return "cut short";  // NOLINT(concurrency-mt-unsafe)
  } else {
    for (note_run(); !is_open(); usleep(10'000)) {
      if (is_told_to_stop) return "cut short";
    }
  }
  return "whole";
}

std::string pass_on(const std::string& outcome, const troth::buffer<char>& /*message*/) { return outcome; }

troth::future<std::string> root(const std::vector<std::string>& arguments) {
  return troth::spawn<pass_on>(troth::spawn<wait_once>({.place = troth::on_machine(1), .pinned = true},
                                                       arguments.at(0), arguments.at(1)),
                               troth::receive("end"));
}

}  // namespace

int main(int argc, char** argv) {
  const std::string way = argc > 1 ? argv[1] : "";
  if (way == "handler" || way == "own-child") handle_sigterm();
  if (way == "sigwait") await_sigterm_in_a_thread();
  if (way == "ignores") (void)std::signal(SIGTERM, SIG_IGN);
  return troth::run<root>(argc, argv);
}
