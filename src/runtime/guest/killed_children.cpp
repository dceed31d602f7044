#include "runtime/guest/killed_children.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <utility>

#include "base/limits.hpp"
#include "runtime/domain/task.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/inspect/crash.hpp"

namespace troth::runtime {
namespace {

// Since its last wait. pclose() does not say which child it has waited for.
constinit thread_local bool thread_has_signalled = false;

struct ChildWatch {
  int control_fd = -1;
  std::vector<std::uint32_t> killing_kinds;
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
    thread_has_signalled = true;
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
  const int status = library_system(command);
  if (command != nullptr) note_childs_end(0, status);
  return status;
}

int noting_pclose(FILE* stream) {
  const int status = library_pclose(stream);
  note_childs_end(0, status);
  return status;
}

}  // namespace

void watch_for_killed_children(int control_fd, std::vector<std::uint32_t> killing_kinds) {
  child_watch = new ChildWatch{control_fd, std::move(killing_kinds)};
  redirect_calls([](std::string_view name, void* function) -> void* {
    if (name == "kill") return in_place_of(library_kill, function, noting_kill);
    if (name == "killpg") return in_place_of(library_killpg, function, noting_killpg);
    if (name == "system") return in_place_of(library_system, function, noting_system);
    return name == "pclose" ? in_place_of(library_pclose, function, noting_pclose) : nullptr;
  });
}

void note_childs_end(pid_t child, int status) {
  if (child_watch == nullptr) return;
  const bool is_own_doing = std::exchange(thread_has_signalled, false) && child == 0;
  if (status <= 0 || !(WIFSIGNALED(status) || WIFEXITED(status))) return;
  const int before = errno;
  const Task* const task = task_behind_thread();
  // A shell adds 128 to the signal that ended its command.
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - 128;
  const bool for_memory = is_node_process() && child_watch->kills_for_memory() > child_watch->kills_at_start;
  errno = before;
  const std::uint32_t kind = task != nullptr ? task->spec.kind : forward_kind;
  const bool was_killed = (signal == SIGKILL || signal == SIGTERM) && is_node_process() && !is_own_doing &&
                          !child_watch->has_signalled(child) &&
                          std::ranges::count(child_watch->killing_kinds, kind) == 0;
  if (!was_killed && !for_memory) return;
  std::array<char, 256> line{};
  const char* const end = fmt::format_to(
      line.data(), R"({{"type":"child_killed","kind":{},"task":"{:016x}","signal":{},"for_memory":{}}}{})",
      kind, task != nullptr ? task->spec.name : 0, signal, for_memory, '\n');
  TEMP_FAILURE_RETRY(write(child_watch->control_fd, line.data(), end - line.data()));
  die_of_machines_fault();
}

}  // namespace troth::runtime
