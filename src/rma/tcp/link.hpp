// One channel's two streams, and how they move over whatever connection it has at present.
//
// On a new connection each end first says its inbox's position, the dialler first, and the other resumes from
// exactly there. So no byte that has been applied is ever read again, and its owner may have freed it.
#pragma once

#include "rma/tcp/connection.hpp"
#include "rma/tcp/inbox.hpp"

namespace troth::rma {

// One write carries about this much, and its order is then fixed.
inline constexpr std::size_t batch_bytes = 128 << 10;

// One thread's room for bytes on their way through TLS.
struct Scratch {
  Scratch() {}  // NOLINT(*-equals-default, *-member-init): leaves the arrays untouched

  std::array<std::byte, 68 << 10> received;
  std::array<std::byte, record_bytes + max_unparsed_bytes> plain;
  std::array<std::byte, sealed_bytes(batch_bytes + record_bytes + sizeof(std::uint64_t))> sealed;
};

// One thread at a time.
class Link {
 public:
  explicit Link(Peer peer) : outbox(peer), inbox(peer, outbox) {}

  void attach(Connection& connection);
  void detach();
  // Reads and applies about `budget` bytes at most.
  void read(std::size_t budget, Scratch& scratch, Agent& agent, const Clock& clock);
  // Writes one batch, and returns how many bytes the kernel took. Requires: can_write().
  std::size_t write(Scratch& scratch, Instant now);
  // Gives up the connection, which the switchboard must then close. `complaint` may be empty.
  void fail(std::string_view complaint) { fault_ = complaint; }
  // Frees the memory that a burst left behind. Requires: !needs_peer().
  void shrink();

  // Null if there is none, or if it has failed.
  [[nodiscard]] Connection* connection() const { return fault_ ? nullptr : connection_; }
  // Requires: there is a connection, failed or not.
  [[nodiscard]] int socket() const { return connection_->socket.get(); }
  [[nodiscard]] const std::optional<std::string_view>& fault() const { return fault_; }
  [[nodiscard]] bool can_write() const {
    return connection() != nullptr && !blocked && (says_position() || may_stream());
  }
  // Whether a write is needed even if nothing is due.
  [[nodiscard]] bool is_behind() const;
  [[nodiscard]] bool needs_peer() const { return outbox.has_queued() || outbox.is_owed(); }
  [[nodiscard]] std::size_t backlog() const;
  [[nodiscard]] std::size_t held_bytes() const { return outbox.held_bytes() + unsent_.size(); }

  Outbox outbox;
  Inbox inbox;
  bool blocked = false;  // the kernel has no room

 private:
  [[nodiscard]] bool says_position() const {
    return !told_peer_ && (connection_->dialled || heard_position_);
  }
  [[nodiscard]] bool may_stream() const { return told_peer_ && (heard_position_ || starts_clean_); }
  std::string_view open(Bytes input, Scratch& scratch, Agent& agent, Instant now);
  std::string_view resume(Bytes& plain, Agent& agent);
  Bytes seal(Bytes first, std::uint64_t end, Scratch& scratch);
  std::size_t send(Bytes bytes, bool more);

  Connection* connection_ = nullptr;
  std::optional<std::string_view> fault_;
  bool told_peer_ = false;
  bool heard_position_ = false;
  bool starts_clean_ =
      false;  // all that was ever written had been acknowledged, so the peer can be nowhere else
  std::uint64_t write_position_ = 0;
  std::uint64_t furthest_written_ = 0;
  std::vector<std::byte> unsent_;    // sealed, and refused by the kernel
  std::vector<std::byte> unparsed_;  // the start of a frame
};

}  // namespace troth::rma
