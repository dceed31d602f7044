#include "runtime/node/standby.hpp"

#include "runtime/budget/lock_waiters.hpp"

#include "runtime/node/starting.hpp"

namespace troth::runtime {
namespace {

// Peers wait 3 s for an answer.
constexpr std::chrono::milliseconds long_step{200};
constexpr std::chrono::milliseconds gather_interval{2};

}  // namespace

Standby::Standby(Domain& domain, Housekeeper& housekeeper, const WorkerPool::Shared& shared)
    : clock_(domain.clock),
      shared_(shared),
      first_(domain, housekeeper, domain.scheduler.workers() + 1),
      second_(domain, housekeeper, domain.scheduler.workers() + 2) {
  if (!domain.alone())
    start_patiently([&] { thread_ = std::jthread([this](const std::stop_token& stop) { stand_by(stop); }); });
}

std::optional<Poller>& Standby::begin_turn() {
  const std::lock_guard hold(lock_);
  turn_began_ = clock_.now();
  return in_use_->poller;
}

bool Standby::end_turn() {
  const std::lock_guard hold(lock_);
  turn_began_ = Instant::max();
  if (has_gathered_) std::swap(in_use_, spare_);
  return std::exchange(has_gathered_, false);
}

void Standby::stand_by(const std::stop_token& stop) {
  note_runtime_thread();
  std::unique_lock hold(lock_);
  while (!stop.stop_requested()) {
    const Instant watched_at =
        std::max(turn_began_, shared_.worker_pumped_at.load(std::memory_order_relaxed));
    const bool is_needed = watched_at < clock_.now() - long_step;
    if (is_needed) spare_->poller->gather();
    has_gathered_ = has_gathered_ || is_needed;
    stopped_.wait_for(hold, stop, is_needed ? gather_interval : long_step, [] { return false; });
  }
}

}  // namespace troth::runtime
