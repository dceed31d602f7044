#include "runtime/budget/credit.hpp"

namespace troth::runtime {

void Credit::note_sent(Peer home, const Parcel& value) {
  if (value.total_bytes < Budget::notable_bytes) return;
  unclaimed_[home] += value.total_bytes;
  unclaimed_bytes_ += value.total_bytes;
}

void Credit::on_message(Message& message) {
  const auto bytes = message.in.get<std::uint64_t>();
  if (message.topic == Topic::grant) return budget_.note_granted(bytes);
  ungranted_.emplace_back(message.from, bytes);
}

void Credit::tend() {
  if (unclaimed_bytes_ != 0 &&
      (unclaimed_bytes_ >= budget_.shipping_window() / 2 || budget_.held_tasks() != 0)) {
    unclaimed_bytes_ = 0;
    for (const auto& [home, bytes] : std::exchange(unclaimed_, {})) {
      messenger_.begin(Topic::claim).put(bytes);
      // It goes behind the sets that it stands for.
      messenger_.send(home, {.priority = INT64_MAX});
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
