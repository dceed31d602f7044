#include "runtime/process/crash.hpp"

#include <execinfo.h>
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "runtime/core/names.hpp"
#include "runtime/core/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::array fault_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};

int keeper_fd = -1;
std::array<struct sigaction, NSIG> earlier_actions;

// The heap may be what is broken, so this formats into fixed arrays.
void write_report(const Worker& worker, int signal) {
  const TaskSpec& task = worker.running()->spec;
  std::array<char, 1024> promise{};
  const std::string_view name = describe(task, promise);
  // The two characters that JSON would need escaped.
  std::ranges::replace_if(
      promise, [](char c) { return c == '"' || c == '\\'; }, '\'');

  std::array<void*, 24> frames{};
  const int depth = backtrace(frames.data(), frames.size());
  std::array<char, 512> trace{};
  char* end = trace.data();
  for (void* const frame : std::span(frames).first(depth)) {
    if (const Site place = site_of(detail::SourceLine(static_cast<const char*>(frame), 0)); place.file != 0) {
      end = fmt::format_to(end, "{:#x} ", place.file - 1);
    }
  }

  std::array<char, 2048> line{};
  const char* const line_end =
      keeper_fd < 0
          ? fmt::format_to(line.data(), "troth: SIG{} in the task of {}\nbacktrace, for addr2line: {}\n",
                           sigabbrev_np(signal), name, trace.data())
          : fmt::format_to(
                line.data(),
                R"({{"type":"crashed","task":"{:016x}","promise":"{}","signal":{},"node":{},"backtrace":"{}"}})"
                "\n",
                task.name, name, signal,
                worker.domain().attempt.topology.node_number({worker.domain().index, worker.node()}),
                trace.data());
  [[maybe_unused]] const ssize_t written =
      write(keeper_fd < 0 ? STDERR_FILENO : keeper_fd, line.data(), line_end - line.data());
}

void on_fault(int signal, siginfo_t* info, void* /*context*/) {
  // A signal from another process is not the task's doing.
  const bool own = info->si_code > 0 || info->si_pid == getpid();
  const Worker* const worker = Worker::current();
  if (own && worker != nullptr && worker->running() != nullptr) write_report(*worker, signal);
  sigaction(signal, &earlier_actions[signal], nullptr);
  // A real fault happens again on return, for a debugger or sanitizer to see.
  if (info->si_code <= 0) (void)raise(signal);
}

}  // namespace

void report_crashes(int control_fd) {
  keeper_fd = control_fd;
  // The first backtrace loads the unwinder, which a handler must not do.
  void* frame = nullptr;
  backtrace(&frame, 1);
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : fault_signals) sigaction(signal, &action, &earlier_actions[signal]);
}

CrashStack::CrashStack() {
  stack_t stack{};
  sigaltstack(nullptr, &stack);
  if ((stack.ss_flags & SS_DISABLE) == 0) return;
  memory_ = std::make_unique_for_overwrite<Memory>();
  stack = {.ss_sp = memory_->data(), .ss_flags = 0, .ss_size = memory_->size()};
  sigaltstack(&stack, nullptr);
}

CrashStack::~CrashStack() {
  const stack_t none{.ss_sp = nullptr, .ss_flags = SS_DISABLE, .ss_size = 0};
  if (memory_) sigaltstack(&none, nullptr);
}

}  // namespace troth::runtime
