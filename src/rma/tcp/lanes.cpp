#include "rma/tcp/lanes.hpp"

#include <algorithm>

namespace troth::rma {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

// Crowding rises when no lane is free, and falls when one is. At this much, another lane is opened.
constexpr std::uint32_t crowded = 32;
constexpr std::uint32_t missed_choice = 2;

// The rest is for long paths. Until it is measured, a connection is taken to carry this much in a round trip.
constexpr std::uint64_t first_round_trip_bytes = 96 << 10;
// Up to here, one packet is better than two.
constexpr std::size_t unsplit_bytes = 24 << 10;
// Up to here, a burst is no sooner for being spread, and costs more packets.
constexpr std::size_t unspread_bytes = 256 << 10;
// An estimate that is too low is held against a lane for no more round trips than this.
constexpr int most_booked_trips = 4;
// The lanes of a pair share a path, which more than this many were not seen to fill any better.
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
  const std::uint32_t most = std::min(threads_, is_long() ? most_long_lanes : max_lanes);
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

Duration Lanes::time_for(const Lane& lane, std::size_t bytes) const {
  const std::uint64_t rate = lane.rate.load(relaxed);
  const double nanoseconds_a_byte = rate != 0
                                        ? 1e9 / static_cast<double>(rate)
                                        : static_cast<double>(round_trip().count()) / first_round_trip_bytes;
  return Duration(static_cast<Duration::rep>(static_cast<double>(bytes) * nanoseconds_a_byte));
}

// How long a chain would queue. It is 0 for a lane that is clear.
Duration Lanes::wait_on(const Lane& lane, Instant now) const {
  const std::size_t backlog = lane.backlog.load(relaxed);
  return std::max(std::max(lane.clear_at.load(relaxed), now) - now,
                  backlog > unsplit_bytes ? time_for(lane, backlog) : Duration());
}

void Lanes::book(Lane& lane, std::size_t bytes, std::int64_t priority, Instant now) const {
  const bool is_busy = wait_on(lane, now) > Duration();
  lane.laxest.store(is_busy ? std::max(priority, lane.laxest.load(relaxed)) : priority, relaxed);
  const Instant clear_at = std::max(lane.clear_at.load(relaxed), now) + time_for(lane, bytes);
  lane.clear_at.store(std::min(clear_at, now + most_booked_trips * round_trip()), relaxed);
}

// Nothing can pass a byte that a connection has been given, so a chain avoids lanes with less urgent ones.
// And it fills one lane before the next: the kernel paces each, which leaves the path free for a later chain.
Lane& Lanes::choose_on_long_path(std::size_t bytes, std::int64_t priority, Instant now) {
  Lane& main = at(main_lane);
  Lane* fitting = nullptr;
  Lane* soonest = nullptr;
  bool bulk_is_busy = false;
  bool passes_bulk = false;
  for (const auto& entry : made()) {
    Lane* const lane = entry.load();
    if (lane == nullptr || lane == &main || !lane->connected.load(relaxed)) continue;
    const Duration wait = wait_on(*lane, now);
    const bool passes = wait > Duration() && priority < lane->laxest.load(relaxed);
    bulk_is_busy |= wait > Duration();
    passes_bulk |= passes;
    if (fitting == nullptr && !passes && wait <= round_trip() / 4 && !lane->full.load(relaxed))
      fitting = lane;
    if (soonest == nullptr || wait < wait_on(*soonest, now)) soonest = lane;
  }

  // Small chains take the main lane, so it stays short, and takes no part in a lasting flow.
  const Duration main_wait = wait_on(main, now);
  const Duration main_time = main_wait + time_for(main, bytes);
  const bool main_can =
      main_time <= round_trip() / 2 && !main.full.load(relaxed) && (passes_bulk || !bulk_is_busy);
  Lane* chosen = &main;
  if (main_time > time_for(main, bulk_is_busy ? unsplit_bytes : unspread_bytes) &&
      (!main_can || main_wait > Duration())) {
    if (fitting != nullptr) {
      chosen = fitting;
    } else if (soonest != nullptr && (!main_can || main_wait >= wait_on(*soonest, now))) {
      chosen = soonest;
    }
    note_crowding(fitting != nullptr ? 0 : soonest != nullptr ? crowded / 4 : crowded);
  }
  book(*chosen, bytes, priority, now);
  return *chosen;
}

}  // namespace troth::rma
