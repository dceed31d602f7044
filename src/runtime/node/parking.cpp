#include "runtime/node/parking.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "runtime/inspect/task_watch.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::seconds patience{2};
constexpr std::chrono::microseconds nap{100};
constexpr std::chrono::milliseconds first_wait_for_locks{4};

constinit bool is_allowed = false;

int parking_signal() { return SIGRTMAX - 3; }

void park(int /*signal*/) {
  Worker* const worker = Worker::current();
  if (worker == nullptr || !worker->domain().uplink.sealed.load()) return;
  worker->thread().is_parked.store(true);
  for (const timespec time{0, 2'000'000}; worker->thread().is_parked.load();) nanosleep(&time, nullptr);
}

// Takes each lock that a lingerer or the housekeeper is sure to need.
void take_shared_locks(Domain& domain) {
  name_runtime_thread();
  domain.heap.return_free_pages(0);
  domain.cells.return_free_pages();
  (void)domain.budget.force([](Task&, Need::Use) { return false; });
  (void)domain.errors.sums();
  ThreadContext context(domain);
  context.release(*context.new_parcel({}));
  const std::scoped_lock hold(domain.cut.lock, domain.store.lock);
}

bool has_file_lock(int thread) {
  std::error_code problem;
  for (const auto& entry :
       std::filesystem::directory_iterator(folder_of_thread(thread) / "fdinfo", problem)) {
    std::ifstream lines(entry.path());
    for (std::string line; std::getline(lines, line);) {
      if (line.starts_with("lock:")) return true;
    }
  }
  return static_cast<bool>(problem);
}

}  // namespace

void allow_parking() {
  struct sigaction action {};
  if (sigaction(parking_signal(), nullptr, &action) != 0 || action.sa_handler != SIG_DFL) return;
  action.sa_handler = park;
  action.sa_flags = SA_RESTART;
  sigfillset(&action.sa_mask);
  is_allowed = sigaction(parking_signal(), &action, nullptr) == 0;
}

bool is_parking_allowed() { return is_allowed; }

bool park_worker(Domain& domain, std::uint32_t worker) {
  WorkerState& thread = domain.scheduler.threads()[worker];
  const int id = thread.thread_id.load();
  const Instant give_up = domain.clock.now() + patience;
  for (Duration wait = first_wait_for_locks;; wait += wait / 8) {
    // One that is between tasks sleeps by itself.
    for (bool is_sent = false; !thread.is_parked.load(); domain.clock.sleep(nap)) {
      if (!is_sent && thread.state.load() == WorkerState::asleep) return true;
      if (!is_sent && Peek(domain).running_on(thread))
        is_sent = syscall(SYS_tkill, id, parking_signal()) == 0;
      if (domain.clock.now() > give_up) return false;
    }
    // It may have stopped inside the runtime, with a lock. It then goes on, and is stopped again.
    const std::future<void> trial = std::async(std::launch::async, take_shared_locks, std::ref(domain));
    if (trial.wait_for(wait) == std::future_status::ready) return true;
    thread.is_parked.store(false);
  }
}

bool has_only_workers(const Domain& domain) {
  std::set<int> seen;
  for (const WorkerState& worker : domain.scheduler.worker_threads()) {
    const int id = worker.thread_id.load();
    if (seen.contains(id)) continue;
    if (has_file_lock(id)) return false;
    for (const int beside : threads_beside(folder_of_thread(id))) seen.insert(beside);
  }
  return !TaskWatch::has_helpers(domain);
}

}  // namespace troth::runtime
