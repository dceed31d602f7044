#include "net/frame.hpp"

#include <bit>
#include <cstring>

#include "net/region.hpp"

namespace troth::net {
namespace {

static_assert(std::endian::native == std::endian::little);
using enum Frame::Kind;

// 0 for an unknown kind.
std::size_t header_size(Frame::Kind kind) {
  switch (kind) {
    case more:
      return offsetof(Frame, total);
    case send:
    case answer:
      return offsetof(Frame, offset);
    case put:
    case put_notice:
      return offsetof(Frame, operand);
    case get:
      return offsetof(Frame, expected);
    case ack:
      return offsetof(Frame, generation);
    case fetch_add:
    case swap:
    case compare_swap:
      return offsetof(Frame, generation) + sizeof(Frame::generation);
  }
  return 0;
}

std::string_view find_fault(const Frame& frame) {
  constexpr unsigned alone = Frame::first | Frame::last;
  if ((frame.flags & ~(alone | Frame::wants_answer)) != 0 || frame.status > Status::stale_generation ||
      frame.unused != 0 || (frame.kind == answer && frame.flags != alone)) {
    return "a frame has unknown flags";
  }
  if (frame.total > (frame.kind == answer ? max_result_bytes : max_transfer_bytes)) {
    return "a frame is over the size limit";
  }
  bool agrees = false;
  if (frame.kind == more) {
    agrees = frame.carried != 0;
  } else if (has_payload(frame.kind)) {
    agrees = frame.total <= inline_bytes ? frame.carried == frame.total : frame.carried <= frame.total;
  } else {
    agrees = frame.carried == 0 && (frame.kind == get || frame.total == 0 || frame.total == word_bytes);
  }
  return agrees ? "" : "a frame's lengths disagree";
}

}  // namespace

Bytes header_of(const Frame& frame) {
  return std::as_bytes(std::span(&frame, 1)).first(header_size(frame.kind));
}

ParsedFrame parse_frame(Bytes input) {
  ParsedFrame parsed;
  if (input.empty()) return parsed;
  const std::size_t size = header_size(static_cast<Frame::Kind>(input[0]));
  if (size == 0) {
    parsed.error = "a frame is of no known kind";
  } else if (input.size() >= size) {
    std::memcpy(static_cast<void*>(&parsed.frame), input.data(), size);
    parsed.error = find_fault(parsed.frame);
    const bool small = has_payload(parsed.frame.kind) && parsed.frame.total <= inline_bytes;
    if (parsed.error.empty() && (!small || input.size() - size >= parsed.frame.total))
      parsed.header_bytes = size;
  }
  return parsed;
}

}  // namespace troth::net
