#include "runtime/budget/credit.hpp"

namespace troth::runtime {

void Credit::on_message(Message& message) {
  const Claim claim{message.from, message.in.get<std::uint64_t>(), message.in.get<std::uint8_t>() != 0};
  if (message.topic == Topic::claim) return ungranted_.push_back(claim);
  if (!claim.is_for_spawns) uplink_.ungranted[claim.peer].fetch_sub(claim.bytes);
  budget_.note_granted(claim.bytes);
}

void Credit::begin(Topic topic, const Claim& claim) {
  ByteWriter& out = messenger_.begin(topic);
  out.put(claim.bytes);
  out.put(static_cast<std::uint8_t>(claim.is_for_spawns));
}

void Credit::claim(const Claim& claim) {
  begin(Topic::claim, claim);
  // It goes behind what it stands for.
  messenger_.send(claim.peer, {.priority = rma::last_priority});
}

void Credit::tend() {
  if (uplink_.spawns_are_due.load() && uplink_.spawns_are_due.exchange(false)) {
    for (Peer peer = 0; peer < uplink_.unclaimed_spawns.size(); ++peer) {
      if (const std::uint64_t bytes = uplink_.unclaimed_spawns[peer].exchange(0)) claim({peer, bytes, true});
    }
  }
  const std::uint64_t unclaimed = uplink_.all_unclaimed.load();
  const bool claims_all =
      unclaimed != 0 && (unclaimed >= budget_.shipping_window() / 2 || budget_.held_tasks() != 0);
  if (claims_all || (uplink_.claim_is_due.load() && uplink_.claim_is_due.exchange(false))) {
    const std::size_t least = claims_all ? 1 : budget_.pushing_window() / 2 + 1;
    for (Peer home = 0; home < uplink_.unclaimed.size(); ++home) {
      if (uplink_.unclaimed[home].load() < least) continue;
      const std::uint64_t bytes = uplink_.unclaimed[home].exchange(0);
      uplink_.all_unclaimed.fetch_sub(bytes);
      claim({home, bytes, false});
    }
  }
  std::size_t granted = 0;
  std::erase_if(ungranted_, [&](const Claim& claim) {
    // The bytes are here already. What the grant lets come is bounded by the window, however many they were.
    const std::size_t more = std::min<std::size_t>(claim.bytes, budget_.shipping_window() / 2);
    if (claim.is_for_spawns ? budget_.is_flooded() && !budget_.fits({Need::Use::spawn, granted + more})
                            : uplink_.deferred() != 0 || !budget_.is_under_ceiling_with(granted + more))
      return false;
    granted += more;
    budget_.note_advance();
    begin(Topic::grant, claim);
    messenger_.send_control(claim.peer);
    return true;
  });
  if (uplink_.withholds_credit.load(std::memory_order_relaxed) == ungranted_.empty())
    uplink_.withholds_credit.store(!ungranted_.empty(), std::memory_order_relaxed);
}

}  // namespace troth::runtime
