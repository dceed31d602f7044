#include "runtime/promise/export.hpp"

#include "rma/source.hpp"

namespace troth::runtime {
namespace {

static_assert(bulk_alignment == rma::piece_alignment);

// A buffer that the peer has been sent before is not pushed again. If the peer has since dropped it, that
// costs a round trip, which a smaller one is not worth.
constexpr std::size_t least_withheld_bytes = std::size_t{64} << 10;

// The window is that of a cell which stands for no promise, and which no checkpoint saves.
std::uint64_t lend_bulk(ThreadContext& context, Parcel& parcel) {
  Domain& domain = context.domain();
  const Cell& holder = context.new_cell(domain.index, 1);
  const Locator locator = domain.windows.own(domain.cells.slot_of(holder));
  domain.windows.occupy(locator, domain.cells.slot_of(holder));
  const Window window = domain.windows[WindowId::at_home(locator)];
  window.point(Field::bulk, &Export::create(context, {}, &parcel));
  window.point(Field::waiting, &holder);
  return std::bit_cast<std::uint64_t>(locator);
}

}  // namespace

Export& Export::create(ThreadContext& context, Bytes head, Parcel* bulk, std::span<Parcel* const> carried) {
  std::uint32_t pieces = 0;
  if (bulk != nullptr) visit_bulk(*bulk, [&](std::size_t /*offset*/, const Slice& /*slice*/) { ++pieces; });
  const std::size_t head_bytes = round_up(head.size(), alignof(rma::Piece));
  const std::size_t bytes = sizeof(Export) + head_bytes + pieces * sizeof(rma::Piece) + carried.size_bytes();
  auto* const made = new (context.allocate(bytes))
      Export{bytes, carried.size(), {static_cast<std::uint32_t>(head.size()), pieces}};
  auto* const rest = reinterpret_cast<std::byte*>(made + 1);
  std::ranges::copy(head, rest);
  std::ranges::copy(carried, made->carried().begin());
  if (pieces == 0) return *made;
  auto* piece = reinterpret_cast<rma::Piece*>(rest + head_bytes);
  visit_bulk(*bulk, [&](std::size_t /*offset*/, const Slice& slice) {
    new (piece++) rma::Piece{ThreadContext::retain(*slice.owner), slice.data, slice.size};
  });
  return *made;
}

std::span<Parcel*> Export::carried() {
  auto* const end = reinterpret_cast<Parcel**>(reinterpret_cast<std::byte*>(this) + allocated_bytes);
  return {end - carried_count, carried_count};
}

void Export::destroy(ThreadContext& context) {
  for (const rma::Piece& piece : rma::pieces_of(source))
    context.release(*const_cast<Block*>(static_cast<const Block*>(piece.owner)));  // NOLINT(*-const-cast)
  context.deallocate(this, allocated_bytes);
}

std::vector<Block*> Export::rebind(Parcel& bulk) {
  std::vector<Block*> owners;
  auto* piece = const_cast<rma::Piece*>(rma::pieces_of(source).data());  // NOLINT(*-const-cast)
  visit_bulk(bulk, [&](std::size_t /*offset*/, const Slice& slice) {
    owners.push_back(const_cast<Block*>(static_cast<const Block*>(piece->owner)));  // NOLINT(*-const-cast)
    *piece++ = {ThreadContext::retain(*slice.owner), slice.data, slice.size};
  });
  return owners;
}

void Export::bind(Parcel& parcel) const {
  const rma::Piece* piece = rma::pieces_of(source).data();
  // NOLINTBEGIN(*-const-cast)
  bind_slices(parcel, [&](std::size_t /*offset*/, Slice& slice) {
    slice.owner = ThreadContext::retain(*const_cast<Block*>(static_cast<const Block*>(piece->owner)));
    slice.data = const_cast<std::byte*>(piece++->data);
  });
  // NOLINTEND(*-const-cast)
}

void send_image(ThreadContext& context, Peer to, Topic topic, Bytes head, Parcel* parcel,
                rma::Delivery delivery) {
  const std::size_t bulk = parcel != nullptr ? bulk_bytes(*parcel) : 0;
  bool pulled = bulk > pushed_bulk_bytes;
  if (bulk >= least_named_bytes) {
    const SharedBuffers shared(context);
    const Domain& domain = context.domain();
    pulled = pulled || domain.uplink.ungranted[to].load() > domain.budget.pushing_window() ||
             shared.bytes_sent_before(*parcel, to) >= std::max(least_withheld_bytes, bulk / 2);
    shared.note_sent(*parcel, to);
  }
  const std::uint64_t lent_at = pulled ? lend_bulk(context, *parcel) : 0;
  rma::Chain chain;
  if (head.size() <= rma::inline_bytes && (bulk == 0 || pulled)) {
    chain.deliver({tag_of(topic), {lent_at}}, std::array{head});
  } else {
    const Export& image = Export::create(context, head, pulled ? nullptr : parcel);
    chain.deliver({tag_of(topic), {lent_at}}, image.source);
    delivery.receipt = reinterpret_cast<std::uintptr_t>(&image);
    context.domain().uplink.loans.fetch_add(1, std::memory_order_relaxed);
  }
  context.outlet().post(to, chain, delivery);
}

void on_receipt(ThreadContext& context, std::uint64_t receipt) {
  reinterpret_cast<Export*>(receipt)->destroy(context);  // NOLINT(performance-no-int-to-ptr)
  context.domain().uplink.loans.fetch_sub(1, std::memory_order_relaxed);
}

void on_taken(ThreadContext& context, const Message& message) {
  Domain& domain = context.domain();
  const auto locator = std::bit_cast<Locator>(message.words[0]);
  const Window window = domain.windows[WindowId::at_home(locator)];
  Cell& holder = *window.pointer<Cell>(Field::waiting);
  window.pointer<Export>(Field::bulk)->destroy(context);
  domain.windows.vacate(context, locator);
  context.release(holder);
}

}  // namespace troth::runtime
