#include "runtime/budget/lock_waiters.hpp"

#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>

#include "base/linux.hpp"
#include "runtime/domain/thread_sight.hpp"

namespace troth::runtime {
namespace {

// Null stands for one of the runtime's that is no worker.
using Roles = std::map<pid_t, WorkerState*>;

struct KnownThreads {
  std::mutex lock;
  Roles roles;
};

// Never destroyed, since workers may outlast `main`.
KnownThreads& known_threads() {
  static auto* const all = new KnownThreads;
  return *all;
}

void note_role(WorkerState* role) {
  const std::lock_guard hold(known_threads().lock);
  known_threads().roles[thread_id()] = role;
}

Roles roles_now() {
  const std::lock_guard hold(known_threads().lock);
  return known_threads().roles;
}

struct Wait {
  pid_t holder = 0;      // if it is for a mutex
  bool is_open = false;  // only another thread of this process can end it
  std::string switches;  // it changes whenever the thread runs

  friend bool operator==(const Wait&, const Wait&) = default;
};
using Waits = std::map<pid_t, Wait>;

Wait wait_of(const std::filesystem::path& thread) {
  const SystemCall call = system_call_of(thread);
  if (call.number != SYS_futex) return {};
  const auto [address, operation, value, time_limit, unused] = call.arguments;
  // The kernel copies it, since the word may be no mutex, and may have been unmapped since.
  pthread_mutex_t mutex{};
  const iovec to{&mutex, sizeof mutex};
  const iovec from{reinterpret_cast<void*>(address), sizeof mutex};  // NOLINT(*-no-int-to-ptr)
  process_vm_readv(getpid(), &to, 1, &from, 1, 0);
  constexpr int contended = 2;
  // A join waits for the word that has the other thread's id.
  const bool is_private = (operation & FUTEX_PRIVATE_FLAG) != 0 ||
                          std::filesystem::exists(thread.parent_path() / std::to_string(value));
  Wait wait{mutex.__data.__lock == contended ? mutex.__data.__owner : 0, is_private && time_limit == 0, ""};
  std::ifstream status(thread / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("voluntary_ctxt_switches")) wait.switches = line;
  }
  return wait;
}

// Of the other threads that are in the program's code. The main thread never is.
Waits program_waits(const Roles& roles) {
  Waits waits;
  for (const pid_t id : threads_beside(folder_of_thread(getpid()))) {
    const auto role = roles.find(id);
    const bool is_in_program = role == roles.end() || (role->second != nullptr &&
                                                       role->second->state.load() == WorkerState::running);
    if (is_in_program && id != getpid()) waits.emplace(id, wait_of(folder_of_thread(id)));
  }
  return waits;
}

std::vector<pid_t> waiters_for_own_mutexes(const Waits& waits) {
  std::multimap<pid_t, pid_t> waiters;  // by holder
  for (const auto& [id, wait] : waits) waiters.emplace(wait.holder, id);
  std::vector<pid_t> chain{thread_id()};
  for (std::size_t next = 0; next < chain.size(); ++next) {
    while (const auto waiter = waiters.extract(chain[next])) chain.push_back(waiter.mapped());
  }
  return {chain.begin() + 1, chain.end()};
}

}  // namespace

void note_worker_thread(WorkerState& worker) {
  worker.thread_id.store(thread_id());
  note_role(&worker);
}

void note_runtime_thread() {
  name_runtime_thread();
  note_role(nullptr);
}

std::vector<WorkerState*> find_lock_waiters() {
  const Roles roles = roles_now();
  const Waits waits = program_waits(roles);
  // Threads that wake each other may each be asleep when looked at, but not the same in two looks.
  const bool all_stuck = std::ranges::all_of(waits, [](const auto& each) { return each.second.is_open; }) &&
                         waits == program_waits(roles);
  const std::vector<pid_t> chain = waiters_for_own_mutexes(waits);
  std::vector<WorkerState*> workers;
  for (const auto& [id, worker] : roles) {
    if (all_stuck ? waits.contains(id) : std::ranges::count(chain, id) != 0) workers.push_back(worker);
  }
  return workers;
}

}  // namespace troth::runtime
