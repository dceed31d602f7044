// What newer systems have and the oldest that Troth runs on, glibc 2.28 and Linux 4.18, do not.
#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>
#include <thread>

namespace troth {

// As sigabbrev_np, such as "SEGV", but "?" for a signal with no name. A signal handler may call it.
inline const char* signal_name(int signal) {
  static constexpr std::array names{"?",      "HUP",  "INT",    "QUIT", "ILL",   "TRAP", "ABRT", "BUS",
                                    "FPE",    "KILL", "USR1",   "SEGV", "USR2",  "PIPE", "ALRM", "TERM",
                                    "STKFLT", "CHLD", "CONT",   "STOP", "TSTP",  "TTIN", "TTOU", "URG",
                                    "XCPU",   "XFSZ", "VTALRM", "PROF", "WINCH", "POLL", "PWR",  "SYS"};
  return static_cast<std::size_t>(signal) < names.size() ? names[signal] : "?";
}

// As gettid.
inline pid_t thread_id() { return static_cast<pid_t>(::syscall(SYS_gettid)); }

enum class Close { now, on_exec };

// As close_range, for every descriptor from `first` on. It may be called between fork and exec.
inline void close_from(int first, Close when = Close::now) {
  constexpr long close_range_call = 436;
  constexpr unsigned on_exec_flag = 4;
  if (::syscall(close_range_call, first, ~0U, when == Close::now ? 0 : on_exec_flag) == 0) return;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  for (auto descriptor = static_cast<rlim_t>(first); descriptor < limit.rlim_cur; ++descriptor) {
    const auto number = static_cast<int>(descriptor);
    when == Close::now ? ::close(number) : ::fcntl(number, F_SETFD, FD_CLOEXEC);
  }
}

// Whether all of a process's threads have ended, even if nobody has reaped it.
inline bool has_exited(pid_t pid) {
  if (::kill(pid, 0) != 0 && errno == ESRCH) return true;
  std::ifstream status("/proc/" + std::to_string(pid) + "/status");
  bool zombie = false;
  for (std::string line; std::getline(status, line);) {
    zombie = zombie || line.starts_with("State:\tZ");
    if (line == "Threads:\t1") return zombie;
  }
  return false;
}

// As pidfd_open: a descriptor that becomes readable when the process has exited, or -1.
// Before Linux 5.3 it is a pipe, and a thread looks at the process until that exits or the pipe is closed.
inline int open_exit_watch(pid_t pid) {
  constexpr long pidfd_open_call = 434;
  const auto descriptor = static_cast<int>(::syscall(pidfd_open_call, pid, 0));
  if (descriptor >= 0 || errno != ENOSYS) return descriptor;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return -1;
  std::thread([pid, writer = ends[1]] {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    constexpr int interval_ms = 20;
    pollfd reader_gone{writer, 0, 0};
    while (!has_exited(pid) && ::poll(&reader_gone, 1, interval_ms) <= 0) {
    }
    [[maybe_unused]] const ssize_t written = ::write(writer, "", 1);
    ::close(writer);
  }).detach();
  return ends[0];
}

}  // namespace troth
