#include "runtime/node/threads.hpp"

#include <linux/futex.h>
#include <linux/membarrier.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <system_error>

#include "base/require.hpp"
#include "runtime/guest/libraries.hpp"
#include "runtime/inspect/crash.hpp"
#include "runtime/node/courtesy.hpp"
#include "runtime/node/prefaulter.hpp"
#include "runtime/node/spin_brake.hpp"
#include "runtime/node/standby.hpp"
#include "runtime/node/starting.hpp"

namespace troth::runtime {
namespace {

constexpr unsigned default_float_mode = 0x1f80;

thread_local CoreMap::Tenant* own_tenant = nullptr;
thread_local Courtesy courtesy;

void futex(std::atomic<std::uint32_t>& word, int operation, std::uint32_t value) {
  syscall(SYS_futex, &word, operation, value, nullptr, nullptr, 0);
}

}  // namespace

Wakeups::Wakeups()
    : mapping_(sizeof(Shared), true),
      shared_(new(mapping_.bytes().data()) Shared),
      agent_bell_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (agent_bell_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

Wakeups::~Wakeups() { close(agent_bell_); }

void Wakeups::park(std::atomic<std::uint32_t>& state) {
  shared_->parked.fetch_add(1);
  while (state.load() == WorkerState::asleep) futex(state, FUTEX_WAIT, WorkerState::asleep);
  shared_->parked.fetch_sub(1);
}

void Wakeups::wake_worker(std::uint32_t /*thread*/, std::atomic<std::uint32_t>& state) {
  futex(state, FUTEX_WAKE, 1);
}

void Wakeups::wake_agent() {
  if (!shared_->agent_rung.exchange(true)) eventfd_write(agent_bell_, 1);
}

void Wakeups::allow_fences() {
  can_fence_ = syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_GLOBAL_EXPEDITED, 0) == 0;
}

void Wakeups::fence_all_threads() {
  require(syscall(SYS_membarrier, MEMBARRIER_CMD_GLOBAL_EXPEDITED, 0) == 0, "the kernel has refused a fence");
}

void Wakeups::await_agent_bell(Instant deadline, int descriptor) {
  const Instant now = std::chrono::steady_clock::now();
  const Duration wait = std::min<Duration>(deadline - std::min(deadline, now), std::chrono::seconds(10));
  const timespec timeout{wait.count() / 1'000'000'000, wait.count() % 1'000'000'000};
  std::array<pollfd, 2> watched{{{agent_bell_, POLLIN, 0}, {descriptor, POLLIN, 0}}};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  if (watched[0].revents == 0) return;
  eventfd_t rings = 0;
  eventfd_read(agent_bell_, &rings);
  shared_->agent_rung.exchange(false);
}

void Threads::start_workers(std::uint32_t node) {
  const std::uint32_t count = domain_.attempt.topology.shape(domain_.index).workers;
  for (std::uint32_t i = 0; i < count; ++i)
    start_patiently([&] { workers_.emplace_back([this, thread = node * count + i] { work(thread); }); });
}

void Threads::stop() {
  wakeups_.shared().stopping.store(true);
  domain_.scheduler.wake_all();
  wakeups_.wake_agent();
}

void Threads::join_workers() {
  for (std::thread& worker : workers_) worker.join();
}

void Threads::relax(Instant since, Instant /*until*/) {
  own_tenant->settle(since);
  _mm_pause();
}

// It may give a whole time slice to another program. With no network, only a worker is worth that.
void Threads::yield() {
  if (!domain_.alone() || wakeups_.parked() > domain_.scheduler.sleepers()) std::this_thread::yield();
}

bool Threads::may_spin() { return courtesy.may_spin(domain_.clock.now()); }

// An unfinished line, since the keeper ends a node without notice.
void Threads::prepare_to_sleep() { (void)std::fflush(stdout); }

void Threads::work(std::uint32_t thread) {
  _mm_setcsr(default_float_mode);
  const CrashStack crash_stack;
  Worker worker(domain_, thread);
  const Worker::Scope scope(worker);
  const WorkerMark mark(worker);
  limit_openmp_threads();
  WorkerPool::Own own = pool_.enrol(worker, thread);
  CoreMap::Tenant tenant(wakeups_.cores(), thread, numa_.home_of(thread));
  own_tenant = &tenant;
  for (;;) {
    if (!crowded_) tenant.settle(domain_.clock.now());
    if (!pool_.work(own)) break;
    tenant.leave();
    wakeups_.park(worker.thread().state);
  }
  own_tenant = nullptr;
}

void Threads::serve() {
  const rma::Transport* const transport = housekeeper_->messenger().transport();
  Prefaulter prefaulter(domain_, crowded_);
  Standby standby(domain_, *housekeeper_, wakeups_.shared());
  SpinBrake brake;
  for (Duration waited{}; !wakeups_.shared().stopping.load();) {
    prefaulter.tend();
    WorkerPool::Rest rest = pool_.make_progress(standby.begin_turn());
    if (standby.end_turn()) continue;
    const rma::Traffic traffic = housekeeper_->messenger().traffic();
    const Instant turn_ended = domain_.clock.now();
    const Duration pause = brake.pause_after_turn(waited, traffic.bytes_sent + traffic.bytes_received);
    if (pause != Duration{}) rest = {turn_ended + pause, false};
    wakeups_.await_agent_bell(rest.deadline,
                              transport != nullptr && rest.watches_network ? transport->descriptor() : -1);
    waited = domain_.clock.now() - turn_ended;
  }
}

}  // namespace troth::runtime
