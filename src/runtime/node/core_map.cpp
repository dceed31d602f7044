#include "runtime/node/core_map.hpp"

namespace troth::runtime {
namespace {

// A worker that is in tasks does not say where it is, and the kernel may have moved it.
constexpr std::chrono::milliseconds sighting_lifetime{2};

}  // namespace

void CoreMap::Tenant::settle(Instant now) {
  const int cpu = sched_getcpu();
  if (cpu < 0 || try_take(cpu, now)) return;
  leave();
  if (AffinityMask allowed; allowed.read() && free_among(allowed).apply()) (void)allowed.apply();
  take(sched_getcpu(), now);
}

void CoreMap::Tenant::leave() {
  if (std::uint32_t own = mark_; cpu_) map_.at(*cpu_).mark.compare_exchange_strong(own, 0);
  cpu_.reset();
}

bool CoreMap::Tenant::try_take(std::uint32_t cpu, Instant now) {
  const Core& core = map_.at(cpu);
  const std::uint32_t mark = core.mark.load();
  const bool may =
      mark == mark_ || (is_at_home(cpu) && (mark == 0 || now - core.seen_at.load() > sighting_lifetime));
  if (may) take(cpu, now);
  return may;
}

AffinityMask CoreMap::Tenant::free_among(const AffinityMask& allowed) const {
  return allowed.only([&](std::uint32_t cpu) { return is_at_home(cpu) && map_.at(cpu).mark.load() == 0; });
}

void CoreMap::Tenant::take(std::uint32_t cpu, Instant now) {
  if (cpu_ != cpu) leave();
  cpu_ = cpu;
  map_.at(cpu).seen_at.store(now, std::memory_order_relaxed);
  map_.at(cpu).mark.store(mark_, std::memory_order_relaxed);
}

}  // namespace troth::runtime
