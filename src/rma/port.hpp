// Where one thread posts chains. It lies in memory that the domain's nodes share, so a thread of any node
// posts with no lock and no system call, and a thread of the node that has the sockets sends for it.
#pragma once

#include <atomic>

#include "base/clock.hpp"
#include "rma/chain.hpp"
#include "rma/ring.hpp"

namespace troth::rma {

// Chains of this priority go before all others.
inline constexpr std::int64_t control_priority = INT64_MIN;
// One of this priority queues behind the longest backlog to its peer, so it shows when that has gone.
inline constexpr std::int64_t last_priority = INT64_MAX;

struct Delivery {
  // Smaller goes first, and may pass a larger transfer that has begun. A fetch's answer has the same.
  std::int64_t priority = 0;
  // How long after a flush the chain may wait for company. Only for what no task waits for.
  Duration patience{0};
  // If not 0, a `sent` completion carries this tag once the target has applied the chain. It comes with the
  // peer's next traffic, or within tens of ms.
  std::uint64_t receipt = 0;
  bool counted = true;  // in `posted` here and `finished` there, and so is its answer
};

// Written by one thread, and read by any.
class Count {
 public:
  void add(std::uint64_t amount) { value_.store(get() + amount, std::memory_order_release); }
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_acquire); }

 private:
  std::atomic<std::uint64_t> value_{0};
};

class alignas(64) Port {
 public:
  // One thread at a time. Nothing leaves until some Driver flushes this port. Requires: `to` is another
  // domain.
  void post(Allocator& allocator, Peer to, const Chain& chain, const Delivery& delivery = {});
  // Whether there is anything to flush. Any thread may ask.
  [[nodiscard]] bool has_posts() const { return !ring.empty(); }

  // For the thread that posts, while it runs brief tasks of this priority: flushes pass over the port until
  // then, so that its chains share packets. The hold ends early if a batch is full, or if a chain is large,
  // or is more urgent and has no patience.
  void hold(Instant until, std::int64_t priority) {
    if (urgency_ != last_priority && !has_posts()) urgency_ = last_priority;
    holder_priority_ = priority;
    hold_until(urgency_ < priority ? Instant{} : until);
  }
  void release() { hold_until({}); }
  // Any thread may ask. It need not look at the ring meanwhile, which would take the poster's cache lines.
  [[nodiscard]] Instant held_until() const { return held_until_.load(std::memory_order_relaxed); }

  // Over all ports of all domains, these two are equal when no counted chain is under way.
  Count posted;    // chains and answers
  Count finished;  // peers' chains that were applied, with their completions handled
  // The steps that this thread has applied for peers.
  Count atomics;
  Count puts;  // with notices and deliveries
  Count gets;  // with fetches

  Ring ring;  // the transport's own

 private:
  void hold_until(Instant time) {
    if (held_until() != time) held_until_.store(time, std::memory_order_relaxed);
  }

  // The poster's. The first is of the most urgent chain without patience since the ring was last seen empty.
  std::int64_t urgency_ = last_priority;
  std::int64_t holder_priority_ = 0;
  alignas(64) std::atomic<Instant> held_until_{};
};

// When a flush of all these ports could next send something, which may be in the past.
Instant next_flush(std::span<const Port> ports);

}  // namespace troth::rma
