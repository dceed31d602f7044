#include "catalog/scrubber.hpp"

#include "catalog/handover.hpp"

namespace troth::catalog {
namespace {

// Holders that find damage together take turns, and each sees that the one before has left.
constexpr Duration turn = 3s;

}  // namespace

void Scrubber::step() {
  if (damage_) replace_damaged_log();
  if (const Instant began = now(); began >= next_mending_) {
    replica_.examine(false);
    replica_.mend();
    next_mending_ = now() + std::clamp(100 * (now() - began), file_period, period);
  }
  const Instant began = now();
  if (began < next_scrub_) return;
  seat_ = replica_.view().seat;
  if (!router_.scrub(began + period))
    leave_if_spared("etcd's database differs from the others', so this member is replaced");
  damage_ = replica_.find_damage_in_log(seat_);
  found_ = now();
  next_scrub_ = now() + std::clamp(100 * (now() - began), period, 20 * period);
}

void Scrubber::replace_damaged_log() {
  const Layout layout = peers_.layout();
  const auto own = std::ranges::find(layout.holders, machine_, &Holder::machine);
  if (now() < found_ + turn * (own - layout.holders.begin() + 1)) return;
  // A write that was under way looks like damage too, but not twice.
  if (replica_.find_damage_in_log(seat_) == std::exchange(damage_, std::nullopt))
    leave_if_spared("etcd's log is damaged, so this member is replaced");
}

void Scrubber::leave_if_spared(const std::string& why) {
  const Layout layout = peers_.layout();
  const bool can_be_spared = layout.holders.size() >= min_etcd_members &&
                             std::ranges::all_of(layout.holders, [&](const Holder& holder) {
                               return holder.promoted && peers_.is_working(holder);
                             });
  if (can_be_spared) replica_.give_up_seat(seat_, why);
}

}  // namespace troth::catalog
