// Fetches the bulks that were too large to travel with their heads, straight into the memory that will hold
// them.
//
// A relay publishes such a value as soon as it has the head, and counts in its window how much has landed. So
// a hot value is pipelined down the tree, and a slow reader delays nobody else. It passes on the names that
// came with the head, since naming a buffer itself would list bytes that it does not have yet.
//
// A shared buffer that is here, or that an earlier pull is bringing, is not fetched again.
//
// A task or a set cannot be declined as a copy can. If there is no room for its bulk it is *deferred*: the
// bulk stays with the sender, until there is or the stall breaker chooses it.
#pragma once

#include <map>
#include <set>

#include "runtime/promise/dataflow.hpp"
#include "runtime/promise/image.hpp"
#include "runtime/promise/relays.hpp"

namespace troth::runtime {

// For any thread that polls.
class Pulls {
 public:
  using Done = std::function<void(Dataflow&)>;

  struct Source {
    Peer peer = 0;
    WindowId window;
    rma::Generation generation;
    std::uint64_t available = UINT64_MAX;
    std::uint64_t offset = 0;  // of the bulk, in its export

    // For a bulk that was pushed with its head, and found no room.
    void follow_head(std::size_t head_bytes) {
      available = UINT64_MAX;
      offset = round_up(head_bytes, bulk_alignment);
    }
  };

  // A task, or else the set of a promise.
  struct Landing {
    Task* task = nullptr;
    Cell* cell = nullptr;
    std::int64_t priority = 0;
    Epoch epoch = 0;
    std::size_t bytes = 0;  // this and the rest are for a deferred one
    Instant came_at{};
    std::uint32_t number = 0;
  };

  explicit Pulls(Relays& relays) : relays_(relays) {}

  [[nodiscard]] bool any() const { return count_.load(std::memory_order_relaxed) != 0; }

  // Completes the parcel of a task or a set, whose head has just been read. `done` runs once its bulk is
  // here.
  template <class Then>
  void receive(Dataflow& flow, Message& message, Parcel& parcel, const Landing& landing, const Then& done) {
    if (message.words[0] != 0) return borrow(flow, message, parcel, landing, done);
    flow.profile().note_arrival(parcel, parcel.total_bytes);
    take_bulk(flow, parcel, message.in.rest(), message.block);
    done(flow);
  }
  // For the value of a proxy, whose head has just been read.
  void start(Dataflow& flow, const Source& source, Parcel& parcel, Cell& proxy, std::int64_t priority,
             Done done);
  // Starts the deferred ones that now have room.
  void resume(Dataflow& flow);
  void each_deferred(const std::function<void(const Landing&)>& visit);
  // Starts that one, with or without room, if it is still deferred.
  void force(Dataflow& flow, std::uint32_t number);
  // The proxy's relay window has opened.
  void feed(ThreadContext& context, const Cell& proxy);

  // For `pulled` and `progress`.
  void on_message(Dataflow& flow, const Message& message);

 private:
  struct Pull {
    Source source;
    Parcel* parcel = nullptr;
    Cell* proxy = nullptr;
    std::int64_t priority = 0;
    std::uint64_t size = 0;  // of the bulk; `requested` and `landed` are offsets in it
    BulkRuns runs;           // what is to be fetched
    std::size_t next_run = 0;
    NamedBuffers names;
    std::uint32_t awaited = 0;            // earlier pulls that bring some of its buffers
    std::vector<std::uint32_t> awaiters;  // and the later ones for which this is one
    std::uint64_t piece_bytes = 0;
    std::uint64_t requested = 0;
    std::uint64_t landed = 0;           // with no gap
    std::set<std::uint64_t> in_flight;  // by offset
    bool following = false;             // it has asked its source for progress
    bool feeds = false;                 // it is a user of this domain's relay window, which has its parcel
    Done done;
  };

  struct Deferred {
    Landing landing;
    Pull pull;
  };

  struct Arriving {
    std::uint32_t pull;
    Slice slice;
  };

  void borrow(Dataflow& flow, const Message& message, Parcel& parcel, Landing landing, Done done);
  // Starts the first deferred one that `picks` accepts. Returns false if there is none.
  bool start_deferred(Dataflow& flow, const std::function<bool(const Landing&)>& picks);
  // These two let go of `hold`.
  void begin(Dataflow& flow, std::unique_lock<SpinLock>& hold, Pull fresh);
  // Ends the pull if it is whole, and those that waited only for it.
  void settle(Dataflow& flow, std::unique_lock<SpinLock>& hold, std::uint32_t id);
  // These require lock_.
  void bind_shared(ThreadContext& context, std::uint32_t id, Pull& pull);
  static void request(ThreadContext& context, std::uint32_t id, Pull& pull);
  static void report_progress(ThreadContext& context, const Pull& pull);
  void feed(ThreadContext& context, Pull& pull);

  Relays& relays_;
  std::atomic<std::size_t> count_{0};
  SpinLock lock_;  // guards the rest
  std::map<std::uint32_t, Pull> pulls_;
  std::map<BufferName, Arriving> arriving_;
  std::multimap<std::int64_t, Deferred> deferred_;  // by priority
  std::uint32_t last_id_ = 0;
};

}  // namespace troth::runtime
