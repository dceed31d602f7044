// The memory agent: applies peers' chains to this domain's tables, posts their answers and lists completions.
// Every transport uses it. Each driving thread has its own, and they share only atomics and `Exposure`.
#pragma once

#include <vector>

#include "rma/code.hpp"
#include "rma/frame.hpp"
#include "rma/landings.hpp"
#include "rma/transport.hpp"

namespace troth::rma {

// What the agents of one domain have in common.
struct Exposure {
  explicit Exposure(const Endpoint& endpoint) : endpoint(endpoint) {}

  const Endpoint endpoint;
  Landings landings;
  std::atomic<bool> sealed{false};
};

// Where a chain's payload is.
struct Room {
  std::span<std::byte> bytes;  // for the front of the payload; any more is dropped
  bool owned = false;
  bool refused = false;  // the chain is not to be applied
};

// A buffer for `size` bytes, or else for `head` if that is not 0. Empty if there is no memory for either.
std::span<std::byte> take_room(Allocator& allocator, std::size_t size, std::size_t head);

class Agent {
 public:
  Agent(Exposure& exposure, Port& port, Allocator& allocator)
      : exposure_(exposure), port_(port), allocator_(allocator) {}

  // Applies a chain whose payload is in its frame. These two return what is wrong with a malformed chain,
  // which has no effect.
  std::string_view apply_whole(Peer from, const ParsedFrame& parsed);
  // Finds room for a larger payload. Once that has come, any agent may apply_rest().
  std::string_view begin(Peer from, const ParsedFrame& parsed, Room& room);
  void apply_rest(Peer from, const Frame& frame, Bytes code, const Room& room);

  // For a chain that will be applied soon.
  void prefetch(Bytes code) const;

  // Calls `send` with each Post of `port`.
  template <class Send>
  void drain(Port& port, Send send) {
    port.ring.drain(allocator_, [&](Post& post) {
      if (exposure_.sealed.load(std::memory_order_relaxed)) return;
      require(post.to != exposure_.endpoint.self, "a chain was posted to its own domain");
      if (!post.into.empty()) give_ticket(post);
      send(std::as_const(post));
    });
    lost_post_ |= port.ring.take_loss();
  }

  void raise(const Completion& completion) { completions_.push_back(completion); }
  // All since the last finish().
  std::span<const Completion> completions();
  void finish();

  [[nodiscard]] Port& port() const { return port_; }

 private:
  static constexpr std::size_t view_block_bytes = 32 << 10;
  using ViewBlock = std::array<std::byte, view_block_bytes>;

  void give_ticket(Post& post);
  std::span<std::byte> take_view(std::size_t size);
  void run(Peer from, const Frame& frame, const Room& room);
  Status touch(const Step& step, std::size_t index);
  Status enlist(std::uint64_t& list, Bytes contents, std::uint64_t& result);
  void raise_notice(Peer from, const Frame& frame, const Notice& notice, const Room& room);
  [[gnu::noinline]] Status reply(Peer to, const Frame& frame, const Step& step);
  [[gnu::noinline]] void refuse(Peer to, const Frame& frame, const Step& step, Status status);
  void post_answer(Peer to, const Frame& frame, Chain& answer);
  [[nodiscard]] std::uint64_t value_of(const Operand& operand) const;

  Exposure& exposure_;
  Port& port_;
  Allocator& allocator_;
  Program program_;
  std::array<std::uint64_t, max_steps> results_{};
  std::uint32_t fetchable_ = 0;  // a bit for each step whose result may be fetched
  std::vector<Completion> completions_;
  std::uint64_t unfinished_ = 0;  // counted chains applied since the last finish()
  bool lost_post_ = false;
  std::vector<std::unique_ptr<ViewBlock>> view_blocks_;
  std::size_t view_bytes_ = 0;  // used, over all blocks
};

}  // namespace troth::rma
