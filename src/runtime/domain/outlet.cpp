#include "runtime/domain/outlet.hpp"

#include "runtime/domain/names.hpp"
#include "runtime/domain/thread_context.hpp"

namespace troth::runtime {
namespace {

// A loop of spawns or sets spends one part in this many on sending, after its first few packets.
constexpr int sending_share = 16;
constexpr std::chrono::microseconds least_send{4};
constexpr std::chrono::microseconds first_sends{32};

}  // namespace

std::uint64_t Uplink::total(rma::Count rma::Port::*count) const {
  std::uint64_t sum = 0;
  for (const rma::Port& port : ports) sum += (port.*count).get();
  return sum;
}

void Outlet::post(Peer to, const rma::Chain& chain, const rma::Delivery& delivery) {
  if (port_ != nullptr) return port_->post(*this, to, chain, delivery);
  Domain& domain = context_.domain();
  {
    const std::lock_guard hold(domain.uplink.shared_port_lock);
    domain.uplink.ports.back().post(*this, to, chain, delivery);
  }
  domain.signals.wake_agent();
}

void Outlet::send_from_task() {
  Domain& domain = context_.domain();
  if (port_ == nullptr || !port_->has_posts() || domain.uplink.slow.load(relaxed)) return;
  const Instant began = domain.clock.now();
  // A worker that is looking for tasks sends for all.
  if (sends_paid_at_ > began + sending_share * first_sends || domain.scheduler.anyone_searching()) return;
  driver_ != nullptr ? driver_->flush() : domain.signals.wake_agent();
  const Duration took = std::clamp<Duration>(domain.clock.now() - began, least_send, 2 * first_sends);
  sends_paid_at_ = std::max(sends_paid_at_, began) + sending_share * took;
}

rma::Delivery Outlet::paced(std::int64_t priority) const {
  const Domain& domain = context_.domain();
  const Duration patience = domain.uplink.patience.load(std::memory_order_relaxed);
  const bool hurries = patience == Duration{} ||
                       priority < domain.uplink.top_priority.load(std::memory_order_relaxed) ||
                       domain.scheduler.idle_workers() != 0;
  const Duration spare = domain.uplink.frontier.patience_for(priority, domain.clock);
  return {.priority = priority, .patience = std::max(spare, hurries ? Duration{} : patience)};
}

std::uint64_t Outlet::random() {
  if (random_state_ == 0) [[unlikely]] {
    Domain& domain = context_.domain();
    random_state_ = child_name(child_name(domain.space, 0) + domain.uplink.outlets.fetch_add(1), 0);
  }
  return child_name(child_name(random_state_++, 0), 0);
}

void Outlet::give_back_buffer(std::byte* buffer) { context_.release(block_of(buffer)); }

void* Outlet::allocate(std::size_t size) { return context_.try_allocate(size); }

void Outlet::deallocate(void* memory, std::size_t size) { context_.deallocate(memory, size); }

}  // namespace troth::runtime
