// What a domain's agent knows of the network and of other domains, for its workers to place tasks by.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "runtime/domain/place_share.hpp"
#include "runtime/domain/topology.hpp"

namespace troth::runtime {

// What a domain says of itself.
struct Standing {
  std::uint16_t short_of_memory = 0;
};

struct PeerLoads {
  static constexpr std::size_t most_domains = 4096;  // that can be told apart

  [[nodiscard]] std::uint64_t nanoseconds_to_move(std::uint64_t bytes) const {
    return bytes * picoseconds_a_byte.load(std::memory_order_relaxed) / 1000;
  }
  [[nodiscard]] Standing standing(DomainIndex domain) const {
    return standings[domain % standings.size()].load(std::memory_order_relaxed);
  }
  [[nodiscard]] PlaceShare share(DomainIndex domain) const {
    return shares[domain % shares.size()].load(std::memory_order_relaxed);
  }
  void note(DomainIndex domain, Standing standing) {
    standings[domain % standings.size()].store(standing, std::memory_order_relaxed);
  }
  // A task has come from there.
  void note_sender(DomainIndex domain, Standing standing) {
    if (this->standing(domain).short_of_memory != standing.short_of_memory) note(domain, standing);
    std::atomic<bool>& sends = senders[domain % senders.size()];
    if (!sends.load(std::memory_order_relaxed)) sends.store(true, std::memory_order_relaxed);
  }
  // The program gives priorities of its own, so from now on the runtime gives none.
  void note_priority() {
    if (!has_priorities.load(std::memory_order_relaxed))
      has_priorities.store(true, std::memory_order_relaxed);
  }
  // Takes one of `moves` or `splits`, if there is one.
  static bool spend(std::atomic<std::int32_t>& left) {
    return left.load(std::memory_order_relaxed) > 0 && left.fetch_sub(1, std::memory_order_relaxed) > 0;
  }

  // The least work that is worth sending to another machine.
  alignas(64) std::atomic<std::uint32_t> grain_nanoseconds{2'000'000};
  std::atomic<std::uint32_t> picoseconds_a_byte{0};
  std::atomic<std::uint32_t> round_trip_nanoseconds{0};
  std::atomic<std::uint32_t> resting{0};  // how many of `shares` say so
  std::atomic<bool> has_priorities{false};
  std::atomic<bool> places_afar{false};  // this domain has sent a task to a place that may be declined
  std::atomic<bool> spreads{false};      // it has sent away one that had no place
  std::atomic<float> busy{0};  // the share of their time that this domain's workers have lately worked
  // How many more families may be sent. Work earns them, which bounds the cost of wrong estimates.
  alignas(64) std::atomic<std::int32_t> moves{0};
  // How many more loops may be divided. A thief renews them, so a cluster that is busy anyway soon stops.
  std::atomic<std::int32_t> splits{0};
  alignas(64) std::array<std::atomic<Standing>, most_domains> standings{};
  std::array<std::atomic<bool>, most_domains> senders{};  // since the last report
  alignas(64) std::array<std::atomic<PlaceShare>, most_domains> shares{};
};

}  // namespace troth::runtime
