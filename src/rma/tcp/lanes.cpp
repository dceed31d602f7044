#include "rma/tcp/lanes.hpp"

#include <algorithm>

namespace troth::rma {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

// Crowding rises when no lane is free, and falls when one is. At this much, another lane is opened.
constexpr std::uint32_t crowded = 32;
constexpr std::uint32_t missed_choice = 2;

// The rest is for long paths. The cautious pace: any connection is taken to carry this much in a round trip.
constexpr std::int64_t round_trip_bytes = 96 << 10;
// Up to here, one packet is better than two.
constexpr std::int64_t unsplit_bytes = 24 << 10;
// Nothing can pass a byte that a connection has been given, so the main lane, which small chains take, is
// given no more than this.
constexpr std::int64_t main_bytes = 192 << 10;
// For a chain that is more urgent than what the others were last given, and so should not queue behind it.
constexpr std::int64_t urgent_main_bytes = 2 * main_bytes;
// A connection may be much faster than the cautious pace, so no more than this is held against it.
constexpr std::int64_t most_paced_bytes = urgent_main_bytes;
constexpr std::uint32_t most_long_lanes = 4;

}  // namespace

Lanes::~Lanes() {
  for (const auto& lane : lanes_) delete lane.load();
}

Lane& Lanes::at(std::uint32_t index) {
  Lane* lane = find(index);
  if (lane != nullptr) return *lane;
  auto fresh = std::make_unique<Lane>(channel_of(peer_, index));
  if (lanes_[index].compare_exchange_strong(lane, fresh.get())) lane = fresh.release();
  for (std::uint32_t made = made_.load(); made <= index && !made_.compare_exchange_weak(made, index + 1);) {
  }
  return *lane;
}

void Lanes::note_round_trip(Duration sample) {
  if (round_trip() == Duration{} || sample < round_trip()) round_trip_.store(sample, relaxed);
}

// Updates may be lost, which only delays a lane.
void Lanes::note_crowding(std::uint32_t amount) {
  const std::uint32_t before = crowding_.load(relaxed);
  const std::uint32_t after = amount != 0 ? std::min(before + amount, crowded) : std::max(before, 1U) - 1;
  if (after != before && before != crowded) crowding_.store(after, relaxed);
}

Lane* Lanes::take_wanted() {
  if (crowding_.load(relaxed) < crowded) return nullptr;
  crowding_.store(0, relaxed);
  const std::uint32_t most =
      is_long() ? std::clamp(threads_, 2U, most_long_lanes) : std::min(threads_, max_lanes);
  for (std::uint32_t index = 0; index < most; ++index) {
    if (Lane& lane = at(index); !lane.connected.load(relaxed)) return &lane;
  }
  return nullptr;
}

Lane& Lanes::choose_for_small() { return is_long() ? at(main_lane) : choose_on_short_path(); }

Lane& Lanes::choose_for_large(std::size_t bytes, std::int64_t priority, Instant now) {
  if (priority == last_priority) return most_behind();
  return is_long() ? choose_on_long_path(bytes, priority, now) : choose_on_short_path();
}

Lane& Lanes::most_behind() {
  Lane* worst = &at(main_lane);
  for (const auto& entry : made()) {
    Lane* const lane = entry.load();
    if (lane != nullptr && lane->backlog.load(relaxed) > worst->backlog.load(relaxed)) worst = lane;
  }
  return *worst;
}

// The first lane that could write at once, or else the one with the least to write.
Lane& Lanes::choose_on_short_path() {
  Lane* best = nullptr;
  for (const auto& entry : made()) {
    Lane* const lane = entry.load();
    if (lane == nullptr || !lane->connected.load(relaxed)) continue;
    const std::size_t backlog = lane->backlog.load(relaxed);
    if (backlog < batch_bytes && !lane->full.load(relaxed) && !lane->lock.is_held()) {
      note_crowding(0);
      return *lane;
    }
    if (best == nullptr || backlog < best->backlog.load(relaxed)) best = lane;
  }
  if (best == nullptr) return at(main_lane);
  note_crowding(missed_choice);
  return *best;
}

Lane& Lanes::choose_on_long_path(std::size_t bytes, std::int64_t priority, Instant now) {
  const Duration trip = round_trip();
  const auto size = static_cast<std::int64_t>(bytes);
  const auto paced = [&](const Lane& lane) {
    return (std::max(lane.clear_at.load(relaxed), now) - now) * round_trip_bytes / trip;
  };
  const auto load = [&](const Lane& lane) {
    return std::max(paced(lane), static_cast<std::int64_t>(lane.backlog.load(relaxed)));
  };

  Lane& main = at(main_lane);
  Lane* bulk = nullptr;
  for (const auto& entry : made()) {
    Lane* const lane = entry.load();
    if (lane != nullptr && lane != &main && lane->connected.load(relaxed) &&
        (bulk == nullptr || load(*lane) < load(*bulk)))
      bulk = lane;
  }
  const std::int64_t main_load = load(main);
  const bool is_light = main_load + size <= unsplit_bytes;
  const bool is_urgent = priority < last_bulk_priority_.load(relaxed);
  const bool main_can = main_load + size <= (is_urgent ? urgent_main_bytes : main_bytes);
  Lane& chosen = bulk == nullptr || is_light || (main_can && main_load <= load(*bulk)) ? main : *bulk;

  if (bulk == nullptr) {
    if (!is_light && (main_load != 0 || size > main_bytes)) note_crowding(crowded);
  } else {
    note_crowding(load(*bulk) > round_trip_bytes ? missed_choice : 0);
  }
  if (&chosen != &main) last_bulk_priority_.store(priority, relaxed);
  chosen.clear_at.store(now + trip * std::min(paced(chosen) + size, most_paced_bytes) / round_trip_bytes,
                        relaxed);
  return chosen;
}

}  // namespace troth::rma
