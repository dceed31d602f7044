#include "runtime/budget/credit.hpp"

namespace troth::runtime {

void Credit::on_message(Message& message) {
  const auto bytes = message.in.get<std::uint64_t>();
  if (message.topic == Topic::grant) return budget_.note_granted(bytes);
  ungranted_.emplace_back(message.from, bytes);
}

void Credit::tend() {
  const std::uint64_t unclaimed = uplink_.all_unclaimed.load();
  if (unclaimed != 0 && (unclaimed >= budget_.shipping_window() / 2 || budget_.held_tasks() != 0)) {
    uplink_.all_unclaimed.fetch_sub(unclaimed);
    for (Peer home = 0; home < uplink_.unclaimed.size(); ++home) {
      if (uplink_.unclaimed[home].load() == 0) continue;
      const std::uint64_t bytes = uplink_.unclaimed[home].exchange(0);
      messenger_.begin(Topic::claim).put(bytes);
      // It goes behind the sets that it stands for.
      messenger_.send(home, {.priority = rma::last_priority});
    }
  }
  std::size_t granted = 0;
  std::erase_if(ungranted_, [&](const auto& claim) {
    const auto [sender, bytes] = claim;
    if (!budget_.fits({Need::Use::produce, granted + bytes})) return false;
    granted += bytes;
    messenger_.begin(Topic::grant).put(bytes);
    messenger_.send_control(sender);
    return true;
  });
}

}  // namespace troth::runtime
