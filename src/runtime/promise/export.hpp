// An image laid out for the agent to read: a copy of its head, and references to the blocks of its bulk.
#pragma once

#include "runtime/promise/image.hpp"

namespace troth::runtime {

// Up to here a bulk travels with its head. Beyond it, the round trip that a pull adds is small beside the
// transfer.
inline constexpr std::size_t pushed_bulk_bytes = std::size_t{1} << 20;

struct Export {
  // `bulk` may be null. `carried` are the other values in the head; see carried.hpp.
  static Export& create(ThreadContext& context, Bytes head, Parcel* bulk,
                        std::span<Parcel* const> carried = {});
  void destroy(ThreadContext& context);
  // Points its pieces at the slices that the same bulk has now. Returns the references that they had.
  std::vector<Block*> rebind(Parcel& bulk);
  // Gives its bulk to a parcel that has been read from its head.
  void bind(Parcel& parcel) const;
  [[nodiscard]] Bytes head() const {
    return {reinterpret_cast<const std::byte*>(this + 1), source.inline_bytes};
  }
  [[nodiscard]] std::span<Parcel*> carried();

  std::size_t allocated_bytes : 56 = 0;
  std::size_t carried_count : 8 = 0;
  rma::Source source;  // last, since its bytes and pieces follow it
};
static_assert(offsetof(Export, source) == export_source_offset);

// Delivers a head that this thread has written, with the bulk of `parcel`, which may be null. Neither need
// outlast the call. A large bulk stays here, in a window of its own, and the notice's first word says where.
void send_image(ThreadContext& context, Peer to, Topic topic, Bytes head, Parcel* parcel,
                rma::Delivery delivery);
// The ends of the two kinds of loan that it makes.
void on_receipt(ThreadContext& context, std::uint64_t receipt);
void on_taken(ThreadContext& context, const Message& message);

}  // namespace troth::runtime
