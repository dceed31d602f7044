#include "runtime/process/forerunner.hpp"

#include "runtime/core/bytes.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t page_bytes = 4096;
constexpr std::size_t step_bytes = std::size_t{256} << 10;
constexpr std::size_t small_heap_bytes = std::size_t{2} << 20;
constexpr std::size_t shortest_lead_bytes = std::size_t{1} << 20;
constexpr std::size_t longest_lead_bytes = std::size_t{64} << 20;

}  // namespace

Forerunner::Forerunner(const Domain& domain) : domain_(domain) {}

// A heap that has stayed small is left small, apart from room for the next value that arrives.
std::size_t Forerunner::wanted_bytes() const {
  const std::size_t in_use = domain_.heap.peak_bytes();
  if (in_use < small_heap_bytes) return domain_.alone() ? 0 : in_use + shortest_lead_bytes;
  const std::size_t lead = std::min({4 * in_use, longest_lead_bytes, domain_.budget.limit() / 64});
  return std::min(in_use + lead, domain_.budget.tight());
}

void Forerunner::tend() {
  if (running_.load()) return;
  const std::size_t wanted = wanted_bytes();
  const std::size_t touched = touched_.load();
  // Starting at half of the lead keeps a thread's start rare.
  if (touched >= wanted || touched > (domain_.heap.peak_bytes() + wanted) / 2) return;
  running_.store(true);
  thread_ = std::jthread([this] { run(); });
}

void Forerunner::run() {
  auto* const heap = reinterpret_cast<std::byte*>(&domain_.heap);
  for (std::size_t at = touched_.load(); at < wanted_bytes(); at += step_bytes) {
    at = std::max(at, domain_.heap.peak_bytes() / step_bytes * step_bytes);
    // An atomic OR with 0 changes no byte, whoever else uses it. madvise would do the same, but it holds the
    // lock of the address space, and so stops every thread that grows its malloc arena.
    for (std::byte* page = heap + at; page < heap + at + step_bytes; page += page_bytes) {
      asm volatile("lock orb $0, %0" : "+m"(*page));
    }
    touched_.store(at + step_bytes);
  }
  running_.store(false);
}

}  // namespace troth::runtime
