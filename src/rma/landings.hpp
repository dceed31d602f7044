// Where the fetches that are under way are to land. A peer is told only a ticket, never an address.
#pragma once

#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/spin_lock.hpp"
#include "rma/memory.hpp"

namespace troth::rma {

// Any thread may call these. Only pulls of large values come here, so one lock will do.
class Landings {
 public:
  // Returns a ticket, which is never 0.
  std::uint32_t expect(Peer peer, std::span<std::byte> into) {
    const std::lock_guard hold(lock_);
    while (++last_ticket_ == 0 || !open_.try_emplace(last_ticket_, Landing{peer, into}).second) {
    }
    return last_ticket_;
  }

  // Gives each landing out once, to its own peer, and only for an answer that fits.
  std::optional<std::span<std::byte>> claim(Peer peer, std::uint32_t ticket, std::size_t size) {
    const std::lock_guard hold(lock_);
    const auto found = open_.find(ticket);
    if (found == open_.end() || found->second.peer != peer || size > found->second.into.size()) return {};
    return open_.extract(found).mapped().into.first(size);
  }

 private:
  struct Landing {
    Peer peer;
    std::span<std::byte> into;
  };

  SpinLock lock_;
  std::uint32_t last_ticket_ = 0;                    // guarded by lock_
  std::unordered_map<std::uint32_t, Landing> open_;  // guarded by lock_
};

}  // namespace troth::rma
