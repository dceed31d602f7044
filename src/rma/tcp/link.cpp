#include "rma/tcp/link.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <cstring>

namespace troth::rma {

void Link::attach(Connection& connection) {
  connection_ = &connection;
  write_position_ = outbox.log().released();
  starts_clean_ = furthest_written_ == write_position_;
}

void Link::detach() {
  connection_ = nullptr;
  fault_.reset();
  blocked = told_peer_ = heard_position_ = false;
  unsent_ = {};
  unparsed_ = {};
}

void Link::shrink() {
  outbox.shrink();
  unsent_.shrink_to_fit();
  unparsed_.shrink_to_fit();
  if (connection() != nullptr) connection_->tls->reader().shrink();
}

bool Link::is_behind() const {
  return connection() != nullptr &&
         (!told_peer_ || !unsent_.empty() || write_position_ < outbox.log().end() - outbox.note_bytes());
}

std::size_t Link::backlog() const {
  const std::size_t in_log =
      connection_ != nullptr ? outbox.log().end() - write_position_ : outbox.note_bytes();
  return outbox.chain_bytes() + in_log + unsent_.size();
}

void Link::read(std::size_t budget, Scratch& scratch, Agent& agent, const Clock& clock) {
  for (std::size_t total = 0; total < budget; total += scratch.received.size()) {
    const ssize_t size = recv(connection_->socket.get(), scratch.received.data(), scratch.received.size(), 0);
    if (size <= 0) {
      if (size == 0 || !would_block()) fail({});
      return;
    }
    const Bytes input = Bytes(scratch.received).first(static_cast<std::size_t>(size));
    // A time from before the call could precede the bytes' arrival, and make a round trip seem too short.
    if (const auto error = open(input, scratch, agent, clock.now()); !error.empty()) return fail(error);
    if (input.size() < scratch.received.size()) return;
  }
}

// No byte has any effect before its record has passed the check. Nobody reads a landing until it is whole,
// and what a damaged record left there is sent again.
std::string_view Link::open(Bytes input, Scratch& scratch, Agent& agent, Instant now) {
  for (;;) {
    const auto landing = heard_position_ ? inbox.landing() : std::span<std::byte>();
    const auto size =
        connection_->tls->reader().open(input, landing, std::span(scratch.plain).subspan(unparsed_.size()));
    if (!size) return damaged_record;
    if (*size == 0) return {};
    const std::size_t landed = std::min(*size, landing.size());
    if (landed != 0) inbox.landed(landed, agent);
    if (landed == *size) continue;
    std::ranges::copy(unparsed_, scratch.plain.begin());
    Bytes plain = Bytes(scratch.plain).first(unparsed_.size() + *size - landed);
    std::string_view error = heard_position_ ? "" : resume(plain, agent);
    if (error.empty() && heard_position_) error = inbox.consume(plain, now, agent);
    if (!error.empty()) return error;
    unparsed_.assign(plain.begin(), plain.end());
  }
}

std::string_view Link::resume(Bytes& plain, Agent& agent) {
  std::uint64_t position = 0;
  if (plain.size() < sizeof position) return {};
  std::memcpy(&position, plain.data(), sizeof position);
  plain = plain.subspan(sizeof position);
  if (position < outbox.log().released() || position > furthest_written_) return "it belongs to another run";
  heard_position_ = true;
  outbox.acknowledge(position, agent);
  write_position_ = std::max(write_position_, position);
  return {};
}

std::size_t Link::write(Scratch& scratch, Instant now) {
  if (!unsent_.empty()) {
    const std::size_t sent = send(unsent_, false);
    unsent_.erase(unsent_.begin(), unsent_.begin() + static_cast<std::ptrdiff_t>(sent));
    return sent;
  }
  const std::uint64_t position = inbox.position();
  const Bytes first = std::exchange(told_peer_, true) ? Bytes() : std::as_bytes(std::span(&position, 1));
  const SendLog& log = outbox.log();
  write_position_ = std::max(write_position_, log.released());
  std::uint64_t end = write_position_;
  if (may_stream()) {
    outbox.fill(inbox.take_ack(now), batch_bytes - std::min(batch_bytes, log.end() - write_position_));
    end = std::min(log.end(), write_position_ + batch_bytes + record_bytes);
  }
  const Bytes sealed = seal(first, end, scratch);
  furthest_written_ = std::max(furthest_written_, write_position_);
  const std::size_t sent = send(sealed, may_stream() && (outbox.has_queued() || end < log.end()));
  unsent_.assign(sealed.begin() + static_cast<std::ptrdiff_t>(sent), sealed.end());
  return sent;
}

// Seals `first`, and the log up to `end`.
Bytes Link::seal(Bytes first, std::uint64_t end, Scratch& scratch) {
  RecordWriter& writer = connection_->tls->writer();
  writer.expect(first.size() + end - write_position_, scratch.sealed.data());
  writer.add(first);
  while (write_position_ < end) {
    Bytes run = outbox.log().run_at(write_position_);
    run = run.first(std::min(run.size(), end - write_position_));
    writer.add(run);
    write_position_ += run.size();
  }
  return {scratch.sealed.data(), writer.end()};
}

std::size_t Link::send(Bytes bytes, bool more) {
  // MSG_MORE saves the short packet that would end each batch.
  const ssize_t result =
      ::send(connection_->socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | (more ? MSG_MORE : 0));
  const std::size_t sent = result > 0 ? static_cast<std::size_t>(result) : 0;
  // After an error too, epoll reports the connection, and what the peer sent is read before it is closed.
  blocked = sent < bytes.size();
  return sent;
}

}  // namespace troth::rma
