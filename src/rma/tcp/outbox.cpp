#include "rma/tcp/outbox.hpp"

#include <algorithm>

namespace troth::rma {
namespace {

// A payload is not cut finer than this to fit a budget.
constexpr std::size_t min_part_bytes = 4 * inline_bytes;
// Nothing can pass a note, so beyond this only those that nothing would pass are taken.
constexpr std::size_t max_note_bytes = 32 << 10;
// The last place is for a control chain, which may always pass.
constexpr std::size_t max_passed_chains = max_open_chains - 1;

}  // namespace

void Outbox::add(Bytes records) {
  while (!records.empty()) {
    const Post& post = Post::at(records);
    unsettled_receipts_ += post.receipt != 0 ? 1 : 0;
    const bool may_go_first =
        note_bytes_ < max_note_bytes && (!has_chains() || post.priority < best_chain_priority());
    if (post.large_bytes != 0 || (!may_go_first && post.priority != control_priority)) {
      enqueue(records);
      continue;
    }
    log_.copy(post.frame());
    await_ack(post);
    note_bytes_ += post.frame_bytes;
    best_note_priority_ = std::min(best_note_priority_, post.priority);
    records = records.subspan(post.record_bytes);
  }
}

// Takes the first Post. Small ones of its priority that follow a small one share its place, as one long
// frame.
void Outbox::enqueue(Bytes& records) {
  const Post& first = Post::at(records);
  const auto joins = [&](const Post& post) {
    return post.large_bytes == 0 && post.receipt == 0 && post.priority == first.priority;
  };
  Bytes rest = records.subspan(first.record_bytes);
  std::size_t joined_bytes = 0;
  for (; joins(first) && !rest.empty() && joins(Post::at(rest)) && joined_bytes < min_part_bytes;
       rest = rest.subspan(Post::at(rest).record_bytes))
    joined_bytes += Post::at(rest).frame_bytes;

  auto record = std::make_unique_for_overwrite<std::byte[]>(first.record_bytes +
                                                            joined_bytes);  // NOLINT(*-avoid-c-arrays)
  std::ranges::copy(first.record(), record.get());
  Post& post = *reinterpret_cast<Post*>(record.get());
  post.record_bytes += joined_bytes;
  for (records = records.subspan(first.record_bytes); records.size() != rest.size();
       records = records.subspan(Post::at(records).record_bytes)) {
    std::ranges::copy(Post::at(records).frame(), record.get() + post.frame_offset() + post.frame_bytes);
    post.frame_bytes += Post::at(records).frame_bytes;
  }
  chain_bytes_ += post.wire_bytes();
  record_bytes_ += post.record_bytes + sizeof(Queued);
  queue_.push_back({post.priority, queued_ever_++, std::move(record)});
  std::push_heap(queue_.begin(), queue_.end());
}

std::int64_t Outbox::best_chain_priority() const {
  return std::min(queue_.empty() ? INT64_MAX : queue_.front().priority,
                  open_.empty() ? INT64_MAX : open_.back().chain.priority);
}

bool Outbox::next_passes_open() const {
  if (queue_.empty() || open_.empty()) return !queue_.empty();
  const Queued& next = queue_.front();
  const bool has_place = open_.size() < max_passed_chains || next.priority == control_priority;
  return next.priority < open_.back().chain.priority && has_place;
}

void Outbox::fill(const Ack& ack, std::size_t budget) {
  if (std::exchange(note_bytes_, 0) != 0) owed_until_ = log_.end();
  best_note_priority_ = INT64_MAX;
  const std::uint8_t flags = unsettled_receipts_ != 0 ? Frame::awaits_ack : 0;
  log_.append(header_of({.kind = Frame::Kind::ack, .flags = flags, .payload_bytes = sizeof ack}));
  log_.append(std::as_bytes(std::span(&ack, 1)));
  for (const std::uint64_t limit = log_.end() + budget; has_chains() && log_.end() < limit;) {
    if (next_passes_open()) {
      std::pop_heap(queue_.begin(), queue_.end());
      const Post& post = queue_.back().post();
      log_.copy(post.frame());
      chain_bytes_ -= post.frame_bytes;
      open_.push_back({std::move(queue_.back()), post.copied(), 0, post.large_bytes});
      queue_.pop_back();
    } else {
      append_part(open_.back(), limit - log_.end());
    }
    owed_until_ = log_.end();
    if (open_.back().payload_left != 0) continue;
    const Post& post = open_.back().chain.post();
    await_ack(post);
    record_bytes_ -= post.record_bytes + sizeof(Queued);
    open_.pop_back();
  }
}

void Outbox::append_part(Open& open, std::size_t budget) {
  std::size_t left = std::min(open.payload_left, std::max(budget, min_part_bytes));
  log_.append(header_of({.kind = Frame::Kind::more, .payload_bytes = static_cast<std::uint32_t>(left)}));
  open.payload_left -= left;
  chain_bytes_ -= left;
  while (left != 0) {
    while (open.piece.empty()) open.piece = open.chain.post().pieces()[open.next_piece++];
    const std::size_t size = std::min(left, open.piece.size());
    log_.append(open.piece.first(size));
    open.piece = open.piece.subspan(size);
    left -= size;
  }
}

void Outbox::await_ack(const Post& post) {
  if (post.receipt == 0) return;
  if (receipts_.full()) receipts_.set_capacity(2 * receipts_.size() + 1);
  receipts_.push_back({log_.end(), post.receipt});
}

void Outbox::acknowledge(std::uint64_t position, Agent& agent) {
  log_.release(position);
  for (; !receipts_.empty() && receipts_.front().position <= position; receipts_.pop_front()) {
    --unsettled_receipts_;
    agent.raise({.kind = Completion::Kind::sent, .peer = peer_, .tag = receipts_.front().tag});
  }
}

void Outbox::shrink() {
  log_.shrink();
  queue_.shrink_to_fit();
  open_.shrink_to_fit();
  receipts_.set_capacity(receipts_.size());
}

}  // namespace troth::rma
