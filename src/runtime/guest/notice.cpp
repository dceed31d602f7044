#include "runtime/guest/notice.hpp"

#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "base/linux.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/inspect/crash.hpp"

namespace troth::runtime {
namespace {

std::atomic<bool> has_notice{false};
std::atomic<bool> has_link{false};
bool was_blocked = false;
long faults_of_earlier_children = 0;
struct sigaction programs_action {};
decltype(&connect) library_connect = nullptr;

// Every child that has been waited for adds to it.
long faults_of_children() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

bool has_had_child() {
  if (siginfo_t child{}; waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0) return true;
  struct sigaction on_child {};
  sigaction(SIGCHLD, nullptr, &on_child);
  const bool children_leave_no_trace =
      on_child.sa_handler == SIG_IGN || (on_child.sa_flags & SA_NOCLDWAIT) != 0;
  const long faults = faults_of_children();
  return children_leave_no_trace || (faults != 0 && faults != faults_of_earlier_children);
}

void die_of_notice() {
  (void)std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), was_blocked ? SIGKILL : SIGTERM);
}

int noting_connect(int socket, const sockaddr* address, socklen_t size) {
  has_link.store(true);
  if (has_notice.load() && is_node_process()) die_of_notice();
  return library_connect(socket, address, size);
}

void on_notice(int number, siginfo_t* info, void* context) {
  const int saved = errno;
  // The job may mean to end itself, or a child that it has forked.
  const bool is_from_job = !is_node_process() || (info->si_pid != 0 && getpgid(info->si_pid) == getpgrp());
  if (programs_action.sa_handler != SIG_DFL) {
    (programs_action.sa_flags & SA_SIGINFO) != 0 ? programs_action.sa_sigaction(number, info, context)
                                                 : programs_action.sa_handler(number);
    if (!is_from_job) die_of_notice();
  } else {
    has_notice.store(true);
    const bool may_have_interrupted_task = thread_id() != getpid();
    if (is_from_job || may_have_interrupted_task || has_link.load() || has_had_child()) die_of_notice();
  }
  errno = saved;
}

}  // namespace

// Unlike SIG_IGN, a handler is not passed on to the programs that tasks start.
void leave_notice_to_keeper(bool has_open_link) {
  sigaction(SIGTERM, nullptr, &programs_action);
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  was_blocked = sigismember(&blocked, SIGTERM) == 1;
  faults_of_earlier_children = faults_of_children();
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name != "connect") return nullptr;
    library_connect = reinterpret_cast<decltype(&connect)>(function);
    return reinterpret_cast<void*>(noting_connect);
  });
  // A program that is wholly static makes its calls unseen.
  has_link.store(has_open_link || library_connect == nullptr);
  if (programs_action.sa_handler == SIG_IGN) return;
  struct sigaction action = programs_action;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = on_notice;
  sigaction(SIGTERM, &action, nullptr);
}

void die_if_notice_may_pass_unseen() {
  struct sigaction action {};
  sigaction(SIGTERM, nullptr, &action);
  if (action.sa_sigaction == on_notice && !was_blocked) return;
  has_notice.store(true);
  if (action.sa_handler != SIG_IGN || was_blocked || has_link.load() || has_had_child()) die_of_notice();
}

}  // namespace troth::runtime
