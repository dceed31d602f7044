// What a domain's agent knows of the network and of other domains, for its workers to place tasks by.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "runtime/promise/topology.hpp"

namespace troth::runtime {

// What a domain says of itself.
struct Standing {
  static constexpr std::uint32_t whole = 256;

  std::uint32_t task_nanoseconds = 0;  // the mean time of a task, divided among its workers; 0 if unknown
  std::uint8_t busy = 0;               // this and the next are in parts of `whole`
  std::uint8_t declined = 0;           // of its places, which other domains then take
  std::uint16_t short_of_memory = 0;
};

struct PeerLoads {
  [[nodiscard]] std::uint64_t nanoseconds_to_move(std::uint64_t bytes) const {
    return bytes * picoseconds_a_byte.load(std::memory_order_relaxed) / 1000;
  }
  [[nodiscard]] Standing standing(DomainIndex domain) const {
    return standings[domain % standings.size()].load(std::memory_order_relaxed);
  }
  void note(DomainIndex domain, Standing standing) {
    standings[domain % standings.size()].store(standing, std::memory_order_relaxed);
  }
  // A task has come from there.
  void note_sender(DomainIndex domain, Standing standing) {
    if (std::bit_cast<std::uint64_t>(this->standing(domain)) != std::bit_cast<std::uint64_t>(standing))
      note(domain, standing);
    if (standing.declined != 0) any_declines.store(true, std::memory_order_relaxed);
    std::atomic<bool>& sends = senders[domain % senders.size()];
    if (!sends.load(std::memory_order_relaxed)) sends.store(true, std::memory_order_relaxed);
  }
  // The program gives priorities of its own, so from now on the runtime gives none.
  void note_priority() {
    if (!has_priorities.load(std::memory_order_relaxed))
      has_priorities.store(true, std::memory_order_relaxed);
  }

  // The least work that is worth sending to another machine.
  alignas(64) std::atomic<std::uint32_t> grain_nanoseconds{2'000'000};
  std::atomic<std::uint32_t> picoseconds_a_byte{0};
  std::atomic<bool> has_priorities{false};
  std::atomic<bool> any_declines{false};
  // How many more families may be sent. Work earns them, which bounds the cost of wrong estimates.
  alignas(64) std::atomic<std::int32_t> moves{0};
  alignas(64) std::array<std::atomic<Standing>, 4096> standings{};
  std::array<std::atomic<bool>, 4096> senders{};  // since the last report
};

}  // namespace troth::runtime
