// One peer's lanes, and the choice among them. Any thread may call anything here.
//
// One thread at a time can drive a connection, and on a long path a burst delays what follows it on its
// connection. So a peer starts with one, which batches best, and is given more while they are all behind.
#pragma once

#include "rma/tcp/lane.hpp"

namespace troth::rma {

class Lanes {
 public:
  Lanes(Peer peer, std::uint32_t threads) : peer_(peer), threads_(threads) {}
  Lanes(const Lanes&) = delete;
  Lanes& operator=(const Lanes&) = delete;
  ~Lanes();

  // Makes it if need be.
  Lane& at(std::uint32_t index);
  [[nodiscard]] Lane* find(std::uint32_t index) const { return lanes_[index].load(); }

  // For the small chains of one flush.
  Lane& choose_for_small();
  Lane& choose_for_large(std::size_t bytes, std::int64_t priority, Instant now);
  // A lane with no connection, if the others have been behind for long enough. It says so once.
  Lane* take_wanted();

  void note_round_trip(Duration sample);
  // The least that has been seen; 0 until one has.
  [[nodiscard]] Duration round_trip() const { return round_trip_.load(std::memory_order_relaxed); }

 private:
  [[nodiscard]] bool is_long() const { return round_trip() > long_round_trip; }
  [[nodiscard]] std::span<const std::atomic<Lane*>> made() const {
    return std::span(lanes_).first(made_.load());
  }
  Lane& most_behind();
  Lane& choose_on_short_path();
  Lane& choose_on_long_path(std::size_t bytes, std::int64_t priority, Instant now);
  [[nodiscard]] Duration time_for(const Lane& lane, std::size_t bytes) const;
  [[nodiscard]] Duration wait_on(const Lane& lane, Instant now) const;
  void book(Lane& lane, std::size_t bytes, std::int64_t priority, Instant now) const;
  void note_crowding(std::uint32_t amount);

  const Peer peer_;
  const std::uint32_t threads_;
  std::array<std::atomic<Lane*>, max_lanes> lanes_{};
  std::atomic<std::uint32_t> made_{0};  // one past the last that is not null
  std::atomic<Duration> round_trip_{};
  alignas(64) std::atomic<std::uint32_t> crowding_{0};
};

}  // namespace troth::rma
