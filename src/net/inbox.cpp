#include "net/inbox.hpp"

#include <algorithm>

#include "base/require.hpp"
#include "net/region.hpp"

namespace troth::net {
namespace {

using enum Frame::Kind;

std::uint64_t stamp_of(Instant now) { return static_cast<std::uint64_t>(now.time_since_epoch().count()); }

}  // namespace

Inbox::~Inbox() {
  for (const OpenChain& chain : std::span(open_).first(depth_)) {
    if (chain.frame.kind == send && chain.payload_left != 0 && !chain.target.empty()) {
      buffers_.give_back(chain.target.data());
    }
  }
}

std::string_view Inbox::consume(std::span<std::byte> input, Instant now, std::vector<Event>& events) {
  while (!input.empty()) {
    const std::uint64_t before = position_;
    if (frame_left_ != 0) {
      const auto room = landing();
      const std::size_t size = std::min(input.size(), room.empty() ? frame_left_ : room.size());
      if (!room.empty()) std::ranges::copy(input.first(size), room.begin());
      landed(size, events);
    } else {
      const ParsedFrame parsed = parse_frame(input);
      if (parsed.header_bytes == 0) return parsed.error;
      const auto error = begin_frame(parsed.frame, input.subspan(parsed.header_bytes), now, events);
      if (!error.empty()) return error;
      position_ += parsed.header_bytes;
    }
    input = input.subspan(position_ - before);
  }
  return {};
}

std::span<std::byte> Inbox::landing() const {
  if (frame_left_ == 0) return {};
  return top().room.first(std::min(frame_left_, top().room.size()));
}

void Inbox::landed(std::size_t size, std::vector<Event>& events) {
  OpenChain& chain = top();
  position_ += size;
  frame_left_ -= size;
  chain.payload_left -= size;
  owes_ack_ |= chain.frame.total > inline_bytes;
  if (!chain.room.empty()) chain.room = chain.room.subspan(size);
  if (chain.payload_left == 0) {
    finish_operation(chain, events);
  } else if (chain.room.empty() && chain.answered != nullptr) {
    chain.room = chain.answered->results[chain.next_result++];
  }
}

std::string_view Inbox::check_nesting(const Frame& frame) const {
  const std::size_t payload_left = depth_ == 0 ? 0 : top().payload_left;
  if (frame.kind == more) return frame.carried <= payload_left ? "" : "a frame overruns its transfer";
  if ((frame.flags & Frame::first) != 0)
    return depth_ < max_open_chains ? "" : "too many chains are unfinished";
  if (depth_ == 0 || payload_left != 0) return "a frame continues no chain";
  if (!has_payload(frame.kind) && top().results.size() + frame.total > max_result_bytes) {
    return "a chain's results are over the size limit";
  }
  return {};
}

std::string_view Inbox::begin_frame(const Frame& frame, std::span<std::byte> rest, Instant now,
                                    std::vector<Event>& events) {
  if (frame.kind == ack) return take_in_ack(frame, now, events);
  if (const auto error = check_nesting(frame); !error.empty()) return error;
  if (frame.kind == more) {
    frame_left_ = frame.carried;
    return {};
  }
  Chain* answered = frame.kind == answer ? outbox_.begin_answer(frame) : nullptr;
  if (frame.kind == answer && answered == nullptr) return "an answer matches no question";

  OpenChain& chain = (frame.flags & Frame::first) != 0 ? open_chain() : top();
  chain.frame = frame;
  chain.answered = answered;
  begin_operation(chain, rest);
  if (chain.payload_left != 0) {
    frame_left_ = frame.carried;
  } else {
    position_ += frame.carried;
    finish_operation(chain, events);
  }
  return {};
}

Inbox::OpenChain& Inbox::open_chain() {
  if (depth_ == open_.size()) open_.emplace_back();
  OpenChain& chain = open_[depth_++];
  chain.status = Status::ok;
  chain.priority = control_priority;
  chain.results.clear();
  return chain;
}

// Does the operation if it is all here. Otherwise finds room for its payload, and sets payload_left.
void Inbox::begin_operation(OpenChain& chain, std::span<std::byte> rest) {
  const Frame& frame = chain.frame;
  chain.target = chain.room = {};
  if (frame.kind == answer) {
    chain.payload_left = frame.total;
    chain.next_result = 0;
    if (frame.total != 0) chain.room = chain.answered->results[chain.next_result++];
    return;
  }
  owes_ack_ = true;
  chain.payload_left = has_payload(frame.kind) && frame.total > inline_bytes ? frame.total : 0;
  if (chain.status != Status::ok) return;

  if (frame.kind == send && chain.payload_left == 0) {
    chain.target = rest.first(frame.total);
  } else if (frame.kind == send) {
    std::byte* buffer = buffers_.take(frame.total);
    require(buffer != nullptr, "ReceiveBuffers::take gave no memory");
    chain.target = {buffer, frame.total};
  } else if (const auto range = locate(region_, frame.offset, frame.total); !range) {
    chain.status = Status::out_of_range;
  } else {
    chain.target = *range;
    if (chain.payload_left == 0) apply_now(chain, rest.first(frame.carried));
  }
  chain.room = chain.target;
}

void Inbox::apply_now(OpenChain& chain, Bytes payload) {
  const Frame& frame = chain.frame;
  // A get is copied now, since the next operation may free its source and a resumed stream must not differ.
  const std::size_t earlier = chain.results.size();
  if (!has_payload(frame.kind)) chain.results.resize(earlier + frame.total);
  if (frame.kind == get) chain.priority = static_cast<std::int64_t>(frame.operand);
  chain.status = apply(region_, {.verb = verb_of(frame.kind),
                                 .offset = frame.offset,
                                 .gather = {&payload, 1},
                                 .into = std::span(chain.results).subspan(earlier),
                                 .operand = frame.operand,
                                 .expected = frame.expected,
                                 .generation = frame.generation});
  if (chain.status == Status::out_of_range) chain.results.resize(earlier);
}

void Inbox::finish_operation(OpenChain& chain, std::vector<Event>& events) {
  const Frame& frame = chain.frame;
  if (chain.status == Status::ok && (frame.kind == send || frame.kind == put_notice)) {
    events.push_back({.kind = frame.kind == send ? Event::Kind::received : Event::Kind::notice,
                      .owned = frame.kind == send && frame.total > inline_bytes,
                      .peer = peer_,
                      .bytes = chain.target});
  }
  if ((frame.flags & Frame::last) == 0) return;
  --depth_;
  if (frame.kind == answer) {
    if (chain.answered->state.wants_answer) outbox_.finish_answer(*chain.answered, events);
  } else if (frame.ticket != 0 && ((frame.flags & Frame::wants_answer) != 0 || chain.status != Status::ok)) {
    outbox_.answer(frame.ticket, chain.status, chain.priority, chain.results);
  }
}

std::string_view Inbox::take_in_ack(const Frame& frame, Instant now, std::vector<Event>& events) {
  if (frame.offset > outbox_.log().end()) return "an ack is for bytes that were never sent";
  outbox_.acknowledge(frame.offset, events);
  clock_difference_ = frame.operand - stamp_of(now);
  if (frame.expected != 0 && frame.expected < stamp_of(now))
    round_trip_ = Duration(stamp_of(now) - frame.expected);
  return {};
}

Frame Inbox::take_ack(Instant now) {
  owes_ack_ = false;
  acknowledged_ = position_;
  const auto difference = std::exchange(clock_difference_, std::nullopt);
  return {.kind = ack,
          .offset = position_,
          .operand = stamp_of(now),
          .expected = difference ? stamp_of(now) + *difference : 0};
}

}  // namespace troth::net
