#include "runtime/node/parking.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "runtime/inspect/task_watch.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::seconds patience{1};

int parking_signal() { return SIGRTMAX - 3; }

void park(int /*signal*/) {
  Worker* const worker = Worker::current();
  if (worker == nullptr || !worker->domain().uplink.sealed.load()) return;
  worker->thread().is_parked.store(true);
  for (;;) pause();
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
  sigaction(parking_signal(), &action, nullptr);
}

bool park_worker(const Domain& domain, std::uint32_t worker) {
  const WorkerState& thread = domain.scheduler.threads()[worker];
  const int id = thread.thread_id.load();
  const Instant give_up = domain.clock.now() + patience;
  // One that is between tasks sleeps by itself, and may hold the runtime's locks until then.
  for (bool is_sent = false; !thread.is_parked.load(); domain.clock.sleep(std::chrono::microseconds(100))) {
    if (!is_sent && thread.state.load() == WorkerState::asleep) return true;
    if (!is_sent && Peek(domain).running_on(thread)) is_sent = syscall(SYS_tkill, id, parking_signal()) == 0;
    if (domain.clock.now() > give_up) return false;
  }
  return !TaskWatch::has_helpers(domain) && !has_file_lock(id);
}

}  // namespace troth::runtime
