#include "runtime/budget/credit.hpp"

namespace troth::runtime {

void Credit::on_message(Message& message) {
  const auto bytes = message.in.get<std::uint64_t>();
  if (message.topic == Topic::claim) return void(ungranted_.emplace_back(message.from, bytes));
  uplink_.ungranted[message.from].fetch_sub(bytes);
  budget_.note_granted(bytes);
}

void Credit::tend() {
  const std::uint64_t unclaimed = uplink_.all_unclaimed.load();
  const bool claims_all =
      unclaimed != 0 && (unclaimed >= budget_.shipping_window() / 2 || budget_.held_tasks() != 0);
  if (claims_all || (uplink_.claim_is_due.load() && uplink_.claim_is_due.exchange(false))) {
    const std::size_t least = claims_all ? 1 : budget_.pushing_window() / 2 + 1;
    for (Peer home = 0; home < uplink_.unclaimed.size(); ++home) {
      if (uplink_.unclaimed[home].load() < least) continue;
      const std::uint64_t bytes = uplink_.unclaimed[home].exchange(0);
      uplink_.all_unclaimed.fetch_sub(bytes);
      messenger_.begin(Topic::claim).put(bytes);
      // It goes behind the sets that it stands for.
      messenger_.send(home, {.priority = rma::last_priority});
    }
  }
  std::size_t granted = 0;
  std::erase_if(ungranted_, [&](const auto& claim) {
    const auto [sender, bytes] = claim;
    // The bytes are here already. What the grant lets come is bounded by the window, however many they were.
    const std::size_t more = std::min<std::size_t>(bytes, budget_.shipping_window() / 2);
    if (uplink_.deferred() != 0 || !budget_.is_under_ceiling_with(granted + more)) return false;
    granted += more;
    budget_.note_advance();
    messenger_.begin(Topic::grant).put(bytes);
    messenger_.send_control(sender);
    return true;
  });
  if (uplink_.withholds_credit.load(std::memory_order_relaxed) == ungranted_.empty())
    uplink_.withholds_credit.store(!ungranted_.empty(), std::memory_order_relaxed);
}

}  // namespace troth::runtime
