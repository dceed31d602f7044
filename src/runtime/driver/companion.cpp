#include "runtime/driver/companion.hpp"

#include <fcntl.h>
#include <sys/wait.h>

#include "base/linux.hpp"
#include "launch/driver.hpp"
#include "runtime/guest/children.hpp"
#include "troth/error.hpp"

namespace troth::runtime {

Companion::Companion(const StartingPoint& from) : is_on_cluster_(from.is_on_cluster()) {
  std::array<int, 2> ends{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0)
    throw error("cannot make a socket: " + std::generic_category().message(errno));
  // Neither may have the number of a standard stream that is closed.
  for (int& end : ends) close(std::exchange(end, fcntl(end, F_DUPFD_CLOEXEC, STDERR_FILENO + 1)));
  try {
    pid_ = from.start_companion(ends[1]);
  } catch (...) {
    for (const int end : ends) close(end);
    throw;
  }
  close(ends[1]);
  words_ = ends[0];
  hide_companion_from_waits(pid_);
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
  hide_companion_from_waits(0);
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
