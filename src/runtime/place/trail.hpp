// What a domain's placers remember of a promise, in one word of its cell. It is neither saved nor sent, and
// a race or a stale word can only lead to a worse place.
#pragma once

#include <bit>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

struct Trail {
  static constexpr std::uint32_t positions = 1 << 17;
  static constexpr std::uint32_t segments = 1 << 10;
  static constexpr std::uint32_t makers = 1 << 5;
  static constexpr std::uint32_t most_uses = 63;
  static constexpr std::uint32_t most_readers = 3;

  // A promise that was placed from here has its home where its task runs. One of an earlier attempt has
  // lasted, and its cell has no room for a trail.
  static Trail of(const Domain& domain, const Cell& cell) {
    if (!is_new(domain, cell)) return {.uses = most_uses};
    const auto trail = std::bit_cast<Trail>(racy_load(cell.trail));
    if (trail.seal == seal_of(cell)) return trail;
    if (!cell.away || cell.address.creator != domain.space) return {};
    return {.machine = cell.locator.domain % PeerLoads::most_domains, .is_settled = 1};
  }
  [[nodiscard]] DomainIndex place() const { return machine; }
  void leave_in(const Domain& domain, Cell& cell) {
    seal = seal_of(cell);
    if (is_new(domain, cell)) std::atomic_ref(cell.trail).store(std::bit_cast<std::uint64_t>(*this), relaxed);
  }

  // The next four are about the segment that last spawned its task or a reader.
  std::uint64_t segment : 10 = 0;
  std::uint64_t is_made_there : 1 = 0;
  std::uint64_t position : 17 = 0;  // of its task, if so
  std::uint64_t readers : 2 = 0;
  std::uint64_t is_continued : 1 = 0;  // one of those has taken up its chain

  std::uint64_t machine : 12 = 0;
  std::uint64_t is_settled : 1 = 0;  // its chain has been given that machine
  std::uint64_t uses : 6 = 0;        // the tasks of its chain so far, and the segments that have read it
  std::uint64_t maker : 5 = 0;       // the low bits of its task's kind
  std::uint64_t is_slight : 1 = 0;   // its task
  std::uint64_t seal : 8 = 0;

 private:
  static bool is_new(const Domain& domain, const Cell& cell) {
    return cell.address.creator >> 16 == domain.space >> 16;
  }
  // No pointer has the top bit.
  static std::uint8_t seal_of(const Cell& cell) { return static_cast<std::uint8_t>(cell.generation | 0x80); }
};
static_assert(sizeof(Trail) == sizeof(std::uint64_t));

}  // namespace troth::runtime
