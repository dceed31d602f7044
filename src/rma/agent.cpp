#include "rma/agent.hpp"

#include <algorithm>
#include <cstring>

#include "rma/words.hpp"
#include "troth/detail/prefetch.hpp"

namespace troth::rma {
namespace {

constexpr std::size_t kept_completions = 4096;
// A shorter chain is mostly about one record, which is prefetched with those of its neighbours.
constexpr std::size_t least_long_chain = 12;

void prefetch_words(const Tables& tables, std::span<const Step> steps) {
  for (const Step& step : steps) {
    if (const std::uint64_t* const word = has_word(step.verb) ? locate(tables, step) : nullptr)
      detail::prefetch_to_write(word);
  }
}

}  // namespace

std::span<std::byte> take_room(Allocator& allocator, std::size_t size, std::size_t head) {
  using enum Allocator::Need;
  if (std::byte* const whole = allocator.take_buffer(size, head != 0 ? optional : essential))
    return {whole, size};
  std::byte* const front = head != 0 ? allocator.take_buffer(head, essential) : nullptr;
  return {front, front != nullptr ? head : 0};
}

void Agent::give_ticket(Post& post) {
  const std::uint32_t ticket = exposure_.landings.expect(post.to, post.into);
  std::memcpy(reinterpret_cast<std::byte*>(&post) + post.frame_offset() + offsetof(Frame, ticket), &ticket,
              sizeof ticket);
}

std::span<std::byte> Agent::take_view(std::size_t size) {
  const std::size_t left = view_block_bytes - view_bytes_ % view_block_bytes;
  if (size > left) view_bytes_ += left;
  const std::size_t start = std::exchange(view_bytes_, view_bytes_ + (size + 7) / 8 * 8);
  if (start / view_block_bytes == view_blocks_.size())
    view_blocks_.push_back(std::make_unique_for_overwrite<ViewBlock>());
  return std::span(*view_blocks_[start / view_block_bytes]).subspan(start % view_block_bytes, size);
}

void Agent::prefetch(Bytes code) const {
  const auto word = first_word(code);
  if (!word) return;
  const Table& table = exposure_.endpoint.tables[word->table];
  if (word->slot >= table.slots) return;
  const std::size_t offset = std::min<std::size_t>(word->index * sizeof(std::uint64_t), table.record_bytes);
  detail::prefetch_to_write(table.base + std::size_t{word->slot} * table.record_bytes + offset);
}

std::string_view Agent::begin(Peer from, const ParsedFrame& parsed, Room& room) {
  const Frame& frame = parsed.frame;
  if (const auto error = program_.read(parsed.code); !error.empty()) return error;
  if ((frame.payload_bytes != 0 && !program_.delivers()) || frame.head_bytes > frame.payload_bytes)
    return "a frame's lengths disagree";
  if (frame.payload_bytes != 0 && frame.has(Frame::failure)) return "a failure has a payload";
  room = {.refused = exposure_.sealed.load()};
  if (room.refused) return {};
  if (frame.has(Frame::returns_ticket)) {
    const auto into = exposure_.landings.claim(from, frame.ticket, frame.payload_bytes);
    if (!into) return "an answer matches no question";
    room.bytes = *into;
  } else if (frame.is_whole()) {
    if (frame.payload_bytes != 0) room.bytes = take_view(frame.payload_bytes);
  } else {
    const auto buffer = take_room(allocator_, frame.payload_bytes, frame.head_bytes);
    room = {.bytes = buffer, .owned = !buffer.empty(), .refused = buffer.empty()};
    if (room.refused) raise({.kind = Completion::Kind::failed, .status = Status::no_memory, .peer = from});
  }
  return {};
}

// One function for the whole of a small chain's way, but for its answer.
[[gnu::flatten]] std::string_view Agent::apply_whole(Peer from, const ParsedFrame& parsed) {
  Room room;
  if (const auto error = begin(from, parsed, room); !error.empty() || room.refused) return error;
  std::ranges::copy(parsed.payload, room.bytes.begin());
  run(from, parsed.frame, room);
  return {};
}

void Agent::apply_rest(Peer from, const Frame& frame, Bytes code, const Room& room) {
  if (!room.refused && !exposure_.sealed.load()) {
    program_.read(code);
    run(from, frame, room);
  } else if (room.owned) {
    allocator_.give_back_buffer(room.bytes.data());
  }
}

// Runs `program_`.
void Agent::run(Peer from, const Frame& frame, const Room& room) {
  const std::span<const Step> steps = program_.steps();
  results_ = {};
  fetchable_ = 0;
  bool delivered = false;
  if (steps.size() >= least_long_chain) prefetch_words(exposure_.endpoint.tables, steps);
  for (std::size_t index = 0; index < steps.size();) {
    const Step& step = steps[index];
    Status status = Status::ok;
    std::size_t next = index + 1;
    if (has_word(step.verb)) {
      status = touch(step, index);
    } else if (step.verb == Verb::branch) {
      if (holds(step.condition, results_[step.condition.step])) next = step.target;
    } else if (step.verb == Verb::notify || step.verb == Verb::deliver) {
      delivered |= step.verb == Verb::deliver;
      raise_notice(from, frame, step.notice, step.verb == Verb::deliver ? room : Room{});
    } else {
      status = reply(from, frame, step);
      next = steps.size();
    }
    if (status != Status::ok) {
      refuse(from, frame, step, status);
      break;
    }
    index = next;
  }
  if (room.owned && !delivered) allocator_.give_back_buffer(room.bytes.data());
  if (frame.has(Frame::counted)) ++unfinished_;
}

Status Agent::touch(const Step& step, std::size_t index) {
  const Tables& tables = exposure_.endpoint.tables;
  std::uint64_t* const word = locate(tables, step);
  if (word == nullptr) return Status::not_allowed;
  (step.verb == Verb::get ? port_.gets : step.verb == Verb::put ? port_.puts : port_.atomics).add(1);
  if (step.verb == Verb::enlist) return enlist(*word, step.contents, results_[index]);
  if ((tables[step.word.table].allowed[step.word.index] & allow::fetch) != 0) fetchable_ |= 1U << index;
  const Status status = update(*word, step, results_[index]);
  if (step.verb == Verb::put) results_[index] = 0;
  return status;
}

Status Agent::enlist(std::uint64_t& list, Bytes contents, std::uint64_t& result) {
  const std::atomic_ref word(list);
  result = closed_list;
  std::uint64_t seen = word.load();
  if (seen == closed_list) return Status::ok;
  auto* const node = static_cast<std::byte*>(allocator_.allocate(list_node_bytes));
  if (node == nullptr) return Status::no_memory;
  std::memset(node, 0, list_node_bytes);
  std::ranges::copy(contents, node + sizeof seen);
  while (seen != closed_list) {
    std::memcpy(node, &seen, sizeof seen);
    if (word.compare_exchange_weak(seen, reinterpret_cast<std::uintptr_t>(node))) {
      result = 0;
      return Status::ok;
    }
  }
  allocator_.deallocate(node, list_node_bytes);
  return Status::ok;
}

std::uint64_t Agent::value_of(const Operand& operand) const {
  return operand.is_result ? results_[operand.value] : operand.value;
}

void Agent::raise_notice(Peer from, const Frame& frame, const Notice& notice, const Room& room) {
  port_.puts.add(1);
  Completion& completion = completions_.emplace_back();
  completion.peer = from;
  for (std::size_t index = 0; index < max_notice_words; ++index)
    completion.words[index] = value_of(notice.words[index]);
  if (frame.has(Frame::failure)) {
    completion.kind = Completion::Kind::failed;
    completion.status = static_cast<Status>(notice.tag);
    return;
  }
  completion.tag = notice.tag;
  completion.owned = room.owned;
  completion.head_only =
      frame.has(Frame::head_only) || (room.owned && room.bytes.size() < frame.payload_bytes);
  completion.bytes = room.bytes;
}

Status Agent::reply(Peer to, const Frame& frame, const Step& step) {
  Notice notice{step.notice.tag};
  std::ranges::transform(step.notice.words, notice.words.begin(),
                         [&](const Operand& word) { return value_of(word); });
  Chain answer;
  if (step.verb == Verb::answer || results_[step.source] == 0) {
    answer.notify(notice);
  } else {
    if ((fetchable_ >> step.source & 1) == 0) return Status::not_allowed;
    const Table& table = exposure_.endpoint.tables[program_.steps()[step.source].word.table];
    // NOLINTNEXTLINE(*-no-int-to-ptr): only this domain writes an address in such a word
    const auto& source = *reinterpret_cast<const Source*>(results_[step.source] + table.source_offset);
    Extent extent = step.extent;
    extent.limit = std::min(extent.limit, max_payload_bytes);
    answer.deliver(notice, source, extent);
    port_.gets.add(1);
  }
  post_answer(to, frame, answer);
  return Status::ok;
}

void Agent::refuse(Peer to, const Frame& frame, const Step& step, Status status) {
  const Word word = has_word(step.verb) ? step.word : Word{};
  Chain answer;
  answer.notify({static_cast<std::uint64_t>(status), {word.table, word.index, word.slot}});
  answer.frame_flags_ |= Frame::failure;
  post_answer(to, frame, answer);
}

void Agent::post_answer(Peer to, const Frame& frame, Chain& answer) {
  if (frame.ticket != 0 && !frame.has(Frame::returns_ticket)) {
    answer.ticket_ = frame.ticket;
    answer.frame_flags_ |= Frame::returns_ticket;
  }
  port_.post(allocator_, to, answer, {.priority = frame.priority, .counted = frame.has(Frame::counted)});
}

std::span<const Completion> Agent::completions() {
  if (std::exchange(lost_post_, false))
    raise({.kind = Completion::Kind::failed, .status = Status::no_memory, .peer = exposure_.endpoint.self});
  return completions_;
}

void Agent::finish() {
  if (unfinished_ != 0) port_.finished.add(std::exchange(unfinished_, 0));
  completions_.clear();
  if (completions_.capacity() > kept_completions) completions_.shrink_to_fit();
  view_bytes_ = 0;
  if (view_blocks_.size() > 2) view_blocks_.resize(2);
}

}  // namespace troth::rma
