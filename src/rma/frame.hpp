// The frames that two peers exchange, inside TLS.
//
// Each direction is one stream of frames that outlives any connection. A *position* counts its bytes. A chain
// is one frame: a header, its code, and its payload if that is small. A larger payload follows in `more`
// frames. Those nest: a `more` frame continues the newest chain that is unfinished. That is all that priority
// needs, since a chain is passed only by a more urgent one.
#pragma once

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
      32;  // `ticket` is the receiver's, and otherwise the sender's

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

// The bytes of `frame` that go on the wire.
Bytes header_of(const Frame& frame);

struct ParsedFrame {
  Frame frame;
  Bytes code;
  Bytes payload;         // if it is part of the frame, as an ack's and a whole chain's are
  std::size_t size = 0;  // of all three; 0 if more input is needed, or on an error
  std::string_view error;
};

// Parses the frame at the front of `input`.
ParsedFrame parse_frame(Bytes input);

// The most input that parse_frame may find too short.
inline constexpr std::size_t max_unparsed_bytes = sizeof(Frame) + max_code_bytes + inline_bytes;

}  // namespace troth::rma
