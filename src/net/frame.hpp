// The frames that two peers exchange once both have proved the key.
//
// Each direction is one stream of frames that outlives any connection. A *position* counts its bytes.
// Chains nest: a `first` frame opens a chain on top of any that are unfinished, and other frames continue
// the one on top. That is all that priority needs, since a chain is passed only by a more urgent one.
#pragma once

#include <string_view>

#include "net/transport.hpp"

namespace troth::net {

// How many unfinished chains a stream may have.
inline constexpr std::size_t max_open_chains = 64;

// A header as it goes on the wire, little-endian, cut off after the last field that its kind uses.
struct Frame {
  enum class Kind : std::uint8_t {
    // These are Verb, plus one so that zeros are no frame.
    get = 1,
    put,
    put_notice,
    send,
    fetch_add,
    swap,
    compare_swap,
    answer,  // a chain of its own, with the status and results of the chain `ticket`
    more,    // the next part of a payload
    ack,     // everything before position `offset` has been applied
  };
  static constexpr std::uint8_t first = 1;
  static constexpr std::uint8_t last = 2;
  static constexpr std::uint8_t wants_answer = 4;  // otherwise only a failure is answered

  Kind kind{};
  std::uint8_t flags = 0;
  Status status = Status::ok;
  std::uint8_t unused = 0;
  std::uint32_t carried = 0;  // payload bytes that follow; all of them if `total` is at most inline_bytes
  std::uint32_t total = 0;    // of the payload, or of a get's or an atomic's result
  std::uint32_t ticket = 0;   // what the sender calls this chain; 0 if it does not care how it ends
  std::uint64_t offset = 0;
  std::uint64_t operand = 0;   // get: the answer's priority. ack: the sender's time
  std::uint64_t expected = 0;  // ack: the last time heard from the receiver, plus how long ago that was
  std::uint32_t generation = 0;
};

constexpr Frame::Kind kind_of(Verb verb) { return static_cast<Frame::Kind>(static_cast<int>(verb) + 1); }
// Requires: the kind is a verb's.
constexpr Verb verb_of(Frame::Kind kind) { return static_cast<Verb>(static_cast<int>(kind) - 1); }

// Whether `total` counts bytes that travel with the frame.
constexpr bool has_payload(Frame::Kind kind) {
  using enum Frame::Kind;
  return kind == put || kind == put_notice || kind == send || kind == answer;
}

// The bytes of `frame` that go on the wire.
Bytes header_of(const Frame& frame);

struct ParsedFrame {
  Frame frame;
  std::size_t header_bytes = 0;  // 0 if more input is needed, or on an error
  std::string_view error;
};

// Parses the frame at the front of `input`. A frame with a small payload counts only once that is there too.
ParsedFrame parse_frame(Bytes input);

// The most input that parse_frame may find too short.
inline constexpr std::size_t max_unparsed_bytes = sizeof(Frame) + inline_bytes;

}  // namespace troth::net
