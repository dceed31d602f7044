#include "runtime/node/crash.hpp"

#include <backtrace.h>
#include <fmt/format.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstring>

#include "launch/backtrace.hpp"
#include "runtime/promise/names.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::array fault_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};
constexpr unsigned demangling_seconds = 10;

int keeper_fd = -1;
std::array<struct sigaction, NSIG> earlier_actions;
backtrace_state* symbols = nullptr;

void ignore_error(void* /*data*/, const char* /*message*/, int /*number*/) {}

// The heap may be what is broken, so text goes into a fixed array, and is cut short if that is full.
template <std::size_t Capacity>
class FixedText {
 public:
  template <class... Arguments>
  void add(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const auto written =
        fmt::format_to_n(&text_[size_], Capacity - size_, format, std::forward<Arguments>(arguments)...);
    size_ = written.out - text_.data();
  }
  // Adds `text` as the inside of a JSON string, but for bytes that are not ASCII.
  void add_escaped(std::string_view text) {
    for (const char each : text) {
      const bool plain = each >= ' ' && each != '"' && each != '\\';
      each == '\n' ? add("\\n") : add("{}", plain ? each : '\'');
    }
  }
  [[nodiscard]] std::string_view view() const { return {text_.data(), size_}; }
  void write_to(int descriptor) const {
    [[maybe_unused]] const ssize_t written = write(descriptor, text_.data(), size_);
  }

 private:
  std::array<char, Capacity + 1> text_{};
  std::size_t size_ = 0;
};

// The frames from the fault out to the runtime's call of the task, in the form of launch/backtrace.hpp.
class Backtrace {
 public:
  explicit Backtrace(std::uintptr_t fault) : fault_(fault) {
    const auto on_frame = [](void* self, std::uintptr_t address) {
      return static_cast<Backtrace*>(self)->add_frame(address) ? 0 : 1;
    };
    if (symbols != nullptr) backtrace_simple(symbols, 0, on_frame, ignore_error, this);
  }
  [[nodiscard]] std::string_view text() const { return text_.view(); }

 private:
  static constexpr unsigned most_frames = 24;
  static constexpr unsigned longest_search = 100'000;

  // Returns false at the end.
  bool add_frame(std::uintptr_t address) {
    // The first frames are the handler's own.
    if (last_ == 0 && address != fault_) return true;
    if (std::exchange(last_, address) == address) {
      if (!std::exchange(repeating_, true)) text_.add("(repeated)\n");
      return ++repeats_ < longest_search;
    }
    repeating_ = false;
    symbol_ = nullptr;
    const auto on_symbol = [](void* self, std::uintptr_t, const char* name, std::uintptr_t, std::uintptr_t) {
      static_cast<Backtrace*>(self)->symbol_ = name;
    };
    backtrace_syminfo(symbols, address, on_symbol, ignore_error, this);
    if (frames_ != 0 && symbol_ != nullptr && calls_tasks(symbol_)) return false;
    const auto on_line = [](void* self, std::uintptr_t, const char* file, int line, const char* function) {
      static_cast<Backtrace*>(self)->add_line(file, line, function);
      return 0;
    };
    placed_ = false;
    backtrace_pcinfo(symbols, address, on_line, ignore_error, this);
    if (!placed_) add_unplaced(address);
    return ++frames_ < most_frames;
  }

  static bool calls_tasks(std::string_view symbol) {
    constexpr std::string_view worker = "_ZN5troth7runtime6Worker";
    constexpr std::array methods{"3run", "5start", "6invoke", "14step_coroutine", "18continue_coroutine"};
    return symbol.starts_with(worker) && std::ranges::any_of(methods, [&](const char* method) {
             return symbol.substr(worker.size()).starts_with(method);
           });
  }

  // Once for each function that was inlined there.
  void add_line(const char* file, int line, const char* function) {
    if (file == nullptr) return;
    placed_ = true;
    const std::string_view name = function != nullptr ? function : symbol_ != nullptr ? symbol_ : "?";
    // The templates that unpack a task's arguments say nothing about the fault.
    const bool unpacks = name.find("5troth6detail7Spawner") != std::string_view::npos;
    if (!unpacks || text_.view().empty()) text_.add("{} at {}:{}\n", name, file, line);
  }

  void add_unplaced(std::uintptr_t address) {
    const Site place = site_of(detail::SourceLine(reinterpret_cast<const char*>(address), 0));
    text_.add("{}", symbol_ != nullptr ? symbol_ : "?");
    place.file != 0 ? text_.add(" at {:#x} in the program\n", place.file) : text_.add(" in a library\n");
  }

  const std::uintptr_t fault_;
  std::uintptr_t last_ = 0;
  unsigned frames_ = 0;
  unsigned repeats_ = 0;
  bool repeating_ = false;
  bool placed_ = false;
  const char* symbol_ = nullptr;
  FixedText<6000> text_;
};

void write_report(const Worker& worker, int signal, const Backtrace& backtrace) {
  const TaskSpec& task = worker.running()->spec;
  const std::uint32_t node =
      worker.domain().attempt.topology.node_number({worker.domain().index, worker.node()});
  std::array<char, 1024> room{};
  const std::string_view promise = describe(task, room);
  FixedText<14000> report;
  if (keeper_fd < 0) {
    report.add("troth: SIG{} on node {}, in the task of {}\n", sigabbrev_np(signal), node, promise);
    report.write_to(STDERR_FILENO);
    // There is no keeper to do this, and it needs the heap, whose lock this thread may hold.
    alarm(demangling_seconds);
    const std::string frames =
        "backtrace:" + launch::readable_backtrace(std::string(backtrace.text())) + '\n';
    [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, frames.data(), frames.size());
    alarm(0);
    return;
  }
  report.add(R"({{"type":"crashed","task":"{:016x}","signal":{},"node":{},"promise":")", task.name, signal,
             node);
  report.add_escaped(promise);
  report.add(R"(","backtrace":")");
  report.add_escaped(backtrace.text());
  report.add("\"}}\n");
  report.write_to(keeper_fd);
}

void report(const Worker& worker, const siginfo_t& info, mcontext_t& machine) {
  greg_t& instruction = machine.gregs[REG_RIP];
  greg_t& stack = machine.gregs[REG_RSP];
  const std::pair before{instruction, stack};
  // After a call through a bad pointer there is no code to unwind, so start from the caller.
  if (info.si_signo == SIGSEGV && info.si_code > 0 && reinterpret_cast<greg_t>(info.si_addr) == instruction) {
    instruction = *reinterpret_cast<const greg_t*>(stack) - 1;
    stack += sizeof(greg_t);
  }
  if (ftrylockfile(stdout) == 0) {
    (void)fflush_unlocked(stdout);
    funlockfile(stdout);
  }
  write_report(worker, info.si_signo, Backtrace(instruction));
  std::tie(instruction, stack) = before;
}

void on_fault(int signal, siginfo_t* info, void* context) {
  // A signal from another process is not the task's doing.
  const bool own = info->si_code > 0 || info->si_pid == getpid();
  const Worker* const worker = Worker::current();
  if (own && worker != nullptr && worker->running() != nullptr)
    report(*worker, *info, static_cast<ucontext_t*>(context)->uc_mcontext);
  sigaction(signal, &earlier_actions[signal], nullptr);
  // A real fault happens again on return, for a debugger or sanitizer to see.
  if (info->si_code <= 0) (void)raise(signal);
}

}  // namespace

void report_crashes(int control_fd) {
  keeper_fd = control_fd;
  // It reads nothing until it is used, and takes its memory from the kernel.
  symbols = backtrace_create_state(nullptr, 1, ignore_error, nullptr);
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
