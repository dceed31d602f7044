// Everything on its way over one channel: a priority queue of chains, and the stream that they are cut into.
//
// The order is open until fill() moves bytes to the log, so the caller fills only what it is about to write.
// The exception is a *note*: a small chain that nothing queued should precede. It goes straight to the log,
// since a place in the queue would cost more than its bytes do.
#pragma once

#include <boost/circular_buffer.hpp>

#include "rma/agent.hpp"
#include "rma/tcp/send_log.hpp"

namespace troth::rma {

class Outbox {
 public:
  explicit Outbox(Peer peer) : peer_(peer) {}

  // Takes Posts that lie end to end.
  void add(Bytes records);
  // Appends `ack`, and then about `budget` bytes of the most urgent chains, to the log.
  void fill(const Ack& ack, std::size_t budget);
  // Raises the receipts that are due. Requires: position <= log().end().
  void acknowledge(std::uint64_t position, Agent& agent);
  // Frees the memory that a burst left behind. Requires: nothing is queued or owed.
  void shrink();

  [[nodiscard]] const SendLog& log() const { return log_; }
  [[nodiscard]] bool has_queued() const { return has_chains() || note_bytes_ != 0; }
  // Of chains that are not in the log yet, and of notes since the last fill().
  [[nodiscard]] std::size_t chain_bytes() const { return chain_bytes_; }
  [[nodiscard]] std::size_t note_bytes() const { return note_bytes_; }
  [[nodiscard]] std::size_t held_bytes() const { return record_bytes_ + log_.held_bytes(); }
  // Whether the peer owes an ack for something in the log.
  [[nodiscard]] bool is_owed() const { return log_.released() < owed_until_; }
  // The priority of what would go next.
  [[nodiscard]] std::int64_t urgency() const { return std::min(best_note_priority_, best_chain_priority()); }

 private:
  struct Queued {
    [[nodiscard]] const Post& post() const { return *reinterpret_cast<const Post*>(record.get()); }
    // For a heap whose top is the most urgent, and the oldest among equals.
    friend bool operator<(const Queued& a, const Queued& b) {
      return a.priority != b.priority ? a.priority > b.priority : a.order > b.order;
    }

    std::int64_t priority = 0;
    std::uint64_t order = 0;
    std::unique_ptr<std::byte[]> record;  // NOLINT(*-avoid-c-arrays)
  };
  // A chain whose frame is in the log, and not all of whose payload is.
  struct Open {
    Queued chain;
    Bytes piece;  // what is left of the present one
    std::size_t next_piece = 0;
    std::size_t payload_left = 0;
  };
  struct Receipt {
    std::uint64_t position;
    std::uint64_t tag;
  };

  [[nodiscard]] bool has_chains() const { return !queue_.empty() || !open_.empty(); }
  [[nodiscard]] std::int64_t best_chain_priority() const;
  [[nodiscard]] bool next_passes_open() const;
  void enqueue(Bytes& records);
  void append_part(Open& open, std::size_t budget);
  void await_ack(const Post& post);

  Peer peer_;
  std::vector<Queued> queue_;  // a heap
  std::uint64_t queued_ever_ = 0;
  std::vector<Open> open_;  // each more urgent than the one before
  boost::circular_buffer<Receipt> receipts_;
  std::size_t unsettled_receipts_ = 0;  // those, and those of chains that are not in the log yet
  SendLog log_;
  std::uint64_t owed_until_ = 0;
  std::size_t chain_bytes_ = 0;
  std::size_t note_bytes_ = 0;
  std::size_t record_bytes_ = 0;
  std::int64_t best_note_priority_ = INT64_MAX;
};

}  // namespace troth::rma
