// A libFuzzer target: any bytes, in any pieces, from a peer that has proved the key and owes some answers.
// They reach the frame parser, the chain parser and the agent. The first byte sets the size of the pieces.
#include <algorithm>
#include <array>
#include <map>

#include "base/require.hpp"
#include "rma/tcp/inbox.hpp"

namespace troth::rma {
namespace {

// It frees what is left, such as the nodes of lists and the buffers of unfinished chains.
class CheckedAllocator final : public Allocator {
 public:
  std::byte* take_buffer(std::size_t size, Need /*need*/) override {
    if (size > 1 << 16) return nullptr;
    ++buffers;
    return static_cast<std::byte*>(allocate(size));
  }
  void give_back_buffer(std::byte* buffer) override {
    --buffers;
    deallocate(buffer, 0);
  }
  void* allocate(std::size_t size) override {
    std::vector<std::byte> block(size);
    void* const memory = block.data();
    blocks_.emplace(memory, std::move(block));
    return memory;
  }
  void deallocate(void* memory, std::size_t /*size*/) override {
    require(blocks_.erase(memory) == 1, "freed twice");
  }

  std::size_t buffers = 0;

 private:
  std::map<void*, std::vector<std::byte>> blocks_;
};

struct Value {
  Source source{8, 1};
  std::uint64_t front = 0;
  Piece piece;
};

void feed(Inbox& inbox, Bytes stream, std::size_t piece_bytes, Agent& agent) {
  for (std::size_t arrived = 0; arrived < stream.size();) {
    arrived = std::min(stream.size(), arrived + piece_bytes);
    // An exact copy lets AddressSanitizer see a read past what has arrived.
    const Bytes unapplied = stream.first(arrived).subspan(inbox.position());
    const std::vector<std::byte> copy(unapplied.begin(), unapplied.end());
    Bytes input = copy;
    const bool malformed = !inbox.consume(input, Instant(std::chrono::hours(1)), agent).empty();
    require(inbox.position() + input.size() == arrived, "lost its place in the stream");
    if (malformed) return;
    require(input.size() < max_unparsed_bytes, "left too much unparsed");
  }
}

void fuzz(Bytes stream, std::size_t piece_bytes) {
  std::vector<std::uint64_t> words(4);
  std::vector<std::byte> block(inline_bytes + 1);
  const Value value{.piece = {nullptr, block.data(), block.size()}};
  const Value* name = &value;
  const Tables tables{
      Table{reinterpret_cast<std::byte*>(words.data()), 16, 2, {allow::fetch - 1, allow::get}},
      Table{reinterpret_cast<std::byte*>(&name), 8, 1, {0xff}}};
  CheckedAllocator allocator;
  Port port;
  Exposure exposure({0, tables, {&port, 1}});
  Agent agent(exposure, port, allocator);
  Outbox outbox(1);
  Inbox inbox(1, outbox);
  const auto write = [&] {
    agent.drain(port, [&](const Post& post) { outbox.add(post.record()); });
    outbox.fill(inbox.take_ack({}), 1 << 20);
  };

  Chain pull;
  pull.fetch(pull.get({}), {}, {.size = block.size()}, block);
  port.post(allocator, 1, pull, {.receipt = 1});
  write();
  feed(inbox, stream, piece_bytes, agent);
  write();

  int receipts = 0;
  int landings = 0;
  for (const Completion& completion : agent.completions()) {
    std::ranges::fill(completion.bytes, std::byte{});  // for AddressSanitizer
    if (completion.owned) allocator.give_back_buffer(completion.bytes.data());
    landings += completion.bytes.data() == block.data() ? 1 : 0;
    receipts += completion.kind == Completion::Kind::sent ? 1 : 0;
  }
  require(receipts <= 1 && landings <= 1, "a chain completed twice");
  require(allocator.buffers == inbox.held_buffers(), "lost a receive buffer");
  require(words[1] == 0 && words[3] == 0, "a word that may only be read was changed");
  require(name == &value || name == nullptr, "a peer wrote an address");
}

}  // namespace
}  // namespace troth::rma

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer chooses the name
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size != 0)
    troth::rma::fuzz(std::as_bytes(std::span(data, size)).subspan(1), 1 + data[0] * std::size_t{data[0]});
  return 0;
}
