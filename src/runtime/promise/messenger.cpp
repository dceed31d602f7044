#include "runtime/promise/messenger.hpp"

#include "base/require.hpp"

namespace troth::runtime {
namespace {

// Up to here a bulk is pushed. Beyond it, the round trip that a pull adds is small beside the transfer.
constexpr std::size_t pushed_bulk_bytes = std::size_t{1} << 20;
constexpr std::size_t pushed_head_bytes = std::size_t{1} << 20;
constexpr std::array<std::byte, bulk_alignment> padding{};
constexpr std::uint32_t most_offers = 1U << 20;
constexpr std::size_t look_ahead_events = 32;

bool is_counted(Topic topic) { return topic < Topic::hungry; }
bool begins_with_subject(Topic topic) { return topic >= Topic::set && is_counted(topic); }

}  // namespace

Messenger::Messenger(ThreadContext& context, const MakeTransport& make_transport, Listener& listener)
    : context_(context), listener_(listener), offer_words_(most_offers * sizeof(std::uint64_t), false) {
  if (context.domain().alone()) return;
  port_ = std::make_unique_for_overwrite<rma::Port>();
  const rma::Table offers{
      offer_words_.bytes().data(), sizeof(std::uint64_t), most_offers, {rma::allow::get | rma::allow::fetch}};
  transport_ = make_transport({context.domain().index, {offers}, {port_.get(), 1}});
  driver_ = transport_->make_driver(*port_, *this);
}

ByteWriter& Messenger::begin(Topic topic) {
  if (is_counted(topic)) ++sent_;
  head_.clear();
  head_.put(topic);
  // Every message carries the sender's epoch, so nothing is ever seen in an epoch before its own.
  head_.put(context_.domain().cut.epoch.load(std::memory_order_relaxed));
  return head_;
}

void Messenger::send(Peer to, rma::Delivery delivery) {
  gather_.assign(1, {});
  post(to, delivery, {});
}

void Messenger::send(Peer to, rma::Delivery delivery, Parcel& parcel) {
  slices_.clear();
  const std::size_t size =
      visit_bulk(parcel, [&](std::size_t, const Slice& slice) { slices_.push_back(slice); });
  const bool offered = size > pushed_bulk_bytes || (size != 0 && head_.size() > pushed_head_bytes);
  head_.put(static_cast<std::uint8_t>(offered));
  if (offered) write_offer(slices_);
  if (offered || size == 0) return send(to, delivery);

  head_.pad_to(bulk_alignment);
  gather_.assign(1, {});
  Blocks held;
  std::size_t gap = 0;
  for (const Slice& slice : slices_) {
    if (gap != 0) gather_.emplace_back(padding.data(), gap);
    gather_.emplace_back(slice.data, slice.size);
    gap = round_up(slice.size, bulk_alignment) - slice.size;
    if (head_.size() + size > rma::inline_bytes) held.push_back(ThreadContext::retain(*slice.owner));
  }
  post(to, delivery, std::move(held));
}

// Posts `gather_`, whose first piece is to be the head.
void Messenger::post(Peer to, rma::Delivery delivery, Blocks held) {
  if (sealed_) return;
  gather_[0] = head_.bytes();
  if (head_.size() > rma::inline_bytes) {
    Block& copy = *context_.new_block(head_.size());
    std::ranges::copy(head_.bytes(), copy.data());
    gather_[0] = {copy.data(), copy.size};
    if (copy.size > pushed_head_bytes && gather_.size() == 1) {
      begin(Topic::oversize);
      write_offer(std::array{Slice{&copy, copy.data(), copy.size}});
      context_.release(copy);
      return send(to, delivery);
    }
    held.push_back(&copy);
  }
  if (!held.empty()) {
    delivery.receipt = ++last_id_;
    flights_[delivery.receipt].held = std::move(held);
  }
  rma::Chain chain;
  chain.deliver({}, gather_);
  port_->post(*this, to, chain, delivery);
  needs_flush_ = true;
}

void Messenger::flush() {
  if (std::exchange(needs_flush_, false)) driver_->flush();
}

void Messenger::poll() {
  if (!transport_) return;
  const std::span<const rma::Completion> events = driver_->poll();
  for (std::size_t index = 0; index < events.size(); ++index) {
    if (index % look_ahead_events == 0 && index + 2 < events.size()) look_ahead(events.subspan(index));
    const rma::Completion& event = events[index];
    if (event.kind == rma::Completion::Kind::notice && event.tag == 0) {
      Block* const block = event.owned ? reinterpret_cast<Block*>(event.bytes.data()) - 1 : nullptr;
      dispatch(event.peer, event.bytes, block);
      if (block != nullptr) context_.release(*block);
    } else if (event.kind == rma::Completion::Kind::unreachable) {
      listener_.on_unreachable(event.peer);
    } else {
      complete(event);
    }
  }
  driver_->finish();
}

void Messenger::look_ahead(std::span<const rma::Completion> events) {
  constexpr std::size_t subject_offset = sizeof(Topic) + sizeof(Epoch);
  std::array<Address, look_ahead_events> subjects;
  std::size_t count = 0;
  for (const rma::Completion& event : events.first(std::min(events.size(), subjects.size()))) {
    if (event.tag == 0 && event.bytes.size() >= subject_offset + sizeof(Address) &&
        begins_with_subject(Topic(event.bytes[0])))
      subjects.at(count++) = ByteReader(event.bytes.subspan(subject_offset)).get<Address>();
  }
  listener_.expect(std::span(subjects).first(count));
}

void Messenger::dispatch(Peer from, Bytes bytes, Block* block) {
  if (sealed_) return;
  ByteReader in(bytes);
  const auto topic = in.get<Topic>();
  std::atomic<Epoch>& epoch = context_.domain().cut.epoch;
  if (const auto theirs = in.get<Epoch>(); theirs > epoch.load(std::memory_order_relaxed)) {
    epoch.store(theirs, std::memory_order_release);
  }
  if (is_counted(topic)) ++received_;
  Message message{from, topic, in, block};
  topic >= Topic::oversize ? on_bulk_message(message) : listener_.on_message(message);
}

void Messenger::complete(const rma::Completion& event) {
  if (event.status != rma::Status::ok) throw Malformed("a peer refused an address that it had offered");
  const auto found = flights_.find(event.tag);
  require(found != flights_.end(), "an operation completed twice");
  const Flight flight = std::move(found->second);
  flights_.erase(found);
  for (Block* const block : flight.held) context_.release(*block);
  if (flight.pull != 0) land(flight.pull, flight.end);
}

}  // namespace troth::runtime
