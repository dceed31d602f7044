// Hands the stream that one channel brings to an agent. It knows nothing of sockets.
//
// Every byte before position() has had its effect and no later byte has, even after a malformed frame.
// So a new connection that starts there applies each chain exactly once.
#pragma once

#include <algorithm>
#include <optional>

#include "rma/tcp/outbox.hpp"

namespace troth::rma {

class Inbox {
 public:
  Inbox(Peer peer, Outbox& outbox) : peer_(peer), outbox_(outbox) {}

  // Takes the whole frames from the front of `input`, which starts at position(), and any part of a large
  // payload. It stops at a malformed frame, and says what is wrong with it.
  std::string_view consume(Bytes& input, Instant now, Agent& agent);
  // Where the next bytes of the stream belong, if that is known, so that the caller can read them in place.
  [[nodiscard]] std::span<std::byte> landing() const;
  // Says that the next `size` bytes of the stream are at the front of landing().
  void landed(std::size_t size, Agent& agent);

  // An ack for all that has been applied.
  Ack take_ack(Instant now);
  // The latest round trip that the peer's acks have timed, once.
  std::optional<Duration> take_round_trip() { return std::exchange(round_trip_, std::nullopt); }

  [[nodiscard]] std::uint64_t position() const { return position_; }
  [[nodiscard]] bool is_amid_chain() const { return depth_ != 0; }
  // Taken from the allocator for chains that are unfinished.
  [[nodiscard]] std::size_t held_buffers() const {
    return std::ranges::count_if(std::span(open_).first(depth_),
                                 [](const OpenChain& chain) { return chain.room.owned; });
  }
  // Bytes since the last ack, or 0 if the peer waits for none.
  [[nodiscard]] std::uint64_t unacknowledged() const { return owes_ack_ ? position_ - acknowledged_ : 0; }
  // Whether the peer wants more of an ack than a sign of life.
  [[nodiscard]] bool is_ack_awaited() const { return is_ack_awaited_; }

 private:
  struct OpenChain {
    Frame frame;
    std::vector<std::byte> code;
    Room room;
    std::size_t arrived = 0;  // of its payload
  };

  std::string_view take_frame(const ParsedFrame& parsed, Instant now, Agent& agent);
  std::string_view take_in_ack(Bytes payload, Instant now, Agent& agent);

  Peer peer_;
  Outbox& outbox_;
  std::vector<OpenChain> open_;  // the first depth_ are in use, and the rest keep their memory
  std::size_t depth_ = 0;
  std::size_t frame_left_ = 0;  // payload bytes before the next header
  std::uint64_t position_ = 0;
  std::uint64_t acknowledged_ = 0;
  bool owes_ack_ = false;
  bool is_ack_awaited_ = false;
  std::optional<std::uint64_t> clock_difference_;  // the peer's last time, less ours when it came
  std::optional<Duration> round_trip_;
};

}  // namespace troth::rma
