#include "runtime/guest/killed_children.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <optional>
#include <utility>

#include "base/limits.hpp"
#include "base/linux.hpp"
#include "launch/launch.hpp"
#include "runtime/domain/names.hpp"
#include "runtime/domain/task.hpp"
#include "runtime/guest/children.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/task/process_domain.hpp"

// The name by which the C library's system() and pclose() call it.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" pid_t __waitpid(pid_t child, int* status, int options);

namespace troth::runtime {
namespace {

// The task that has sent a signal since this thread last started or awaited a tool. pclose() does not say
// which child it has waited for.
constinit thread_local std::optional<std::uint64_t> signalling_task;

std::uint64_t name_of(const Task* task) { return task != nullptr ? task->spec.name : 0; }

struct ChildWatch {
  int control_fd = -1;
  std::string counters = ControlGroups().file_of_kills();
  long kills_at_start = kills_for_memory();
  // The latest processes and groups to which the program has sent a signal.
  std::array<std::atomic<pid_t>, 1024> signalled{};
  std::atomic<std::size_t> signals{0};

  [[nodiscard]] long kills_for_memory() const {
    constexpr std::string_view key = "\noom_kill ";
    std::array<char, 8192> text{};
    const int file = open(counters.c_str(), O_RDONLY | O_CLOEXEC);
    for (ssize_t size = 0, more = 1; more > 0; size += more)
      more = read(file, &text.at(size), text.size() - 1 - size);
    close(file);
    const char* const line = std::strstr(text.data(), key.data());
    return line != nullptr ? std::strtol(line + key.size(), nullptr, 10) : 0;
  }

  void note_signal(pid_t process, int signal) {
    if (signal != SIGKILL && signal != SIGTERM) return;
    signalled.at(signals++ % signalled.size()) = process;
    signalling_task = name_of(task_behind_thread());
  }
  [[nodiscard]] bool has_signalled(pid_t child) const {
    return child != 0 &&
           std::ranges::any_of(signalled, [&](const auto& each) { return each.load() == child; });
  }
};

ChildWatch* child_watch = nullptr;  // never destroyed, since exit handlers may wait too
decltype(&kill) library_kill = nullptr;
decltype(&killpg) library_killpg = nullptr;
decltype(&system) library_system = nullptr;
decltype(&popen) library_popen = nullptr;
decltype(&pclose) library_pclose = nullptr;

int noting_kill(pid_t process, int signal) noexcept {
  child_watch->note_signal(std::abs(process), signal);
  return library_kill(process, signal);
}

int noting_killpg(pid_t group, int signal) noexcept {
  child_watch->note_signal(group, signal);
  return library_killpg(group, signal);
}

int noting_system(const char* command) {
  signalling_task.reset();
  const int status = library_system(command);
  if (command != nullptr) note_childs_end(0, status);
  return status;
}

FILE* noting_popen(const char* command, const char* mode) {
  signalling_task.reset();
  return library_popen(command, mode);
}

int noting_pclose(FILE* stream) {
  const int status = library_pclose(stream);
  note_childs_end(0, status);
  return status;
}

pid_t noting_waitpid(pid_t child, int* status, int options) {
  return wait_for(child, status, options, nullptr);
}

// Its killpg() calls kill().
void watch_static_program() {
  library_kill = [](pid_t process, int signal) noexcept {
    return static_cast<int>(syscall(SYS_kill, process, signal));
  };
  overwrite_function(reinterpret_cast<void*>(kill), reinterpret_cast<void*>(noting_kill));
  overwrite_function(reinterpret_cast<void*>(__waitpid), reinterpret_cast<void*>(noting_waitpid));
}

void report_and_die(const Task* task, int signal, bool for_memory) {
  std::array<char, 1024> room{};
  const std::string_view promise = task != nullptr ? describe(task->spec, room) : "";
  std::array<char, 1536> line{};
  const char* end = nullptr;
  if (child_watch->control_fd >= 0) {
    std::ranges::replace_if(
        room, [](char each) { return each < ' ' || each == '"' || each == '\\'; }, '\'');
    end = fmt::format_to(
        line.data(),
        R"({{"type":"child_killed","task":"{:016x}","promise":"{}","signal":{},"for_memory":{}}}{})",
        name_of(task), promise, signal, for_memory, '\n');
  } else {
    end = fmt::format_to(
        line.data(), "troth: a child process was killed by SIG{}{}{}; {}\n", signal_name(signal),
        promise.empty() ? "" : ", in the task of ", promise,
        for_memory ? "the kernel has killed a process for lack of memory" : launch::advice_on_killed_child);
  }
  const int listener = child_watch->control_fd >= 0 ? child_watch->control_fd : STDERR_FILENO;
  TEMP_FAILURE_RETRY(write(listener, line.data(), end - line.data()));
  die_of_machines_fault();
}

}  // namespace

void watch_for_killed_children(int control_fd) {
  child_watch = new ChildWatch{control_fd};
  if (is_wholly_static()) return watch_static_program();
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "kill") return in_place_of(library_kill, function, noting_kill);
    if (name == "killpg") return in_place_of(library_killpg, function, noting_killpg);
    if (name == "system") return in_place_of(library_system, function, noting_system);
    if (name == "popen") return in_place_of(library_popen, function, noting_popen);
    return name == "pclose" ? in_place_of(library_pclose, function, noting_pclose) : nullptr;
  });
}

void note_childs_end(pid_t child, int status) {
  if (child_watch == nullptr) return;
  const Task* const task = task_behind_thread();
  const bool is_own_doing = std::exchange(signalling_task, {}) == name_of(task) && child == 0;
  if (status <= 0 || !(WIFSIGNALED(status) || WIFEXITED(status))) return;
  const int before = errno;
  // A shell adds 128 to the signal that ended its command.
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - 128;
  const bool for_memory = is_node_process() && child_watch->kills_for_memory() > child_watch->kills_at_start;
  errno = before;
  const bool was_killed = (signal == SIGKILL || signal == SIGTERM) && is_node_process() && !is_own_doing &&
                          !child_watch->has_signalled(child);
  // A direct run has no other attempt to make, so it fails only for what is certain.
  const bool is_fault =
      child_watch->control_fd >= 0 ? was_killed || for_memory : was_killed && ProcessDomain::get() != nullptr;
  if (is_fault) report_and_die(task, signal, for_memory);
}

}  // namespace troth::runtime
