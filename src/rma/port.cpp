#include "rma/port.hpp"

#include <algorithm>
#include <memory>

#include "base/require.hpp"
#include "rma/frame.hpp"

namespace troth::rma {

void Port::post(Allocator& allocator, Peer to, const Chain& chain, const Delivery& delivery) {
  std::span<const Bytes> borrowed(chain.payload_.data(), chain.payload_.size());
  std::size_t payload_bytes = 0;
  for (const Bytes piece : borrowed) payload_bytes += piece.size();
  require(payload_bytes <= max_payload_bytes, "a payload is over max_payload_bytes");

  Frame frame{.flags = chain.frame_flags_,
              .code_bytes = chain.size_,
              .payload_bytes = static_cast<std::uint32_t>(payload_bytes),
              .priority = delivery.priority,
              .ticket = chain.ticket_};
  if (delivery.counted) frame.flags |= Frame::counted;
  if (!frame.is_whole()) frame.head_bytes = chain.head_bytes_;
  if (frame.head_bytes != 0 || frame.ticket != 0 || !chain.into_.empty())
    frame.flags |= Frame::has_all_fields;
  const Bytes header = header_of(frame);

  const auto copied =
      frame.is_whole() ? borrowed : borrowed.first(borrowed[0].size() <= inline_bytes ? 1 : 0);
  borrowed = borrowed.subspan(copied.size());
  Post post{.to = to,
            .piece_count = static_cast<std::uint32_t>(borrowed.size()),
            .frame_bytes = static_cast<std::uint32_t>(header.size() + chain.size_),
            .priority = delivery.priority,
            .patience = delivery.patience,
            .receipt = delivery.receipt,
            .into = chain.into_};
  if (frame.is_whole()) {
    post.frame_bytes += frame.payload_bytes;
  } else {
    post.large_bytes = frame.payload_bytes;
    post.copied_bytes = copied.empty() ? 0 : static_cast<std::uint32_t>(copied[0].size());
  }
  const std::size_t size = (post.frame_offset() + post.frame_bytes + post.copied_bytes + 7) / 8 * 8;
  require(size <= UINT32_MAX, "a payload has too many pieces");
  post.record_bytes = static_cast<std::uint32_t>(size);

  // Counted before any thread can send it.
  if (delivery.counted) posted.add(1);
  ring.push(allocator, size, [&](std::byte* record) {
    std::ranges::uninitialized_copy(
        borrowed, std::span(reinterpret_cast<Bytes*>(new (record) Post(post) + 1), borrowed.size()));
    std::byte* out = std::ranges::copy(header, record + post.frame_offset()).out;
    out = std::ranges::copy(chain.code(), out).out;
    for (const Bytes piece : copied) out = std::ranges::copy(piece, out).out;
  });
}

}  // namespace troth::rma
