// The messenger's large transfers: offers on the sending side, and pulls on the receiving side.
#include "base/require.hpp"
#include "rma/source.hpp"
#include "runtime/promise/messenger.hpp"

namespace troth::runtime {
namespace {

constexpr std::uint64_t get_bytes = std::uint64_t{256} << 10;
// For all pulls from one peer.
constexpr std::uint32_t gets_in_flight = 4;
constexpr std::uint64_t everything = UINT64_MAX;

}  // namespace

void Messenger::write_offer(std::span<const Slice> slices) {
  const std::uint64_t id = ++last_id_;
  Offer& offer = offers_[id];
  offer.layout.resize(1 + slices.size() * sizeof(rma::Piece) / sizeof(std::uint64_t));
  auto* const layout = new (offer.layout.data()) rma::Source{0, static_cast<std::uint32_t>(slices.size())};
  auto* piece = reinterpret_cast<rma::Piece*>(layout + 1);
  for (const Slice& slice : slices) {
    offer.held.push_back(ThreadContext::retain(*slice.owner));
    new (piece++) rma::Piece{slice.owner, slice.data, slice.size};
  }
  if (free_slots_.empty()) free_slots_.push_back(static_cast<std::uint32_t>(offers_.size() - 1));
  offer.slot = free_slots_.back();
  free_slots_.pop_back();
  require(offer.slot < offer_words_.bytes().size() / sizeof(std::uint64_t), "too many values are on offer");
  reinterpret_cast<const rma::Source**>(offer_words_.bytes().data())[offer.slot] = layout;
  const auto source = std::ranges::find_if(
      pulls_, [&](const auto& entry) { return entry.second.into == slices.front().owner; });
  if (source != pulls_.end()) offer.source = source->first;
  head_.put(id);
  head_.put(source != pulls_.end() ? source->second.landed : everything);
  head_.put(offer.slot);
  head_.put(rma::size_of(*layout));
}

Block& Messenger::pull(Message& message, std::int64_t priority, std::function<void()> done) {
  const std::uint64_t id = ++last_id_;
  Pull& pull = pulls_[id];
  pull.from = message.from;
  pull.priority = priority;
  pull.done = std::move(done);
  pull.offer = message.in.get<std::uint64_t>();
  pull.available = message.in.get<std::uint64_t>();
  pull.slot = message.in.get<std::uint32_t>();
  pull.into = &room_for(message.in.get<std::size_t>());
  request(id, pull);
  return *pull.into;
}

void Messenger::decline(Message& message) {
  message.in.get<std::uint8_t>();
  begin(Topic::bulk_taken).put(message.in.get<std::uint64_t>());
  send_control(message.from);
}

void Messenger::request(std::uint64_t id, Pull& pull) {
  std::uint32_t& in_flight = gets_from_[pull.from];
  while (pull.requested < pull.into->size && in_flight < gets_in_flight) {
    if (pull.requested >= pull.available) {
      if (std::exchange(pull.awaiting_more, true)) return;
      begin(Topic::await_bulk).put(std::array{pull.offer, pull.requested});
      return send_control(pull.from);
    }
    const std::uint64_t size =
        std::min({pull.into->size - pull.requested, get_bytes, pull.available - pull.requested});
    rma::Chain chain;
    chain.fetch(chain.get({.slot = pull.slot}), {++last_id_}, {pull.requested, size},
                {pull.into->data() + pull.requested, size});
    pull.requested += size;
    pull.gets[pull.requested] = false;
    ++in_flight;
    flights_[last_id_] = {.pull = id, .end = pull.requested};
    port_->post(*this, pull.from, chain, {.priority = pull.priority});
    needs_flush_ = true;
  }
}

// Refills the window, most urgent first.
void Messenger::request_from(Peer peer) {
  std::vector<std::pair<std::int64_t, std::uint64_t>> waiting;
  for (const auto& [id, pull] : pulls_) {
    if (pull.from == peer) waiting.emplace_back(pull.priority, id);
  }
  std::ranges::sort(waiting);
  for (const auto& [priority, id] : waiting) request(id, pulls_.at(id));
}

void Messenger::tell_available(Follower follower, std::uint64_t bytes) {
  begin(Topic::more_bulk).put(std::array{follower.offer, bytes});
  send_control(follower.peer);
}

void Messenger::land(std::uint64_t id, std::uint64_t end) {
  Pull& pull = pulls_.at(id);
  pull.gets.at(end) = true;
  --gets_from_[pull.from];
  request_from(pull.from);
  if (!pull.gets.begin()->second) return;
  for (; !pull.gets.empty() && pull.gets.begin()->second; pull.gets.erase(pull.gets.begin())) {
    pull.landed = pull.gets.begin()->first;
  }
  for (const Follower& follower : std::exchange(pull.followers, {})) tell_available(follower, pull.landed);
  if (pull.landed < pull.into->size) return;

  begin(Topic::bulk_taken).put(pull.offer);
  send_control(pull.from);
  const Pull ended = std::move(pulls_.extract(id).mapped());
  ended.done();
  context_.release(*ended.into);
}

void Messenger::on_bulk_message(Message& message) {
  if (message.topic == Topic::oversize) {
    const auto block = std::make_shared<Block*>();
    *block = &pull(message, 0, [this, block, from = message.from] {
      dispatch(from, {(*block)->data(), (*block)->size}, *block);
    });
    return;
  }
  const auto offer = message.in.get<std::uint64_t>();
  if (message.topic == Topic::bulk_taken) {
    for (Block* const block : offers_.at(offer).held) context_.release(*block);
    free_slots_.push_back(offers_.at(offer).slot);
    offers_.erase(offer);
    return;
  }
  const auto bytes = message.in.get<std::uint64_t>();
  if (message.topic == Topic::await_bulk) {
    const auto source = pulls_.find(offers_.at(offer).source);
    if (source == pulls_.end()) return tell_available({message.from, offer}, everything);
    if (source->second.landed > bytes) return tell_available({message.from, offer}, source->second.landed);
    return source->second.followers.push_back({message.from, offer});
  }
  for (auto& [id, pull] : pulls_) {
    if (pull.from != message.from || pull.offer != offer) continue;
    pull.available = bytes;
    pull.awaiting_more = false;
    request(id, pull);
  }
}

}  // namespace troth::runtime
