// A chain is a few operations that a peer's agent applies to its memory, exactly once and in order.
//
// It is not atomic as a whole, and nothing orders two chains. Branches only go forward. A chain that reaches
// no answer() or fetch() costs one trip. Every atomic is sequentially consistent.
//
//   Chain chain;                                          // read a value now, or wait for it
//   const Result state = chain.enlist(state_word, bytes_of(me));
//   chain.end_if(state != closed_list);
//   const Result epoch = chain.get(epoch_word);
//   chain.fetch(chain.get(value_word), {tag, {epoch}}, {.limit = 1 << 20, .head = 64});
//   port.post(allocator, home, chain, {.priority = priority});
#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>

#include "rma/memory.hpp"

namespace troth::rma {

inline constexpr std::size_t max_steps = 24;
inline constexpr std::size_t max_code_bytes = 512;
inline constexpr std::size_t max_notice_words = 4;
// A payload of at most this size is copied when posted, and is received as a view.
inline constexpr std::size_t inline_bytes = 1024;
inline constexpr std::size_t max_payload_bytes = UINT32_MAX;

enum class Verb : std::uint8_t {
  get = 1,
  put,
  fetch_add,
  swap,
  compare_swap,
  enlist,
  branch,
  notify,
  deliver,
  answer,
  fetch,
};

// Unsigned.
enum class Test : std::uint8_t { equal, not_equal, less, at_least };

struct Condition {
  std::uint8_t step = 0;
  Test test = Test::equal;
  std::uint64_t mask = 0;
  std::uint64_t value = 0;
};

// What a step found in its word; 0 if the step was skipped.
struct Result {
  std::uint8_t step = 0;
  std::uint64_t mask = UINT64_MAX;  // only for comparing

  Result operator&(std::uint64_t bits) const { return {step, mask & bits}; }
  Condition operator==(std::uint64_t value) const { return {step, Test::equal, mask, value}; }
  Condition operator!=(std::uint64_t value) const { return {step, Test::not_equal, mask, value}; }
  Condition operator<(std::uint64_t value) const { return {step, Test::less, mask, value}; }
  Condition operator>=(std::uint64_t value) const { return {step, Test::at_least, mask, value}; }
};

// A number, or a step's result.
struct Operand {
  Operand() = default;
  Operand(std::uint64_t number) : value(number) {}                 // NOLINT(*-explicit-*)
  Operand(Result result) : value(result.step), is_result(true) {}  // NOLINT(*-explicit-*)

  std::uint64_t value = 0;
  bool is_result = false;
};

// What a completion carries beside its bytes. Small numbers are the shortest on the wire.
struct Notice {
  std::uint64_t tag = 0;
  std::array<Operand, max_notice_words> words{};
};

// Which bytes of a Source go.
struct Extent {
  // As `head`: the source's inline bytes, however many it has. Requires: `offset` is 0.
  static constexpr std::uint32_t inline_head = UINT32_MAX;

  std::uint64_t offset = 0;
  std::uint64_t size = UINT64_MAX;   // cut off at the source's end
  std::uint64_t limit = UINT64_MAX;  // if there are more than this, only the head goes
  // The first so many of them. If not 0, a receiver that has no room for all keeps only these.
  std::uint32_t head = 0;
};

// A step with a generation is refused unless the word's top 32 bits equal it. The same instruction checks
// and changes the word.
using Generation = std::optional<std::uint32_t>;

class Chain {
 public:
  struct Branch {
    std::uint16_t place = 0;
  };

  Chain() {}  // NOLINT(*-equals-default, *-member-init): leaves `code_` unwritten
  Chain(const Chain&) = delete;
  Chain& operator=(const Chain&) = delete;

  Result get(Word word, Generation generation = {});
  void put(Word word, std::uint64_t value, Generation generation = {});
  Result fetch_add(Word word, std::uint64_t amount, Generation generation = {});
  Result swap(Word word, std::uint64_t value, Generation generation = {});
  Result compare_swap(Word word, std::uint64_t expected, std::uint64_t value, Generation generation = {});
  // Unless the list is closed, pushes a node from Allocator::allocate(list_node_bytes). `contents` follow its
  // first word, and the rest is zero. The result is closed_list if it was closed, and otherwise 0.
  Result enlist(Word list, Bytes contents);

  // If `condition` holds, the steps from here to resume() are skipped. With no resume(), the chain ends.
  Branch skip_if(Condition condition);
  void resume(Branch branch);
  void end_if(Condition condition) { skip_if(condition); }

  // Raises a completion at the target.
  void notify(const Notice& notice);
  // The same with bytes, which are the pieces end to end. A chain has one at most, and is applied once they
  // have all come. A payload, or a first piece, of at most inline_bytes is copied by Port::post(). Other
  // bytes stay put until the target's completion is raised, which Delivery::receipt can report.
  void deliver(const Notice& notice, std::span<const Bytes> pieces);
  // The payload is `prefix`, which is copied, and then part of `source`. With a prefix, the source begins at
  // the next multiple of piece_alignment, and the head includes the prefix.
  void deliver(const Notice& notice, const Source& source, const Extent& extent = {}, Bytes prefix = {});

  // Ends the chain, and raises a completion at the sender.
  void answer(const Notice& notice);
  // The same with the bytes of the Source that `source` names, or with none if that is 0. They land in
  // `into` if it is given, and then every way through the chain must answer.
  void fetch(Result source, const Notice& notice, const Extent& extent = {}, std::span<std::byte> into = {});

  // The steps as they go on the wire; see code.hpp.
  [[nodiscard]] Bytes code() const { return Bytes(code_).first(size_); }

 private:
  friend class Agent;
  friend class Port;

  std::byte* begin_step(Verb verb);
  std::byte* begin_step(Verb verb, Word word, Generation generation);
  Result end_step(const std::byte* end);
  std::byte* begin_step(Verb verb, const Notice& notice);

  std::uint16_t size_ = 0;
  std::uint8_t steps_ = 0;
  bool delivers_ = false;
  std::uint8_t frame_flags_ = 0;
  std::uint32_t head_bytes_ = 0;
  std::uint32_t ticket_ = 0;
  std::span<std::byte> into_;
  boost::container::small_vector<Bytes, 8> payload_;
  std::array<std::byte, max_code_bytes + 128> code_;  // the longest step fits past the limit
};

}  // namespace troth::rma
