// exposed WAY FOLDER: a task waits in that way, unless FOLDER/gate exists, and says whether its wait was cut
// short. It adds its process and thread to FOLDER/runs.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <troth/troth.hpp>

namespace {

std::atomic<bool> is_told_to_stop{false};

std::string wait_once(const std::string& way, const std::string& folder) {
  const auto is_open = [&] { return std::filesystem::exists(folder + "/gate"); };
  const auto note_run = [&] {
    std::ofstream(folder + "/runs", std::ios::app) << getpid() << ' ' << gettid() << '\n';
  };
  if (is_open()) {
    note_run();
  } else if (way == "child") {
    FILE* const child = popen("exec sleep 1000", "r");  // NOLINT(cert-env33-c)
    note_run();
    if (pclose(child) != 0) return "cut short";
  } else if (way == "server") {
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
  if (argc > 1 && argv[1] == std::string("handler"))
    (void)std::signal(SIGTERM, [](int) { is_told_to_stop = true; });
  return troth::run<root>(argc, argv);
}
