// One thread's way out of its domain: where it posts chains, and the memory that the transport takes for it.
#pragma once

#include <deque>
#include <vector>

#include "rma/transport.hpp"
#include "runtime/domain/frontier.hpp"
#include "runtime/domain/hastened_readers.hpp"
#include "runtime/domain/shared_buffers.hpp"
#include "runtime/domain/topic.hpp"

namespace troth::runtime {

class ThreadContext;

// Tasks and sets that one thread has sent to other domains or taken from them, by the parity of their epoch.
// A checkpoint waits until the sums for its own are equal.
struct alignas(64) Transit {
  std::array<rma::Count, 2> sent;
  std::array<rma::Count, 2> landed;
};

// What all the threads of a domain have in common of the network.
struct Uplink {
  // One for each WorkerState, and a last for all other threads, which seldom post.
  std::span<rma::Port> ports;
  std::span<Transit> transits;  // one for each WorkerState
  // By peer, and in all: notable bytes that were sent and have yet to be claimed; see budget/credit.hpp.
  std::span<std::atomic<std::uint64_t>> unclaimed;
  std::span<std::atomic<std::uint64_t>> ungranted;  // by peer, claimed or not
  alignas(64) std::atomic<std::uint64_t> all_unclaimed{0};
  std::span<std::atomic<std::uint64_t>> unclaimed_spawns;  // by peer: the bytes of loops' small tasks
  std::atomic<bool> spawns_are_due{false};
  std::atomic<bool> claim_is_due{false};  // for some peer
  SpinLock shared_port_lock;
  std::atomic<std::uint64_t> outlets{0};  // how many have drawn a random number
  // How long a chain may wait for company while no worker is idle. A lone packet can cost as much CPU as a
  // task, so a domain with work in hand batches; one that is short of work has CPU to spare, and sends at
  // once.
  alignas(64) std::atomic<Duration> patience{};
  // Of the ready tasks here, lately. A chain that is more urgent than them all never waits.
  std::atomic<std::int64_t> top_priority{0};
  std::atomic<bool> sealed{false};
  std::atomic<bool> slow{false};                   // round trips are long
  std::atomic<Duration> longest_round{};           // 0 for no rounds; see node/rounds.hpp
  alignas(64) std::atomic<std::int64_t> loans{0};  // exports that are kept only until their receipts come
  // Tasks and sets whose bulks wait at their senders for room here, by the parity of their epoch.
  std::array<std::atomic<std::uint32_t>, 2> deferred_in{};
  std::atomic<bool> withholds_credit{false};
  alignas(64) Frontier frontier;
  alignas(64) HastenedReaders hastened;

  [[nodiscard]] bool has_rounds() const {
    return longest_round.load(std::memory_order_relaxed) != Duration{};
  }
  [[nodiscard]] std::uint32_t deferred() const { return deferred_in[0].load() + deferred_in[1].load(); }
  [[nodiscard]] std::uint64_t total(rma::Count rma::Port::*count) const;
};

class Outlet final : public rma::Allocator {
 public:
  explicit Outlet(ThreadContext& context) : context_(context) {}

  // Until it has a port of its own, it takes turns at the shared one.
  void take_port(rma::Port& port) { port_ = &port; }
  [[nodiscard]] bool has_port() const { return port_ != nullptr; }
  [[nodiscard]] rma::Port& port() const { return *port_; }
  void post(Peer to, const rma::Chain& chain, const rma::Delivery& delivery);
  void take_driver(rma::Driver& driver) { driver_ = &driver; }
  // For a task that may compute on for long. On a fast network it sends what the task has posted, unless that
  // has lately taken more than its share of the time.
  void send_from_task();
  // For what a task may be waiting for.
  [[nodiscard]] rma::Delivery paced(std::int64_t priority) const;
  // No two threads of an attempt draw the same sequence.
  std::uint64_t random();

  // Empty, for the one head that this thread is writing.
  ByteWriter& begin_head() {
    head_.clear();
    return head_;
  }

  std::byte* take_buffer(std::size_t size, Need need) override;
  void give_back_buffer(std::byte* buffer) override;
  void* allocate(std::size_t size) override;
  void deallocate(void* memory, std::size_t size) override;

  // Homes that this thread has made known to peers, each with a reference, until Publisher::catch_up().
  std::vector<Cell*> newly_shared;
  bool leaves_dormant = false;  // those that have their values are not added to that for now
  // Proxies that have only a tiny copy, unless they have been used again since. The oldest is first.
  std::optional<std::deque<Cell*>> tiny_copies;
  // See Cascade, in promise/releases.hpp.
  std::uint32_t cascade_depth = 0;
  bool owes_link = false;  // it owes the release of a value that holds futures
  // The parcel whose head this thread read last, and the buffers that it named.
  std::pair<const Parcel*, NamedBuffers> arriving;

 private:
  ThreadContext& context_;
  rma::Port* port_ = nullptr;
  rma::Driver* driver_ = nullptr;  // only in the first node
  Instant sends_paid_at_;
  std::uint64_t random_state_ = 0;
  ByteWriter head_;
};

// The block that holds what Outlet::take_buffer() gave.
inline Block& block_of(std::byte* buffer) { return *(reinterpret_cast<Block*>(buffer) - 1); }

}  // namespace troth::runtime
