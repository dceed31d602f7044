#include "runtime/budget/credit.hpp"

namespace troth::runtime {
namespace {

// So many more unfinished tasks are no sign that a loop's are piling up.
constexpr std::int64_t passing_tasks = 1024;

}  // namespace

void Credit::on_message(Message& message) {
  const auto claim = message.in.get<Claim>();
  if (message.topic == Topic::claim) return void(ungranted_.emplace_back(message.from, claim));
  if (claim.is_for_spawns == 0) uplink_.ungranted[message.from].fetch_sub(claim.bytes);
  budget_.note_granted(claim.bytes);
}

void Credit::claim(Peer home, std::atomic<std::uint64_t>& unclaimed, bool is_for_spawns) {
  const std::uint64_t bytes = unclaimed.exchange(0);
  uplink_.all_unclaimed.fetch_sub(bytes);
  messenger_.begin(Topic::claim).put(Claim{bytes, is_for_spawns ? 1U : 0U});
  // It goes behind what it stands for.
  messenger_.send(home, {.priority = rma::last_priority});
}

bool Credit::takes_spawns(std::size_t bytes) {
  if (budget_.fits({Need::Use::spawn, bytes})) {
    fewest_unfinished_ = INT64_MAX;
    return true;
  }
  const std::int64_t unfinished = domain_.total(&WorkerState::unfinished);
  fewest_unfinished_ = std::min(fewest_unfinished_, unfinished);
  return unfinished - fewest_unfinished_ <= passing_tasks;
}

void Credit::tend() {
  const std::uint64_t unclaimed = uplink_.all_unclaimed.load();
  const bool claims_all =
      unclaimed != 0 && (unclaimed >= budget_.shipping_window() / 2 || budget_.held_tasks() != 0);
  if (claims_all || (uplink_.claim_is_due.load() && uplink_.claim_is_due.exchange(false))) {
    const std::size_t least = claims_all ? 1 : budget_.pushing_window() / 2 + 1;
    for (Peer home = 0; home < uplink_.unclaimed.size(); ++home) {
      if (uplink_.unclaimed[home].load() >= least) claim(home, uplink_.unclaimed[home], false);
      if (uplink_.unclaimed_spawns[home].load() >= least) claim(home, uplink_.unclaimed_spawns[home], true);
    }
  }
  std::size_t granted = 0;
  std::erase_if(ungranted_, [&](const auto& waiting) {
    const auto [sender, asked] = waiting;
    // The bytes are here already. What the grant lets come is bounded by the window, however many they were.
    const std::size_t more = std::min<std::size_t>(asked.bytes, budget_.shipping_window() / 2);
    const bool has_room = asked.is_for_spawns != 0
                              ? takes_spawns(granted + more)
                              : uplink_.deferred() == 0 && budget_.is_under_ceiling_with(granted + more);
    if (!has_room) return false;
    granted += more;
    budget_.note_advance();
    messenger_.begin(Topic::grant).put(asked);
    messenger_.send_control(sender);
    return true;
  });
  if (uplink_.withholds_credit.load(std::memory_order_relaxed) == ungranted_.empty())
    uplink_.withholds_credit.store(!ungranted_.empty(), std::memory_order_relaxed);
}

}  // namespace troth::runtime
