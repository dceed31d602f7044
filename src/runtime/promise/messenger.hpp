// Turns what the promise layer has to say into one-sided operations.
//
// A message is one put with a notice. A value's bulk rides in the same put unless it is large: then the
// message only says where it lies, and the receiver fetches it with gets, a window at a time. A relay offers
// a bulk while it is still arriving, so large values are pipelined and a slow reader delays nobody else.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "rma/transport.hpp"
#include "runtime/promise/image.hpp"

namespace troth::runtime {

using rma::Peer;

enum class Topic : std::uint8_t {
  // These can give an idle domain work, so they are counted.
  claim,
  grant,
  task,
  set,
  value,
  attach,
  release,
  redirect,
  recheck,
  // These cannot.
  hungry,
  surplus,
  steal,
  standing,
  question,
  answer,
  clock,
  oversize,
  await_bulk,
  more_bulk,
  bulk_taken,
};

struct Message {
  Peer from;
  Topic topic;
  ByteReader in;
  Block* block;  // holds the bytes, or null if they are only lent
};

using MakeTransport = std::function<std::unique_ptr<rma::Transport>(const rma::Endpoint&)>;

class Messenger : private rma::Allocator {
 public:
  struct Listener {
    virtual ~Listener() = default;
    virtual void on_message(Message& message) = 0;
    // Messages about these promises come next.
    virtual void expect(std::span<const Address> subjects) = 0;
    virtual void on_unreachable(Peer peer) = 0;
    // This much is about to arrive. It must not send.
    virtual void make_room(std::size_t bytes) = 0;
  };

  Messenger(ThreadContext& context, const MakeTransport& make_transport, Listener& listener);

  // Null in a domain that is alone.
  [[nodiscard]] rma::Transport* transport() const { return transport_.get(); }
  [[nodiscard]] rma::Traffic traffic() const { return transport_ ? transport_->traffic() : rma::Traffic{}; }
  [[nodiscard]] std::uint64_t sent() const { return sent_; }
  [[nodiscard]] std::uint64_t received() const { return received_; }
  [[nodiscard]] bool fetching() const { return !pulls_.empty(); }
  // Whether any memory is kept only for a peer's sake.
  [[nodiscard]] bool lending() const { return !flights_.empty() || !offers_.empty(); }

  // Starts the message that the next send() posts.
  ByteWriter& begin(Topic topic);
  void send(Peer to, rma::Delivery delivery);
  // Requires: the message ends with the parcel's head.
  void send(Peer to, rma::Delivery delivery, Parcel& parcel);
  void send_control(Peer to) { send(to, {.priority = rma::control_priority}); }

  // Completes a parcel whose head has just been read. `done` runs once its bulk is here, and the result says
  // whether that was at once.
  template <class Done>
  bool receive_bulk(Message& message, Parcel& parcel, std::int64_t priority, Done done) {
    if (message.in.get<std::uint8_t>() != 0) {
      Block& block = pull(message, priority, std::move(done));
      bind_bulk(parcel, block, block.data());
      return false;
    }
    take_bulk(context_, parcel, message.in.rest(), message.block);
    done();
    return true;
  }

  // For a message whose parcel's head has just been read: whether its bulk is only offered, and turning that
  // down.
  [[nodiscard]] static bool is_offered(const Message& message) {
    return ByteReader(message.in).get<std::uint8_t>() != 0;
  }
  void decline(Message& message);

  // From now on, every message to or from this domain is dropped.
  void seal() { sealed_ = true; }

  void poll();
  void flush();
  void flush_without_patience() {
    if (driver_) driver_->flush_without_patience();
  }

 private:
  using Blocks = std::vector<Block*>;

  struct Offer {
    Blocks held;
    std::uint32_t slot = 0;             // of the word that names `layout`
    std::vector<std::uint64_t> layout;  // an rma::Source
    std::uint64_t source = 0;           // the pull that is still filling it, if any
  };
  struct Follower {
    Peer peer;
    std::uint64_t offer;
  };
  struct Pull {
    Peer from = 0;
    std::uint64_t offer = 0;
    std::int64_t priority = 0;
    Block* into = nullptr;
    std::uint32_t slot = 0;
    std::uint64_t requested = 0;  // this and the next two are offsets in the bulk
    std::uint64_t landed = 0;
    std::uint64_t available = 0;
    std::map<std::uint64_t, bool> gets;  // by end offset: whether it has landed
    bool awaiting_more = false;
    std::vector<Follower> followers;  // those who wait for `landed` to grow
    std::function<void()> done;
  };
  // What a completion ends: a put that held blocks, or one get of a pull.
  struct Flight {
    Blocks held;
    std::uint64_t pull = 0;
    std::uint64_t end = 0;
  };

  void* allocate(std::size_t size) override { return context_.allocate(size); }
  void deallocate(void* memory, std::size_t size) override { context_.deallocate(memory, size); }
  std::byte* take_buffer(std::size_t size, Need /*need*/) override { return room_for(size).data(); }
  void give_back_buffer(std::byte* buffer) override {
    context_.release(*(reinterpret_cast<Block*>(buffer) - 1));
  }

  Block& room_for(std::size_t size) {
    listener_.make_room(size);
    return *context_.new_block(size);
  }
  void post(Peer to, rma::Delivery delivery, Blocks held);
  void look_ahead(std::span<const rma::Completion> events);
  void dispatch(Peer from, Bytes bytes, Block* block);
  void complete(const rma::Completion& event);

  // In bulk.cpp.
  void write_offer(std::span<const Slice> slices);
  Block& pull(Message& message, std::int64_t priority, std::function<void()> done);
  void request(std::uint64_t id, Pull& pull);
  void request_from(Peer peer);
  void land(std::uint64_t id, std::uint64_t end);
  void tell_available(Follower follower, std::uint64_t bytes);
  void on_bulk_message(Message& message);

  ThreadContext& context_;
  Listener& listener_;
  ByteWriter head_;
  std::vector<rma::Bytes> gather_;
  std::vector<Slice> slices_;
  bool sealed_ = false;
  std::uint64_t sent_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t last_id_ = 0;
  bool needs_flush_ = false;
  boost::unordered_flat_map<std::uint64_t, Flight> flights_;
  std::map<std::uint64_t, Offer> offers_;
  std::map<std::uint64_t, Pull> pulls_;
  std::map<Peer, std::uint32_t> gets_from_;  // in flight
  memory::Mapping offer_words_;
  std::vector<std::uint32_t> free_slots_;
  std::unique_ptr<rma::Port> port_;
  std::unique_ptr<rma::Transport> transport_;
  std::unique_ptr<rma::Driver> driver_;
};

}  // namespace troth::runtime
