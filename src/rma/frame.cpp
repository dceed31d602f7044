#include "rma/frame.hpp"

#include <bit>
#include <cstring>

namespace troth::rma {
namespace {

static_assert(std::endian::native == std::endian::little);
constexpr std::size_t least_header_bytes = offsetof(Frame, priority);

std::size_t header_size(const Frame& frame) {
  if (frame.has(Frame::has_all_fields)) return sizeof(Frame);
  return frame.has(Frame::has_priority) ? offsetof(Frame, head_bytes) : least_header_bytes;
}

std::string_view find_fault(const Frame& frame) {
  switch (frame.kind) {
    case Frame::Kind::chain:
      if (frame.flags >= 2 * Frame::returns_ticket) return "a frame has unknown flags";
      return frame.code_bytes <= max_code_bytes ? "" : "a frame is over the size limit";
    case Frame::Kind::more:
    case Frame::Kind::ack:
      if (frame.flags != 0) return "a frame has unknown flags";
      const bool fits =
          frame.kind == Frame::Kind::ack ? frame.payload_bytes == sizeof(Ack) : frame.payload_bytes != 0;
      return fits && frame.code_bytes == 0 ? "" : "a frame's lengths disagree";
  }
  return "a frame is of no known kind";
}

}  // namespace

Bytes header_of(const Frame& frame) { return std::as_bytes(std::span(&frame, 1)).first(header_size(frame)); }

ParsedFrame parse_frame(Bytes input) {
  ParsedFrame parsed;
  Frame& frame = parsed.frame;
  if (input.size() < least_header_bytes) return parsed;
  std::memcpy(static_cast<void*>(&frame), input.data(), least_header_bytes);
  parsed.error = find_fault(frame);
  const std::size_t header = header_size(frame);
  const std::size_t payload = frame.kind != Frame::Kind::more && frame.is_whole() ? frame.payload_bytes : 0;
  if (!parsed.error.empty() || input.size() < header + frame.code_bytes + payload) return parsed;
  if (header != least_header_bytes) std::memcpy(static_cast<void*>(&frame), input.data(), header);
  parsed.code = input.subspan(header, frame.code_bytes);
  parsed.payload = input.subspan(header + frame.code_bytes, payload);
  parsed.size = header + frame.code_bytes + payload;
  return parsed;
}

}  // namespace troth::rma
