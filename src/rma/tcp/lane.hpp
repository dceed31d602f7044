// A link, as the threads that drive a transport share it.
#pragma once

#include "rma/flag_lock.hpp"
#include "rma/stack.hpp"
#include "rma/tcp/link.hpp"

namespace troth::rma {

// What one flush has for one lane.
struct Batch {
  Batch* next = nullptr;
  std::vector<std::byte> records;  // Posts, end to end
  std::size_t wire_bytes = 0;      // of the large ones, which Lane::backlog has already
  std::int64_t urgency = INT64_MAX;
  Duration patience = Duration::max();
};

struct alignas(64) Lane {
  explicit Lane(Channel channel) : channel(channel), link(peer_of(channel)) {}
  Lane(const Lane&) = delete;
  Lane& operator=(const Lane&) = delete;
  ~Lane() {
    for (Batch* batch = mail.take_all(); batch != nullptr;) delete std::exchange(batch, batch->next);
  }

  const Channel channel;
  FlagLock lock;
  Stack<Batch> mail;  // for the lock's holder to take

  // For threads that do not hold the lock.
  std::atomic<bool> connected{false};
  std::atomic<bool> desired{false};  // a connection would be of use, though nothing waits for one
  std::atomic<bool> full{false};
  std::atomic<Instant> write_at{Instant::max()};  // max() while a write is not possible
  std::atomic<std::int64_t> urgency{INT64_MAX};
  std::atomic<std::size_t> backlog{
      0};  // bytes not yet written, with large chains that are in `mail` or on their way there
  // These three are for a long path.
  std::atomic<std::uint64_t> rate{0};   // in bytes a second; 0 until measured
  std::atomic<Instant> clear_at{};      // when it will have sent its large chains, at that rate
  std::atomic<std::int64_t> laxest{0};  // the priority of the least urgent of those

  // Guarded by `lock`.
  Link link;
  Instant due = Instant::max();           // when to write all that there is
  Instant awaits_since = Instant::max();  // the last read, if it ended inside a large chain
  std::size_t counted_backlog = 0;
  std::size_t counted_held = 0;
  std::uint32_t events = 0;  // that epoll is watching for
  bool used = false;         // since the last tick
  bool watched = false;
  Instant remembered_until;
  std::uint64_t acknowledged = 0;  // of our stream, when the peer was last heard
  bool heard = false;              // since the last tick, though it acknowledged nothing new
  bool reconnected = false;        // during this silence
  bool in_stall = false;           // as far as the switchboard knows
  unsigned silent_ticks = 0;
  unsigned excused_ticks = 0;
  unsigned stalled_ticks = 0;  // for which a record has been part way in
  unsigned stalls = 0;         // connections given up for that since the peer was last heard
};

}  // namespace troth::rma
