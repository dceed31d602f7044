#include "runtime/budget/lock_waiters.hpp"

#include <pthread.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <set>
#include <vector>

namespace troth::runtime {
namespace {

// glibc 2.28 has no gettid.
pid_t thread_id() { return static_cast<pid_t>(syscall(SYS_gettid)); }

struct WorkerThreads {
  std::mutex lock;
  std::set<pid_t> ids;
};

// Never destroyed, since workers may outlast `main`.
WorkerThreads& worker_threads() {
  static auto* const all = new WorkerThreads;
  return *all;
}

// The holder of the mutex on which a thread sleeps, or else 0.
pid_t holder_awaited_by(const std::filesystem::path& thread) {
  long call = 0;
  std::uintptr_t address = 0;
  std::ifstream(thread / "syscall") >> call >> std::hex >> address;
  if (call != SYS_futex) return 0;
  // The kernel copies it, since the word may be no mutex, and may have been unmapped since.
  pthread_mutex_t mutex{};
  const iovec to{&mutex, sizeof mutex};
  const iovec from{reinterpret_cast<void*>(address), sizeof mutex};  // NOLINT(*-no-int-to-ptr)
  process_vm_readv(getpid(), &to, 1, &from, 1, 0);
  constexpr int contended = 2;
  return mutex.__data.__lock == contended ? mutex.__data.__owner : 0;
}

}  // namespace

void note_worker_thread() {
  const std::lock_guard hold(worker_threads().lock);
  worker_threads().ids.insert(thread_id());
}

std::uint32_t count_lock_waiters() {
  std::multimap<pid_t, pid_t> waiters;  // by holder
  std::error_code failed;
  for (std::filesystem::directory_iterator thread("/proc/self/task", failed), end; thread != end;
       thread.increment(failed))
    waiters.emplace(holder_awaited_by(*thread), std::stoi(thread->path().filename()));
  std::vector<pid_t> chain{thread_id()};
  for (std::size_t next = 0; next < chain.size(); ++next) {
    while (const auto waiter = waiters.extract(chain[next])) chain.push_back(waiter.mapped());
  }
  const std::lock_guard hold(worker_threads().lock);
  const auto is_worker = [](pid_t id) { return worker_threads().ids.contains(id); };
  return static_cast<std::uint32_t>(std::count_if(chain.begin() + 1, chain.end(), is_worker));
}

}  // namespace troth::runtime
