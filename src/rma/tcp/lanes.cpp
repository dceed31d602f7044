#include "rma/tcp/lanes.hpp"

#include <algorithm>

namespace troth::rma {
namespace {

constexpr auto relaxed = std::memory_order_relaxed;

// Crowding rises when no lane is free, and falls when one is. At this much, another lane is opened.
constexpr std::uint32_t crowded = 32;
constexpr std::uint32_t missed_choice = 2;

// The lanes of a pair share a long path, which more than this many were not seen to fill any better.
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

Lane& Lanes::choose_for_small() { return is_long() ? at(main_lane) : choose(); }

Lane& Lanes::choose_for_large(std::int64_t priority) {
  return priority == last_priority ? most_behind() : choose();
}

Lane& Lanes::most_behind() {
  Lane* worst = &at(main_lane);
  for (const auto& entry : made()) {
    Lane* const lane = entry.load();
    if (lane != nullptr && lane->backlog.load(relaxed) > worst->backlog.load(relaxed)) worst = lane;
  }
  return *worst;
}

// The first lane that could write at once, or else the one with the least to write. Nothing can pass the
// bytes that a long path has been given, so there the main lane takes large chains only while it is the only
// one.
Lane& Lanes::choose() {
  const auto is_connected = [](const Lane* lane) { return lane != nullptr && lane->connected.load(relaxed); };
  const auto others = made().subspan(std::min<std::size_t>(main_lane + 1, made().size()));
  Lane* best = nullptr;
  for (Lane* const lane : is_long() && std::ranges::any_of(others, is_connected) ? others : made()) {
    if (!is_connected(lane)) continue;
    const std::size_t backlog = lane->backlog.load(relaxed);
    if (backlog < batch_bytes && !lane->full.load(relaxed) && (is_long() || !lane->lock.is_held())) {
      note_crowding(0);
      return *lane;
    }
    if (best == nullptr || backlog < best->backlog.load(relaxed)) best = lane;
  }
  if (best == nullptr) return at(main_lane);
  note_crowding(missed_choice);
  return *best;
}

}  // namespace troth::rma
