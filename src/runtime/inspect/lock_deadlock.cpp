#include "runtime/inspect/lock_deadlock.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>

#include <csignal>
#include <fstream>
#include <set>

#include "runtime/domain/names.hpp"
#include "runtime/domain/thread_sight.hpp"
#include "runtime/inspect/peek.hpp"

namespace troth::runtime {
namespace {

// A handler may post a semaphore. Those of faults, and those that tidy up at the end, are not for that.
bool has_signal_handler() {
  constexpr std::array ending{SIGSEGV, SIGBUS,  SIGFPE, SIGILL, SIGABRT, SIGPIPE,
                              SIGXFSZ, SIGTRAP, SIGSYS, SIGINT, SIGTERM, SIGHUP};
  for (int signal = 1; signal < NSIG; ++signal) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    if (action.sa_handler != SIG_DFL && action.sa_handler != SIG_IGN &&
        std::ranges::count(ending, signal) == 0)
      return true;
  }
  return false;
}

// Whether no other process has the word for which the thread waits.
bool has_private_futex(const std::filesystem::path& thread) {
  const std::uintptr_t word = system_call_of(thread).arguments[0];
  std::ifstream maps(thread / "maps");
  for (std::string range, access, rest; maps >> range >> access && std::getline(maps, rest);) {
    if (word < std::stoull(range.substr(range.find('-') + 1), nullptr, 16)) return access.ends_with('p');
  }
  return false;
}

}  // namespace

std::optional<LockDeadlock::Sleeps> LockDeadlock::sleeps_of_all() const {
  std::set<int> idle;
  std::set<int> all;
  for (const WorkerState& worker : domain_.scheduler.worker_threads()) {
    const int id = worker.thread_id.load();
    if (system_call_of(folder_of_thread(id)).number != SYS_futex) return std::nullopt;
    if (worker.state.load() == WorkerState::asleep) idle.insert(id);
    if (all.contains(id)) continue;
    const std::vector<int> of_node = threads_beside(folder_of_thread(id));
    if (of_node.empty()) return std::nullopt;
    all.insert(of_node.begin(), of_node.end());
    all.erase(std::ranges::count(of_node, serving_thread_) != 0 ? serving_thread_ : of_node.front());
  }
  const bool may_get_work = domain_.outbox.last_serial.load() != 0 || domain_.budget.held_tasks() != 0;
  if ((!idle.empty() && may_get_work) || has_signal_handler()) return std::nullopt;
  Sleeps sleeps;
  for (const int id : all) {
    const std::optional<ThreadSight> sight = sight_of(folder_of_thread(id));
    if (sight && sight->is_runtimes) continue;
    const bool is_private = has_private_futex(folder_of_thread(id));
    if (!sight || sight->wait != ThreadSight::Wait::futex || !(is_private || idle.contains(id)))
      return std::nullopt;
    sleeps[id] = sight->sleeps;
  }
  return sleeps;
}

std::string LockDeadlock::look() {
  const auto workers = domain_.scheduler.worker_threads();
  const auto busy = std::ranges::find_if(workers, [&](const WorkerState& worker) {
    return worker.state.load() == WorkerState::running &&
           domain_.scheduler.has_bound_task(static_cast<std::uint32_t>(&worker - workers.data()));
  });
  const std::optional<Sleeps> now = busy != workers.end() ? sleeps_of_all() : std::nullopt;
  if (std::exchange(earlier_, now) != now || !now) return "";
  const std::optional<TaskSight> task = Peek(domain_).running_on(*busy);
  if (!task) return "";
  return fmt::format(
      "deadlock: the task of {} waits for a lock that no running thread can release, and so keeps a ready "
      "coroutine from its worker; hold no lock across an await",
      describe(task->spec));
}

}  // namespace troth::runtime
