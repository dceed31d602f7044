#include "rma/port.hpp"

#include <algorithm>
#include <memory>

#include "base/require.hpp"
#include "rma/frame.hpp"

namespace troth::rma {

void Port::post(Allocator& allocator, Peer to, const Chain& chain, const Delivery& delivery) {
  const std::span<const Bytes> pieces(chain.payload_.data(), chain.payload_.size());
  std::size_t payload_bytes = 0;
  for (const Bytes piece : pieces) payload_bytes += piece.size();
  require(payload_bytes <= max_payload_bytes, "a payload is over max_payload_bytes");

  Frame frame{.flags = chain.frame_flags_,
              .code_bytes = chain.size_,
              .payload_bytes = static_cast<std::uint32_t>(payload_bytes),
              .priority = delivery.priority,
              .ticket = chain.ticket_};
  if (delivery.counted) frame.flags |= Frame::counted;
  if (chain.head_only_) frame.flags |= Frame::head_only;
  if (chain.may_answer_) frame.flags |= Frame::has_priority;
  if (!frame.is_whole()) frame.head_bytes = chain.head_bytes_;
  if (frame.head_bytes != 0 || frame.ticket != 0 || !chain.into_.empty())
    frame.flags |= Frame::has_all_fields;

  const auto copied = frame.is_whole() ? pieces : pieces.first(pieces[0].size() <= inline_bytes ? 1 : 0);
  const auto borrowed = pieces.subspan(copied.size());
  const std::size_t header_bytes = header_size(frame);
  const std::size_t frame_bytes = header_bytes + chain.size_ + (frame.is_whole() ? payload_bytes : 0);
  const std::size_t copied_bytes = frame.is_whole() || copied.empty() ? 0 : copied[0].size();
  const std::size_t size = Post::padded(sizeof(Post) + borrowed.size_bytes() + frame_bytes + copied_bytes);
  require(size <= UINT32_MAX, "a payload has too many pieces");

  // Counted before any thread can send it.
  if (delivery.counted) posted.add(1);
  // Each field goes straight to its place: a copy of something just written would wait for those stores.
  ring.push(allocator, size, [&](std::byte* record) {
    auto* const post = new (record) Post{.record_bytes = static_cast<std::uint32_t>(size),
                                         .to = to,
                                         .piece_count = static_cast<std::uint32_t>(borrowed.size()),
                                         .frame_bytes = static_cast<std::uint32_t>(frame_bytes),
                                         .copied_bytes = static_cast<std::uint32_t>(copied_bytes),
                                         .large_bytes = frame.is_whole() ? 0 : frame.payload_bytes,
                                         .priority = delivery.priority,
                                         .patience = delivery.patience,
                                         .receipt = delivery.receipt,
                                         .into = chain.into_};
    std::ranges::uninitialized_copy(borrowed, std::span(reinterpret_cast<Bytes*>(post + 1), borrowed.size()));
    StepWriter out(record + sizeof(Post) + borrowed.size_bytes());
    out.fixed(frame.kind).fixed(frame.flags).fixed(frame.code_bytes).fixed(frame.payload_bytes);
    if (header_bytes != least_header_bytes) out.fixed(frame.priority);
    if (header_bytes == sizeof frame) out.fixed(frame.head_bytes).fixed(frame.ticket);
    out.bytes(chain.code());
    for (const Bytes piece : copied) out.bytes(piece);
  });

  if (!frame.is_whole() || ring.is_filling()) {
    urgency_ = control_priority;
  } else if (delivery.patience == Duration{}) {
    urgency_ = std::min(urgency_, delivery.priority);
  }
  if (urgency_ < holder_priority_) release();
}

Instant next_flush(std::span<const Port> ports) {
  Instant next = Instant::max();
  for (const Port& port : ports) {
    if (port.has_posts()) next = std::min(next, port.held_until());
  }
  return next;
}

}  // namespace troth::rma
