#include "rma/tcp/inbox.hpp"

#include <algorithm>
#include <cstring>

namespace troth::rma {
namespace {

std::uint64_t stamp_of(Instant now) { return static_cast<std::uint64_t>(now.time_since_epoch().count()); }

// Each chain's first word is likely to be a cache miss, so they are asked for together. Returns what follows.
Bytes look_ahead(Bytes input, const Agent& agent) {
  constexpr int frames = 16;
  for (int count = 0; count < frames; ++count) {
    const ParsedFrame parsed = parse_frame(input);
    if (parsed.size == 0 || parsed.frame.kind == Frame::Kind::more) break;
    agent.prefetch(parsed.code);
    input = input.subspan(parsed.size);
  }
  return input;
}

}  // namespace

std::string_view Inbox::consume(Bytes& input, Instant now, Agent& agent) {
  Bytes unseen = input;
  while (!input.empty()) {
    std::size_t size = 0;
    if (frame_left_ != 0) {
      const auto room = landing();
      size = std::min(input.size(), room.empty() ? frame_left_ : room.size());
      if (!room.empty()) std::ranges::copy(input.first(size), room.begin());
      landed(size, agent);
    } else {
      if (input.size() <= unseen.size()) unseen = look_ahead(input, agent);
      const ParsedFrame parsed = parse_frame(input);
      if (parsed.size == 0) return parsed.error;
      if (const auto error = take_frame(parsed, now, agent); !error.empty()) return error;
      size = parsed.size;
      position_ += size;
    }
    input = input.subspan(size);
  }
  return {};
}

std::span<std::byte> Inbox::landing() const {
  if (frame_left_ == 0) return {};
  const OpenChain& chain = open_[depth_ - 1];
  const auto rest = chain.room.bytes.subspan(std::min(chain.arrived, chain.room.bytes.size()));
  return rest.first(std::min(frame_left_, rest.size()));
}

void Inbox::landed(std::size_t size, Agent& agent) {
  OpenChain& chain = open_[depth_ - 1];
  position_ += size;
  frame_left_ -= size;
  chain.arrived += size;
  owes_ack_ = true;
  if (chain.arrived != chain.frame.payload_bytes) return;
  --depth_;
  agent.apply_rest(peer_, chain.frame, chain.code, chain.room);
}

std::string_view Inbox::take_frame(const ParsedFrame& parsed, Instant now, Agent& agent) {
  const Frame& frame = parsed.frame;
  if (frame.kind == Frame::Kind::ack) {
    is_ack_awaited_ = frame.has(Frame::awaits_ack);
    return take_in_ack(parsed.payload, now, agent);
  }
  owes_ack_ = true;
  if (frame.kind == Frame::Kind::more) {
    if (depth_ == 0) return "a frame continues no chain";
    const OpenChain& chain = open_[depth_ - 1];
    if (frame.payload_bytes > chain.frame.payload_bytes - chain.arrived)
      return "a frame overruns its transfer";
    frame_left_ = frame.payload_bytes;
    return {};
  }
  if (frame.is_whole()) return agent.apply_whole(peer_, parsed);
  if (depth_ == max_open_chains) return "too many chains are unfinished";
  if (depth_ == open_.size()) open_.emplace_back();
  OpenChain& chain = open_[depth_];
  if (const auto error = agent.begin(peer_, parsed, chain.room); !error.empty()) return error;
  chain.frame = frame;
  chain.code.assign(parsed.code.begin(), parsed.code.end());
  chain.arrived = 0;
  ++depth_;
  return {};
}

std::string_view Inbox::take_in_ack(Bytes payload, Instant now, Agent& agent) {
  Ack ack;
  std::memcpy(static_cast<void*>(&ack), payload.data(), sizeof ack);
  if (ack.position > outbox_.log().end()) return "an ack is for bytes that were never sent";
  outbox_.acknowledge(ack.position, agent);
  clock_difference_ = ack.time - stamp_of(now);
  if (ack.echo != 0 && ack.echo < stamp_of(now)) round_trip_ = Duration(stamp_of(now) - ack.echo);
  return {};
}

Ack Inbox::take_ack(Instant now) {
  owes_ack_ = false;
  acknowledged_ = position_;
  const auto difference = std::exchange(clock_difference_, std::nullopt);
  return {position_, stamp_of(now), difference ? stamp_of(now) + *difference : 0};
}

}  // namespace troth::rma
