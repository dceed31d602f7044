// Applies the stream that one peer sends. It knows nothing of sockets.
//
// Every byte before position() has had its effect and no later byte has, even after a malformed frame.
// So a new connection that starts there applies each operation exactly once.
#pragma once

#include <optional>

#include "net/outbox.hpp"

namespace troth::net {

class Inbox {
 public:
  Inbox(Peer peer, std::span<std::byte> region, ReceiveBuffers& buffers, Outbox& outbox)
      : peer_(peer), region_(region), buffers_(buffers), outbox_(outbox) {}
  Inbox(const Inbox&) = delete;
  Inbox& operator=(const Inbox&) = delete;
  ~Inbox();

  // Applies the whole frames at the front of `input`, which starts at position(), and any part of a large
  // payload. Events may point into `input`. It stops at a malformed frame, and says what is wrong with it.
  std::string_view consume(std::span<std::byte> input, Instant now, std::vector<Event>& events);
  // Where the next bytes of the stream belong, if that is known, so that the caller can read them in place.
  [[nodiscard]] std::span<std::byte> landing() const;
  // Says that the next `size` bytes of the stream are at the front of landing().
  void landed(std::size_t size, std::vector<Event>& events);

  // An ack for all that has been applied.
  Frame take_ack(Instant now);
  // The latest round trip that the peer's acks have timed, once.
  std::optional<Duration> take_round_trip() { return std::exchange(round_trip_, std::nullopt); }

  [[nodiscard]] std::uint64_t position() const { return position_; }
  // Bytes since the last ack, or 0 if the peer waits for none.
  [[nodiscard]] std::uint64_t unacknowledged() const { return owes_ack_ ? position_ - acknowledged_ : 0; }

 private:
  struct OpenChain {
    Frame frame;  // of its current operation
    Status status = Status::ok;
    std::int64_t priority = control_priority;
    std::size_t payload_left = 0;
    std::span<std::byte> target;  // of the whole payload; empty if that is dropped, or is an answer
    std::span<std::byte> room;    // where the next bytes go
    Chain* answered = nullptr;
    std::size_t next_result = 0;
    std::vector<std::byte> results;
  };

  std::string_view begin_frame(const Frame& frame, std::span<std::byte> rest, Instant now,
                               std::vector<Event>& events);
  std::string_view take_in_ack(const Frame& frame, Instant now, std::vector<Event>& events);
  [[nodiscard]] std::string_view check_nesting(const Frame& frame) const;
  OpenChain& open_chain();
  void begin_operation(OpenChain& chain, std::span<std::byte> rest);
  void apply_now(OpenChain& chain, Bytes payload);
  void finish_operation(OpenChain& chain, std::vector<Event>& events);
  [[nodiscard]] OpenChain& top() { return open_[depth_ - 1]; }
  [[nodiscard]] const OpenChain& top() const { return open_[depth_ - 1]; }

  Peer peer_;
  std::span<std::byte> region_;
  ReceiveBuffers& buffers_;
  Outbox& outbox_;
  std::vector<OpenChain> open_;  // the first depth_ are in use, and the rest keep their memory
  std::size_t depth_ = 0;
  std::size_t frame_left_ = 0;  // payload bytes before the next header
  std::uint64_t position_ = 0;
  std::uint64_t acknowledged_ = 0;
  bool owes_ack_ = false;
  std::optional<std::uint64_t> clock_difference_;  // the peer's last time, less ours when it came
  std::optional<Duration> round_trip_;
};

}  // namespace troth::net
