#include "runtime/driver/wire.hpp"

#include <sys/socket.h>
#include <unistd.h>
#include <xxhash.h>

#include <utility>

#include "runtime/domain/names.hpp"

namespace troth::runtime {
namespace {

constexpr std::size_t longest_copied = 16 << 10;
constexpr std::size_t read_ahead_bytes = 64 << 10;
constexpr int socket_bytes = 1 << 20;

}  // namespace

std::uint64_t hash_of_kinds() {
  std::uint64_t hash = 0;
  for (const detail::TaskKind& kind : task_kinds())
    hash = XXH3_64bits_withSeed(kind.name.data(), kind.name.size(), hash + 1);
  return hash;
}

void write_head(ByteWriter& out, Frame frame, Parcel* parcel, const hints* wishes) {
  if (parcel == nullptr) return out.put(frame);
  frame.shape = {parcel->handle_count, parcel->buffer_count, parcel->body_bytes};
  for (const Slice& slice : parcel->buffers()) frame.shape.buffer_bytes += slice.size;
  out.put(frame);
  if (wishes != nullptr) out.append(std::as_bytes(std::span(wishes, 1)));
  for (const auto& [cell, role, is_small] : parcel->handles())
    out.put(NamedHandle{cell != nullptr ? id_of(*cell) : 0, role, {static_cast<std::uint8_t>(is_small)}});
  for (const Slice& slice : parcel->buffers()) out.put(std::uint64_t{slice.size});
}

Wire::Wire(int socket, Allocate allocate, std::function<void(Parcel&)> release)
    : socket_(socket), allocate_(std::move(allocate)), release_(std::move(release)), room_(read_ahead_bytes) {
  setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &socket_bytes, sizeof socket_bytes);
}

Wire::~Wire() {
  shutdown(socket_, SHUT_RDWR);  // a forked child may have it too
  close(socket_);
  if (next_.parcel != nullptr) release_(*next_.parcel);
}

void Wire::lend(Parcel& parcel) {
  visit_bytes(parcel, [this](Bytes bytes) {
    if (bytes.size() <= longest_copied) return put(bytes);
    unsent_bytes_ += bytes.size();
    pieces_.push_back({{}, bytes});
  });
}

void Wire::put(Bytes bytes) {
  unsent_bytes_ += bytes.size();
  if (bytes.empty()) return;
  if (pieces_.empty() || pieces_.back().own.empty() || pieces_.back().own.size() > read_ahead_bytes)
    pieces_.emplace_back();
  pieces_.back().own.insert(pieces_.back().own.end(), bytes.begin(), bytes.end());
}

bool Wire::flush() {
  while (!pieces_.empty() && !is_closed_) {
    const Piece& first = pieces_.front();
    const Bytes rest = (first.own.empty() ? first.lent : Bytes(first.own)).subspan(sent_of_first_);
    const ssize_t sent = send(socket_, rest.data(), rest.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    // What the other end said before it went is still to be read, so only take() finds the line closed.
    if (sent < 0) return false;
    unsent_bytes_ -= sent;
    sent_of_first_ += sent;
    if (sent < std::ssize(rest)) return false;
    pieces_.pop_front();
    sent_of_first_ = 0;
  }
  return pieces_.empty();
}

void Wire::expect(std::span<std::byte> target) {
  if (!target.empty()) targets_.push_back(target);
}

bool Wire::fill() {
  while (!targets_.empty()) {
    std::span<std::byte>& target = targets_.front();
    std::size_t count = std::min(unread_.size(), target.size());
    if (count != 0) {
      std::memcpy(target.data(), unread_.data(), count);
      unread_ = unread_.subspan(count);
    } else {
      const bool is_direct = target.size() >= room_.size();
      const std::span<std::byte> into = is_direct ? target : room_;
      const ssize_t came = recv(socket_, into.data(), into.size(), MSG_DONTWAIT);
      if (came == 0 || (came < 0 && errno != EAGAIN && errno != EINTR)) is_closed_ = true;
      if (came <= 0) return false;
      is_direct ? void(count = came) : void(unread_ = into.first(came));
    }
    target = target.subspan(count);
    if (target.empty()) targets_.pop_front();
  }
  return true;
}

std::optional<Arrival> Wire::take() {
  while (fill()) {
    const Frame& frame = next_.frame;
    if (stage_ == Stage::none) {
      expect(std::as_writable_bytes(std::span(&next_.frame, 1)));
      stage_ = Stage::frame;
    } else if (stage_ == Stage::frame && frame.has_parcel()) {
      next_.handles.resize(frame.shape.handles);
      sizes_.resize(frame.shape.buffers);
      if (frame.type == Frame::Type::call) expect(std::as_writable_bytes(std::span(&next_.wishes, 1)));
      expect(std::as_writable_bytes(std::span(next_.handles)));
      expect(std::as_writable_bytes(std::span(sizes_)));
      stage_ = Stage::tables;
    } else if (stage_ == Stage::tables) {
      next_.parcel = allocate_(frame.shape, sizes_);
      if (next_.parcel == nullptr) break;
      std::ranges::fill(next_.parcel->handles(), Handle{});
      visit_bytes(*next_.parcel, std::bind_front(&Wire::expect, this));
      stage_ = Stage::parcel;
    } else {
      stage_ = Stage::none;
      return std::exchange(next_, {});
    }
  }
  return std::nullopt;
}

}  // namespace troth::runtime
