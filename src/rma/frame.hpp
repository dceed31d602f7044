// The frames that two peers exchange, inside TLS.
//
// Each direction is one stream of frames that outlives any connection. A *position* counts its bytes. A chain
// is one frame: a header, its code, and its payload if that is small. A larger payload follows in `more`
// frames. Those nest: a `more` frame continues the newest chain that is unfinished. That is all that priority
// needs, since a chain is passed only by a more urgent one.
#pragma once

#include <bit>
#include <cstring>
#include <string_view>

#include "rma/chain.hpp"

namespace troth::rma {

// How many unfinished chains a stream may have.
inline constexpr std::size_t max_open_chains = 64;

// A header as it goes on the wire, little-endian, cut off after the last field that its flags call for.
struct Frame {
  enum class Kind : std::uint8_t { chain = 1, more, ack };

  static constexpr std::uint8_t counted = 1;
  static constexpr std::uint8_t head_only = 2;
  static constexpr std::uint8_t failure = 4;  // its notice is a Status and a Word
  static constexpr std::uint8_t has_priority = 8;
  static constexpr std::uint8_t has_all_fields = 16;
  static constexpr std::uint8_t returns_ticket =
      32;                                        // `ticket` is the receiver's, and otherwise the sender's
  static constexpr std::uint8_t awaits_ack = 1;  // of an ack alone: its sender has receipts to come

  [[nodiscard]] bool has(std::uint8_t flag) const { return (flags & flag) != 0; }
  [[nodiscard]] bool is_whole() const { return payload_bytes <= inline_bytes; }

  Kind kind = Kind::chain;
  std::uint8_t flags = 0;
  std::uint16_t code_bytes = 0;
  std::uint32_t payload_bytes = 0;  // of a chain's whole payload, or of the part that a `more` frame carries
  std::int64_t priority = 0;        // for the answer
  std::uint32_t head_bytes = 0;     // see Extent::head
  std::uint32_t ticket = 0;         // names where a fetch lands; 0 for nowhere
};

// An ack frame's payload.
struct Ack {
  std::uint64_t position = 0;  // everything before it has been applied
  std::uint64_t time = 0;      // the sender's
  std::uint64_t echo = 0;      // the last time heard from the receiver, plus how long ago that was
};

static_assert(std::endian::native == std::endian::little);
inline constexpr std::size_t least_header_bytes = offsetof(Frame, priority);

inline std::size_t header_size(const Frame& frame) {
  if (frame.has(Frame::has_all_fields)) return sizeof(Frame);
  return frame.has(Frame::has_priority) ? offsetof(Frame, head_bytes) : least_header_bytes;
}

inline std::string_view find_fault(const Frame& frame) {
  switch (frame.kind) {
    case Frame::Kind::chain:
      if (frame.flags >= 2 * Frame::returns_ticket) return "a frame has unknown flags";
      return frame.code_bytes <= max_code_bytes ? "" : "a frame is over the size limit";
    case Frame::Kind::more:
    case Frame::Kind::ack:
      if (frame.flags > (frame.kind == Frame::Kind::ack ? Frame::awaits_ack : 0))
        return "a frame has unknown flags";
      const bool fits =
          frame.kind == Frame::Kind::ack ? frame.payload_bytes == sizeof(Ack) : frame.payload_bytes != 0;
      return fits && frame.code_bytes == 0 ? "" : "a frame's lengths disagree";
  }
  return "a frame is of no known kind";
}

// The bytes of `frame` that go on the wire.
inline Bytes header_of(const Frame& frame) {
  return std::as_bytes(std::span(&frame, 1)).first(header_size(frame));
}

struct ParsedFrame {
  Frame frame;
  Bytes code;
  Bytes payload;         // if it is part of the frame, as an ack's and a whole chain's are
  std::size_t size = 0;  // of all three; 0 if more input is needed, or on an error
  std::string_view error;
};

// Parses the frame at the front of `input`.
[[gnu::always_inline]] inline ParsedFrame parse_frame(Bytes input) {
  ParsedFrame parsed;
  Frame& frame = parsed.frame;
  if (input.size() < least_header_bytes) return parsed;
  std::memcpy(static_cast<void*>(&frame), input.data(), least_header_bytes);
  parsed.error = find_fault(frame);
  const std::size_t header = header_size(frame);
  const std::size_t payload = frame.kind != Frame::Kind::more && frame.is_whole() ? frame.payload_bytes : 0;
  if (!parsed.error.empty() || input.size() < header + frame.code_bytes + payload) return parsed;
  if (header == sizeof frame) {
    std::memcpy(static_cast<void*>(&frame), input.data(), sizeof frame);
  } else if (header != least_header_bytes) {
    std::memcpy(&frame.priority, &input[least_header_bytes], sizeof frame.priority);
  }
  parsed.code = input.subspan(header, frame.code_bytes);
  parsed.payload = input.subspan(header + frame.code_bytes, payload);
  parsed.size = header + frame.code_bytes + payload;
  return parsed;
}

// The most input that parse_frame may find too short.
inline constexpr std::size_t max_unparsed_bytes = sizeof(Frame) + max_code_bytes + inline_bytes;

}  // namespace troth::rma
