#include "cli/launch/signal_relay.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "base/linux.hpp"

namespace troth::cli {

namespace {

// For the witness to get a signal that is sent to each process in turn, as Slurm does.
constexpr std::chrono::milliseconds witness_time{300};

std::atomic<pid_t> relaying_process = 0;
std::atomic<std::uint32_t> unrelayed = 0;  // a bit for each signal

void note_for_relay(int signal) {
  if (::getpid() != relaying_process) ::_exit(0);
  unrelayed |= 1U << signal;
}

}  // namespace

SignalRelay::SignalRelay() {
  relaying_process = ::getpid();
  struct sigaction action {};
  action.sa_handler = note_for_relay;
  action.sa_flags = SA_RESTART;
  for (const int signal : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2}) {
    ::sigaction(signal, nullptr, &earlier_[signal]);
    if (earlier_[signal].sa_handler != SIG_IGN) ::sigaction(signal, &action, nullptr);
  }
  start_witness();
}

SignalRelay::~SignalRelay() {
  if (witness_ > 0 && ::kill(witness_, SIGKILL) == 0) ::waitpid(witness_, nullptr, 0);
  for (const auto& [signal, action] : earlier_) ::sigaction(signal, &action, nullptr);
}

void SignalRelay::start_witness() {
  witness_ = ::fork();
  if (witness_ != 0) return;
  close_from(0);
  ::prctl(PR_SET_NAME, "witness");  // so that a signal to every troth command is passed on
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  while (::getppid() == relaying_process) ::pause();
  ::_exit(0);
}

void SignalRelay::tend(pid_t program) {
  if (unrelayed == 0) return;
  std::this_thread::sleep_for(witness_time);
  const std::uint32_t signals = unrelayed.exchange(0);
  if (witness_ > 0 && ::waitpid(witness_, nullptr, WNOHANG) == witness_) return start_witness();
  for (const auto& [signal, action] : earlier_) {
    if ((signals >> signal & 1) != 0) ::kill(program, signal);
  }
}

}  // namespace troth::cli
