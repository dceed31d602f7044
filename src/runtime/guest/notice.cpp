#include "runtime/guest/notice.hpp"

#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>

#include "base/linux.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/task/process_domain.hpp"

namespace troth::runtime {
namespace {

std::atomic<bool> has_notice{false};
std::atomic<bool> has_link{false};
std::atomic<bool> was_ignored{false};
bool was_blocked = false;
long faults_of_earlier_children = 0;
struct sigaction programs_action {};
decltype(&connect) library_connect = nullptr;
decltype(&sigaction) library_sigaction = nullptr;
decltype(&signal) library_signal = nullptr;
decltype(&signal) library_sysv_signal = nullptr;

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
  const struct sigaction usual {};
  library_sigaction(SIGTERM, &usual, nullptr);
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
  if (const struct sigaction own = programs_action; own.sa_handler != SIG_DFL) {
    (own.sa_flags & SA_SIGINFO) != 0 ? own.sa_sigaction(number, info, context) : own.sa_handler(number);
    if (!is_from_job) die_of_notice();
  } else {
    has_notice.store(true);
    // The first thread is Troth's until troth::run returns.
    const bool may_have_interrupted_program = thread_id() != getpid() || ProcessDomain::get() == nullptr;
    if (is_from_job || may_have_interrupted_program || has_link.load() || has_had_child()) die_of_notice();
  }
  errno = saved;
}

// The program's handler stays behind on_notice(), even if it is set only for a while.
int noting_sigaction(int number, const struct sigaction* action, struct sigaction* earlier) noexcept {
  if (number != SIGTERM) return library_sigaction(number, action, earlier);
  const struct sigaction hidden = programs_action;
  struct sigaction shown = action != nullptr ? *action : hidden;
  if (shown.sa_handler == SIG_IGN) {
    was_ignored.store(true);
  } else if (action != nullptr && shown.sa_sigaction != on_notice && is_node_process()) {
    programs_action = shown;
    shown.sa_flags = shown.sa_handler == SIG_DFL ? SA_SIGINFO | SA_RESTART : shown.sa_flags | SA_SIGINFO;
    shown.sa_sigaction = on_notice;
  }
  const int problem = library_sigaction(number, action != nullptr ? &shown : nullptr, earlier);
  if (problem == 0 && earlier != nullptr && earlier->sa_sigaction == on_notice) *earlier = hidden;
  return problem;
}

template <auto& Library, unsigned Flags>
sighandler_t noting_signal(int number, sighandler_t handler) noexcept {
  if (number != SIGTERM) return Library(number, handler);
  struct sigaction action {};
  action.sa_handler = handler;
  action.sa_flags = static_cast<int>(Flags);
  return noting_sigaction(number, &action, &action) == 0 ? action.sa_handler : SIG_ERR;
}

}  // namespace

// Unlike SIG_IGN, a handler is not passed on to the programs that tasks start.
void leave_notice_to_keeper(bool has_open_link) {
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  was_blocked = sigismember(&blocked, SIGTERM) == 1;
  faults_of_earlier_children = faults_of_children();
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "sigaction") return in_place_of(library_sigaction, function, noting_sigaction);
    if (name == "signal" || name == "bsd_signal" || name == "ssignal")
      return in_place_of(library_signal, function, noting_signal<library_signal, SA_RESTART>);
    if (name.ends_with("sysv_signal"))
      return in_place_of(library_sysv_signal, function,
                         noting_signal<library_sysv_signal, SA_RESETHAND | SA_NODEFER>);
    return name == "connect" ? in_place_of(library_connect, function, noting_connect) : nullptr;
  });
  // A program that is wholly static makes its calls unseen.
  has_link.store(has_open_link || library_connect == nullptr);
  was_ignored.store(library_sigaction == nullptr);
  if (library_sigaction == nullptr) library_sigaction = sigaction;
  struct sigaction action {};
  library_sigaction(SIGTERM, nullptr, &action);
  action.sa_flags = (action.sa_flags & SA_SIGINFO) | SA_RESTART;
  noting_sigaction(SIGTERM, &action, nullptr);
}

void die_if_notice_may_pass_unseen() {
  struct sigaction action {};
  library_sigaction(SIGTERM, nullptr, &action);
  const bool is_seen = action.sa_sigaction == on_notice;
  if (is_seen && !was_blocked && !was_ignored.load()) return;
  has_notice.store(true);
  if ((!is_seen && action.sa_handler != SIG_IGN) || was_blocked || has_link.load() || has_had_child())
    die_of_notice();
}

}  // namespace troth::runtime
