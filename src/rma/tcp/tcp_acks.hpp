// Has TCP's own acks ride on writes. Linux sends one alone unless a connection has lately answered what it
// read, and between machines such a packet costs as much as any other.
#pragma once

#include "base/clock.hpp"
#include "rma/tcp/socket.hpp"

namespace troth::rma {

class TcpAcks {
 public:
  // Linux goes back to prompt acks whenever one has waited in vain, so this must be repeated.
  void delay(int socket, Instant now) {
    if (now < delayed_until_) return;
    delayed_until_ = now + renewal;
    delay_tcp_acks(socket);
  }
  void note_read(std::size_t bytes) { unanswered_bytes_ += bytes; }
  void note_sent() { unanswered_bytes_ = 0; }
  // A peer that has sent much, or stopped inside a record, may have more that waits for the ack.
  void note_drained(int socket, bool mid_record) {
    if (delayed_until_ == Instant() || (unanswered_bytes_ < bulk_bytes && !mid_record)) return;
    send_tcp_ack(socket);
    note_sent();
  }

 private:
  static constexpr Duration renewal = std::chrono::milliseconds(20);  // half of Linux's least wait
  static constexpr std::size_t bulk_bytes = 24 << 10;

  Instant delayed_until_;
  std::size_t unanswered_bytes_ = 0;
};

}  // namespace troth::rma
