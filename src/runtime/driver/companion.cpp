#include "runtime/driver/companion.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <filesystem>
#include <sstream>

#include "base/c_strings.hpp"
#include "base/environment.hpp"
#include "base/linux.hpp"
#include "launch/driver.hpp"
#include "troth/error.hpp"

namespace troth::runtime {
namespace {

namespace fs = std::filesystem;

std::string find_troth_command() {
  if (const char* const chosen = variable("TROTH_COMMAND")) return chosen;
  const char* const path = variable("PATH");
  std::istringstream folders(fs::read_symlink("/proc/self/exe").parent_path().string() + ':' +
                             (path != nullptr ? path : ""));
  for (std::string folder; std::getline(folders, folder, ':');) {
    const fs::path command = fs::path(folder) / "troth";
    if (std::error_code ignored; fs::is_regular_file(command, ignored)) return command;
  }
  throw error("TROTH_CLUSTER needs the troth command; put its folder on PATH, or its path in TROTH_COMMAND");
}

// It has a session of its own, so that a key at the terminal is for the driver alone. Of the driver's
// descriptors it gets only the output. No fork() is needed, which some MPI libraries do not survive.
pid_t start(const std::string& program, std::vector<std::string> words, std::string added_variable,
            int socket) {
  std::vector<char*> variables{added_variable.data()};
  for (char** each = environ; each != nullptr && *each != nullptr; ++each) variables.push_back(*each);
  variables.push_back(nullptr);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, socket, launch::driver_descriptor);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  for (const fs::directory_entry& each : fs::directory_iterator("/proc/self/fd")) {
    if (const int number = std::stoi(each.path().filename()); number > launch::driver_descriptor)
      posix_spawn_file_actions_addclose(&actions, number);
  }
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  const int cause =
      posix_spawn(&pid, program.c_str(), &actions, &attributes, pointers_to(words).data(), variables.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (cause != 0)
    throw error(fmt::format("cannot start {}: {}", program, std::generic_category().message(cause)));
  return pid;
}

}  // namespace

Companion::Companion(std::vector<std::string> command) {
  const char* const cluster = variable("TROTH_CLUSTER");
  is_on_cluster_ = cluster != nullptr && *cluster != 0;
  const std::string program = is_on_cluster_ ? find_troth_command() : "/proc/self/exe";
  if (is_on_cluster_) command.insert(command.begin(), {program, "link", "--dir", cluster, "--"});
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw error("cannot make a socket: " + std::generic_category().message(errno));
  // Neither may have the number of a standard stream that is closed, or the one that it is to get.
  for (int& end : ends) close(std::exchange(end, fcntl(end, F_DUPFD_CLOEXEC, launch::driver_descriptor + 1)));
  try {
    pid_ = start(program, std::move(command), fmt::format("{}=1", launch::driven_variable), ends[1]);
  } catch (...) {
    for (const int end : ends) close(end);
    throw;
  }
  close(ends[1]);
  words_ = ends[0];
}

Companion::~Companion() {
  shutdown(words_, SHUT_RDWR);
  close(words_);
  reap();
}

std::string Companion::reap() {
  int status = 0;  // which stays so if the program has reaped it, or ignores its children
  if (pid_ != 0) TEMP_FAILURE_RETRY(waitpid(pid_, &status, 0));
  pid_ = 0;
  if (WIFSIGNALED(status)) return fmt::format("died of SIG{}", signal_name(WTERMSIG(status)));
  return status == 0 ? "has gone" : fmt::format("exited with status {}", WEXITSTATUS(status));
}

int Companion::listen() {
  if (ending_) return -1;
  std::array<char, launch::longest_link_packet> packet;  // NOLINT(*-member-init)
  iovec room{packet.data(), packet.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr message{nullptr, 0, &room, 1, control.data(), control.size(), 0};
  const ssize_t size = recvmsg(words_, &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  // A reset is told before the words that came ahead of it.
  if (size < 0) return -1;
  int line = -1;
  if (size == 0) {
    ending_ = fmt::format("the process that {} {}; see the standard error",
                          is_on_cluster_ ? "links this driver to its cluster" : "runs the tasks", reap());
  } else if (launch::LinkWord{packet[0]} == launch::LinkWord::ended) {
    ending_.emplace(&packet[1], size - 1);
  } else if (const cmsghdr* const passed = CMSG_FIRSTHDR(&message)) {
    std::memcpy(&line, CMSG_DATA(passed), sizeof line);
  }
  return line;
}

void Companion::say_whether_busy(bool is_busy) const {
  const launch::LinkWord word = is_busy ? launch::LinkWord::busy : launch::LinkWord::idle;
  if (is_on_cluster()) send(words_, &word, sizeof word, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace troth::runtime
