// Signal handlers wait for children, so nothing here allocates.
#include "runtime/guest/children.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <string_view>

#include "runtime/guest/imports.hpp"
#include "runtime/guest/killed_children.hpp"
#include "runtime/guest/replaced_calls.hpp"

namespace troth::runtime {
namespace {

// This process, and then its hidden children. It is never destroyed, since exit handlers may wait too.
constinit std::atomic<const std::vector<pid_t>*> all_nodes{nullptr};
auto* const library_waitpid = replaced<pid_t(pid_t, int*, int)>("waitpid");
auto* const library_waitid = replaced<int(idtype_t, id_t, siginfo_t*, int)>("waitid");

template <class Visit>
void each_child_of(int threads, const char* thread, const Visit& visit) {
  const int folder = openat(threads, thread, O_RDONLY | O_CLOEXEC);
  const int list = openat(folder, "children", O_RDONLY | O_CLOEXEC);
  std::array<char, 256> text{};
  pid_t child = 0;
  for (ssize_t size = 0; (size = read(list, text.data(), text.size())) > 0;) {
    for (const char digit : std::string_view(text.data(), size)) {
      if (digit == ' ') visit(child);
      child = digit == ' ' ? 0 : 10 * child + (digit - '0');
    }
  }
  close(list);
  close(folder);
}

template <class Visit>
void each_child(const Visit& visit) {
  const int threads = open("/proc/self/task", O_RDONLY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 1024> entries{};
  for (long size = 0; (size = syscall(SYS_getdents64, threads, entries.data(), entries.size())) > 0;) {
    for (long at = 0; at < size; at += reinterpret_cast<const dirent64*>(&entries.at(at))->d_reclen)
      each_child_of(threads, &entries.at(at + offsetof(dirent64, d_name)), visit);
  }
  close(threads);
}

// A shell leaves some to the program that takes its place, as for `program < <(command)`.
constinit std::array<pid_t, 64> inherited_children{};

[[gnu::constructor(102)]] void note_inherited_children() {
  const int before = errno;
  std::size_t count = 0;
  each_child([&](pid_t child) { inherited_children.at(count++ % inherited_children.size()) = child; });
  errno = before;
}

bool has_own_child(const std::vector<pid_t>& hidden) {
  std::size_t nodes = 1;
  std::size_t others = 0;
  each_child([&](pid_t child) { ++(std::ranges::count(hidden, child) != 0 ? nodes : others); });
  // A list that lacks a node cannot be trusted to have the others.
  return others != 0 || nodes < hidden.size();
}

// `wait` takes options, and returns as waitpid() does.
template <class Wait>
pid_t wait_for_own_child(bool any_child, int options, const Wait& wait) {
  const std::vector<pid_t>* const hidden = all_nodes.load();
  if (!any_child || hidden == nullptr || hidden->front() != getpid()) return wait(options);
  if (const pid_t ended = wait(options | WNOHANG); ended != 0) return ended;
  const int before = errno;
  const bool may_wait = has_own_child(*hidden);
  errno = may_wait ? before : ECHILD;
  return may_wait ? wait(options) : -1;
}

void note_end(pid_t child, int status) {
  const std::vector<pid_t>* const hidden = all_nodes.load();
  const bool is_node = hidden != nullptr && std::ranges::count(*hidden, child) != 0;
  if (child > 0 && !is_node) note_childs_end(child, status);
}

}  // namespace

bool is_inherited_child(pid_t process) { return std::ranges::count(inherited_children, process) != 0; }

bool has_started_child() {
  bool found = false;
  each_child([&](pid_t child) { found = found || !is_inherited_child(child); });
  return found;
}

pid_t wait_for(pid_t child, int* wanted, int options, rusage* usage) {
  int unwanted = 0;
  int* const status = wanted != nullptr ? wanted : &unwanted;
  const pid_t ended = wait_for_own_child(child <= 0, options, [&](int with) {
    return library_waitpid != nullptr && usage == nullptr
               ? library_waitpid(child, status, with)
               : static_cast<pid_t>(syscall(SYS_wait4, child, status, with, usage));
  });
  if (ended > 0) note_end(ended, *status);
  return ended;
}

pid_t wait_for_any(int* status) { return wait_for(-1, status, 0, nullptr); }

pid_t wait3_for_any(int* status, int options, rusage* usage) { return wait_for(-1, status, options, usage); }

void hide_nodes_from_waits(const std::vector<pid_t>& nodes) {
  if (nodes.size() < 2) return;
  all_nodes = new std::vector(nodes);
  see_all_waits();
}

void hide_companion_from_waits(pid_t companion) {
  static auto* const both = new std::vector{getpid(), companion};
  all_nodes = companion != 0 ? both : nullptr;
}

void see_all_waits() {
  redirect_calls([](std::string_view name, void* /*function*/) {
    if (name == "wait") return reinterpret_cast<void*>(wait_for_any);
    if (name == "wait3") return reinterpret_cast<void*>(wait3_for_any);
    return name == "wait4" ? reinterpret_cast<void*>(wait_for) : nullptr;
  });
}

pid_t own_waitpid(pid_t child, int* status, int options) TROTH_REPLACES("waitpid");
pid_t own_waitpid(pid_t child, int* status, int options) { return wait_for(child, status, options, nullptr); }

int own_waitid(idtype_t kind, id_t id, siginfo_t* wanted, int options) TROTH_REPLACES("waitid");
int own_waitid(idtype_t kind, id_t id, siginfo_t* wanted, int options) {
  siginfo_t unwanted{};
  siginfo_t* const child = wanted != nullptr ? wanted : &unwanted;
  const auto wait = [&](int with) {
    const long failed = library_waitid != nullptr ? library_waitid(kind, id, child, with)
                                                  : syscall(SYS_waitid, kind, id, child, with, nullptr);
    return failed == 0 ? child->si_pid : -1;
  };
  const pid_t ended = wait_for_own_child(kind == P_ALL || kind == P_PGID, options, wait);
  if (ended < 0) return -1;
  if (child->si_code == CLD_EXITED) note_end(ended, W_EXITCODE(child->si_status, 0));
  if (child->si_code == CLD_KILLED) note_end(ended, W_EXITCODE(0, child->si_status));
  return 0;
}

}  // namespace troth::runtime
