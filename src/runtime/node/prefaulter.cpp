#include "runtime/node/prefaulter.hpp"

#include <sys/mman.h>

namespace troth::runtime {
namespace {

using memory::huge_page_bytes;
using memory::page_bytes;

constexpr int collapse_advice = 25;  // MADV_COLLAPSE, which Linux has had since 6.1
constexpr std::size_t private_step_bytes = std::size_t{256} << 10;
constexpr std::size_t small_heap_bytes = std::size_t{2} << 20;
constexpr std::size_t shortest_lead_bytes = std::size_t{1} << 20;
constexpr std::size_t longest_lead_bytes = std::size_t{64} << 20;
constexpr std::chrono::milliseconds lull_time{100};

// An atomic OR with 0 changes no byte, whoever else uses it. madvise would do the same, but it holds the lock
// of the address space, and so stops every thread that grows its malloc arena.
void touch(std::byte& byte) { asm volatile("lock orb $0, %0" : "+m"(byte)); }

// The kernel gives up on a page that is busy, so it is asked more than once.
bool make_huge(std::span<std::byte> page) {
  touch(page.front());
  for (int tries = 0; tries < 3; ++tries) {
    if (madvise(page.data(), page.size(), collapse_advice) == 0) return true;
    if (errno != EAGAIN) break;
  }
  return false;
}

}  // namespace

Prefaulter::Prefaulter(const Domain& domain, bool crowded)
    : domain_(domain),
      shared_(domain.attempt.topology.shape(domain.index).nodes > 1),
      waits_for_lull_(crowded && !shared_),
      heap_seen_(used(heap)) {
  for (const Area area : {heap, cells}) prepared_.at(area) = start(area) / huge_page_bytes * huge_page_bytes;
}

std::size_t Prefaulter::start(Area area) const {
  const void* const first =
      area == heap ? static_cast<const void*>(&domain_.heap) : domain_.cells.touched().data();
  return static_cast<const std::byte*>(first) - domain_.region.data();
}

std::size_t Prefaulter::used(Area area) const {
  return start(area) + (area == heap ? domain_.heap.peak_bytes() : domain_.cells.touched().size_bytes());
}

// A heap that has stayed small is left small, apart from room for the next value that arrives.
std::size_t Prefaulter::wanted(Area area) const {
  const std::size_t in_use = used(area) - start(area);
  if (domain_.heap.peak_bytes() < small_heap_bytes) {
    return area == cells || domain_.alone() ? 0 : used(area) + shortest_lead_bytes;
  }
  // With no core to spare, a long lead is taken from the workers and from the network, and may never be used.
  const bool is_busy = !domain_.alone() && domain_.scheduler.sleepers() == 0;
  const std::size_t heap_lead = is_busy ? std::max(in_use / 8, 2 * huge_page_bytes) : 4 * in_use;
  const std::size_t lead =
      std::min({area == heap ? heap_lead : in_use / 4, longest_lead_bytes, domain_.budget.limit() / 64});
  return start(area) + std::min(in_use + lead, domain_.budget.tight());
}

// Starting at half of the lead keeps a thread's start rare.
bool Prefaulter::is_due(Area area) const {
  return prepared_.at(area) < std::min(wanted(area), (used(area) + wanted(area)) / 2);
}

bool Prefaulter::is_lull() {
  const Instant now = domain_.clock.now();
  if (const std::size_t size = used(heap); std::exchange(heap_seen_, size) != size)
    lull_at_ = now + lull_time;
  return now >= lull_at_;
}

void Prefaulter::tend() {
  if (running_.load() || (!is_due(heap) && !is_due(cells))) return;
  if (waits_for_lull_ && !is_lull()) return;
  running_.store(true);
  work_.start([this] {
    for (bool moved = true; moved && !stopping_.load();) {
      moved = advance(cells);
      moved = advance(heap) || moved;
    }
    running_.store(false);
  });
}

// Returns false if the area is far enough ahead.
bool Prefaulter::advance(Area area) {
  std::size_t& at = prepared_.at(area);
  if (at >= wanted(area)) return false;
  // Shared pages are worth making huge even after their users have got to them.
  if (!shared_) at = std::max(at, used(area) / page_bytes * page_bytes);
  const std::span<std::byte> step =
      domain_.region.subspan(at, shared_ ? huge_page_bytes : private_step_bytes);
  at += step.size();
  if (shared_ && make_huge(step)) return true;
  for (std::size_t offset = 0; offset < step.size(); offset += page_bytes) touch(step[offset]);
  return true;
}

}  // namespace troth::runtime
