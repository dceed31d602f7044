// One-sided memory between domains. It knows nothing of tasks or promises, and calls nothing above itself but
// an Allocator.
//
// A domain has one Transport, in the process that has the sockets. Any number of that process's threads drive
// it at once, each through a Driver of its own. A thread takes a connection by try-lock, waits for none, and
// has let go of them all by the time that it sees a completion.
#pragma once

#include <memory>

#include "rma/port.hpp"

namespace troth::rma {

enum class Status : std::uint8_t { ok, not_allowed, stale_generation, no_memory };

struct Completion {
  enum class Kind : std::uint8_t {
    notice,       // from a peer's notify() or deliver(), or from our own answer() or fetch()
    sent,         // `tag` is a Delivery::receipt
    failed,       // a chain between us and `peer` stopped with `status`. `words` are its Word's three fields.
    unreachable,  // `peer` has owed us an ack for too long; the transport keeps trying
  };

  Kind kind = Kind::notice;
  Status status = Status::ok;
  // `bytes` came from Allocator::take_buffer, and is now the caller's. Otherwise it is the front of a fetch's
  // `into`, or a view of any alignment that lasts until finish().
  bool owned = false;
  bool head_only = false;  // the payload was over its limit, or there was no room for it
  Peer peer = 0;
  std::uint64_t tag = 0;
  std::array<std::uint64_t, max_notice_words> words{};
  std::span<std::byte> bytes;
};

// A path whose least round trip is over this is a long one.
inline constexpr std::chrono::microseconds long_round_trip{300};

struct Traffic {
  std::uint64_t bytes_sent = 0;
  std::uint64_t packets_sent = 0;  // system calls that wrote
  std::uint64_t queued_bytes = 0;  // flushed and not yet written
  std::uint64_t held_bytes = 0;    // of the transport's own memory, for what is unsent or unacknowledged
  Duration round_trip{0};          // smoothed, over the peers in use; 0 until measured
  // The same for the least that each peer has shown, which tells how far away they are whatever the load.
  Duration least_round_trip{0};
  std::uint64_t bytes_received = 0;
  // For how long it has waited for the rest of some large chain. Over the bytes, that is the link's pace.
  Duration awaited{0};
};

// One thread at a time. No call blocks.
class Driver {
 public:
  virtual ~Driver() = default;

  // Sends what is in this thread's port unless that is held, without reading. Do it before a long task, or a
  // sleep.
  virtual void flush() = 0;
  // The same for every port, for threads that are in a task or in another node.
  virtual void flush_all() = 0;
  // The same, and nothing waits out a hold or its patience.
  virtual void flush_without_patience() = 0;
  // Reads, applies peers' chains, does the timed work and returns what happened. Call finish() next, or
  // poll() again, which adds to the same list.
  virtual std::span<const Completion> poll() = 0;
  // Says that poll()'s completions have been handled: counts their chains as finished, and flushes.
  virtual void finish() = 0;
};

// Any thread may call these. Destroying it does not give back the buffer of a delivery that is half way in.
class Transport {
 public:
  virtual ~Transport() = default;

  // `port` is one of those that the transport was made with. All three must outlast the driver.
  virtual std::unique_ptr<Driver> make_driver(Port& port, Allocator& allocator) = 0;
  // When poll() next has timed work, which may be in the past; Instant::max() if none. A flush or a poll by
  // any thread can bring it forward.
  [[nodiscard]] virtual Instant next_deadline() const = 0;
  // Readable whenever poll() has input to read or room to write.
  [[nodiscard]] virtual int descriptor() const = 0;
  [[nodiscard]] virtual Traffic traffic() const = 0;
  // Once this returns, no chain is being applied and none ever will be. Those that come or are posted are
  // dropped, and never finished. Completions that another thread already has are still its to handle.
  virtual void seal() = 0;
};

// What a transport of any kind is made with. All of it must outlast the transport.
struct Endpoint {
  Peer self = 0;
  Tables tables{};
  std::span<Port> ports;
};

}  // namespace troth::rma
