#include "runtime/inspect/crash.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <charconv>
#include <csignal>
#include <cstring>

#ifdef TROTH_BACKTRACES
#include <backtrace.h>
#endif

#include "base/linux.hpp"
#include "launch/backtrace.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::array fault_signals{SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};
// A task can bring these on itself too. They are left alone if the program handles or ignores them.
constexpr std::array other_deadly_signals{SIGPIPE, SIGXFSZ, SIGTRAP, SIGSYS};
constexpr unsigned demangling_seconds = 10;

// A thread inherits its name, so a worker's name with its slot in `workers` marks all that it starts.
constexpr std::string_view thread_prefix = "troth-";
std::array<std::atomic<const Worker*>, 4096> workers;
std::atomic<std::size_t> workers_begun = 0;

pid_t node_process = 0;
int keeper_fd = -1;
std::array<struct sigaction, NSIG> earlier_actions;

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

#ifdef TROTH_BACKTRACES
backtrace_state* symbols = nullptr;

void ignore_error(void* /*data*/, const char* /*message*/, int /*number*/) {}

// The frames from the fault out to the runtime's call of the task, in the form of launch/backtrace.hpp.
class Backtrace {
 public:
  // It reads nothing until it is used, and takes its memory from the kernel.
  static void prepare() { symbols = backtrace_create_state(nullptr, 1, ignore_error, nullptr); }

  explicit Backtrace(std::uintptr_t fault) : fault_(fault) {
    const auto on_frame = [](void* self, std::uintptr_t address) {
      return static_cast<Backtrace*>(self)->add_frame(address) ? 0 : 1;
    };
    if (symbols != nullptr) backtrace_simple(symbols, 0, on_frame, ignore_error, this);
  }
  // The last frames are the templates that unpack a task's arguments, which say nothing about the fault.
  [[nodiscard]] std::string_view text() const {
    return own_bytes_ != 0 ? text_.view().substr(0, own_bytes_) : text_.view();
  }

 private:
  static constexpr unsigned most_frames = 24;
  static constexpr unsigned longest_search = 100'000;

  // Returns false at the end.
  bool add_frame(std::uintptr_t address) {
    // The first frames are the handler's own.
    if (last_ == 0 && fault_ != 0 && address != fault_) return true;
    if (std::exchange(last_, address) == address) {
      if (!std::exchange(repeating_, true)) {
        text_.add("(repeated)\n");
        own_bytes_ = text_.view().size();
      }
      return ++repeats_ < longest_search;
    }
    repeating_ = false;
    symbol_ = nullptr;
    const auto on_symbol = [](void* self, std::uintptr_t, const char* name, std::uintptr_t, std::uintptr_t) {
      static_cast<Backtrace*>(self)->symbol_ = name;
    };
    backtrace_syminfo(symbols, address, on_symbol, ignore_error, this);
    if (symbol_ != nullptr && std::strstr(symbol_, "on_exit_call") != nullptr) return true;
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
    text_.add("{} at {}:{}\n", name, file, line);
    const bool in_header =
        std::strstr(file, "/include/c++/") != nullptr || std::strstr(file, "include/troth/") != nullptr;
    if (!in_header) own_bytes_ = text_.view().size();
  }

  void add_unplaced(std::uintptr_t address) {
    const Site place = site_of(detail::SourceLine(reinterpret_cast<const char*>(address), 0));
    text_.add("{}", symbol_ != nullptr ? symbol_ : "?");
    place.file != 0 ? text_.add(" at {:#x} in the program\n", place.file) : text_.add(" in a library\n");
    own_bytes_ = text_.view().size();
  }

  const std::uintptr_t fault_;
  std::uintptr_t last_ = 0;
  std::size_t own_bytes_ = 0;  // of the text, up to the last frame outside Troth's and the library's headers
  unsigned frames_ = 0;
  unsigned repeats_ = 0;
  bool repeating_ = false;
  bool placed_ = false;
  const char* symbol_ = nullptr;
  FixedText<6000> text_;
};
#else
struct Backtrace {
  static void prepare() {}
  explicit Backtrace(std::uintptr_t /*fault*/) {}
  static std::string_view text() { return "(none, since Troth was built without libbacktrace)\n"; }
};
#endif

// The task that is to answer for what this thread does.
struct Suspect {
  const Worker* worker = nullptr;
  Task* task = nullptr;
  const char* remark = "";  // not "" if the thread is no worker
};

Suspect suspect_at(const Worker* worker, const char* remark) {
  Task* const task = worker != nullptr ? worker->running() : nullptr;
  return task != nullptr ? Suspect{worker, task, remark} : Suspect{};
}

Suspect find_suspect() {
  if (getpid() != node_process) return {};
  if (const Worker* const own = Worker::current()) return suspect_at(own, "");
  if (thread_id() == node_process) return {};  // the agent's thread
  std::array<char, 16> name{};
  prctl(PR_GET_NAME, name.data());
  std::size_t slot = workers.size();
  if (std::string_view(name.data()).starts_with(thread_prefix))
    std::from_chars(&name[thread_prefix.size()], &name.back(), slot);
  if (slot < workers.size()) {
    if (const Suspect starter = suspect_at(workers[slot], ", in a thread that its worker started");
        starter.task)
      return starter;
  }
  for (const Worker* const worker : workers) {
    if (const Suspect any =
            suspect_at(worker, ", or another that was running, in a thread of the program's own");
        any.task) {
      return any;
    }
  }
  return {};
}

// A `signal` of 0 means a call of exit().
void write_report(const Suspect& suspect, int signal, int status, const Backtrace& backtrace) {
  if (ftrylockfile(stdout) == 0) {
    (void)fflush_unlocked(stdout);
    funlockfile(stdout);
  }
  const TaskSpec& task = suspect.task->spec;
  const Domain& domain = suspect.worker->domain();
  const std::uint32_t node = domain.attempt.topology.node_number({domain.index, suspect.worker->node()});
  std::array<char, 1024> room{};
  const std::string_view promise = describe(task, room);
  FixedText<14000> report;
  if (const char* const misuse = domain.attempt.misuse_of_input()) {
    keeper_fd < 0 ? report.add("troth: {}\n", misuse)
                  : report.add("{{\"type\":\"failed\",\"error\":\"{}\"}}\n", misuse);
    return report.write_to(keeper_fd < 0 ? STDERR_FILENO : keeper_fd);
  }
  if (keeper_fd < 0) {
    signal != 0 ? report.add("troth: SIG{}", signal_name(signal)) : report.add("troth: exit({})", status);
    report.add(" on node {}, in the task of {}{}\n", node, promise, suspect.remark);
    report.write_to(STDERR_FILENO);
    // There is no keeper to do this, and it needs the heap, whose lock this thread may hold.
    alarm(demangling_seconds);
    const std::string frames =
        "backtrace:" + launch::readable_backtrace(std::string(backtrace.text())) + '\n';
    [[maybe_unused]] const ssize_t written = write(STDERR_FILENO, frames.data(), frames.size());
    alarm(0);
    return;
  }
  // The suspect for a pool's thread may be another in each attempt, so all such crashes count together.
  report.add(
      R"({{"type":"crashed","task":"{:016x}","signal":{},"status":{},"node":{},"remark":"{}","promise":")",
      *suspect.remark == 0 ? task.name : 0, signal, status, node, suspect.remark);
  report.add_escaped(promise);
  report.add(R"(","backtrace":")");
  report.add_escaped(backtrace.text());
  report.add("\"}}\n");
  report.write_to(keeper_fd);
}

void report_fault(const Suspect& suspect, const siginfo_t& info, mcontext_t& machine) {
  greg_t& instruction = machine.gregs[REG_RIP];
  greg_t& stack = machine.gregs[REG_RSP];
  const std::pair before{instruction, stack};
  // After a call through a bad pointer there is no code to unwind, so start from the caller.
  if (info.si_signo == SIGSEGV && info.si_code > 0 && reinterpret_cast<greg_t>(info.si_addr) == instruction) {
    instruction = *reinterpret_cast<const greg_t*>(stack) - 1;
    stack += sizeof(greg_t);
  }
  write_report(suspect, info.si_signo, 0, Backtrace(instruction));
  std::tie(instruction, stack) = before;
}

void on_fault(int signal, siginfo_t* info, void* context) {
  // A signal from another process is not the task's doing.
  // Nor is the end of a direct run's reader, as in `program | head`.
  const bool own = (info->si_code > 0 || info->si_pid == getpid()) && (signal != SIGPIPE || keeper_fd >= 0);
  if (const Suspect suspect = find_suspect(); own && suspect.task != nullptr)
    report_fault(suspect, *info, static_cast<ucontext_t*>(context)->uc_mcontext);
  sigaction(signal, &earlier_actions[signal], nullptr);
  // A real fault happens again on return, for a debugger or sanitizer to see.
  if (info->si_code <= 0 || std::ranges::count(other_deadly_signals, signal) > 0) (void)raise(signal);
}

[[noreturn]] void end_process(int status) {
  for (;;) syscall(SYS_exit_group, status);
}

// A task that ends its process, as Fortran's STOP does, leaves the job without a result.
void on_exit_call(int status, void* /*unused*/) {
  const Suspect suspect = find_suspect();
  if (suspect.task == nullptr) return;
  write_report(suspect, 0, status, Backtrace(0));
  end_process(status % 256 != 0 ? status : 1);
}

}  // namespace

void report_crashes(int control_fd) {
  keeper_fd = control_fd;
  note_node_process();
  Backtrace::prepare();
  struct sigaction action {};
  action.sa_sigaction = on_fault;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal : fault_signals) sigaction(signal, &action, &earlier_actions[signal]);
  for (const int signal : other_deadly_signals) {
    sigaction(signal, nullptr, &earlier_actions[signal]);
    if (earlier_actions[signal].sa_handler == SIG_DFL) sigaction(signal, &action, nullptr);
  }
  on_exit(on_exit_call, nullptr);
  (void)std::at_quick_exit([] { on_exit_call(0, nullptr); });
}

void die_of_machines_fault() {
  if (keeper_fd >= 0) (void)raise(SIGKILL);
  end_process(1);
}

void note_node_process() { node_process = getpid(); }

bool is_node_process() { return node_process == getpid(); }

Task* task_behind_thread() { return find_suspect().task; }

WorkerMark::WorkerMark(const Worker& worker) : slot_(workers_begun++ % workers.size()) {
  workers.at(slot_) = &worker;
  prctl(PR_SET_NAME, fmt::format("{}{}", thread_prefix, slot_).c_str());
}

WorkerMark::~WorkerMark() { workers.at(slot_) = nullptr; }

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

// These two run no handlers, so a task's call can be seen only here. The runtime's own calls are made by no
// task, or with a status that tells of a failure already.
// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-inconsistent-declaration-parameter-name)
extern "C" [[gnu::weak]] void _exit(int status) {
  if (status == 0) troth::runtime::on_exit_call(status, nullptr);
  troth::runtime::end_process(status);
}

extern "C" [[gnu::weak]] void _Exit(int status) noexcept { _exit(status); }
// NOLINTEND(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-inconsistent-declaration-parameter-name)
