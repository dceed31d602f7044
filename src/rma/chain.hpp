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

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <optional>

#include "base/require.hpp"
#include "rma/memory.hpp"
#include "rma/step_layout.hpp"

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

  // The steps as they go on the wire; see step_layout.hpp.
  [[nodiscard]] Bytes code() const { return Bytes(code_).first(size_); }

 private:
  friend class Agent;
  friend class Port;

  StepWriter begin_step(Verb verb, Word word, Generation generation);
  StepWriter begin_step(Verb verb, const Notice& notice);
  Result end_step(StepWriter out);

  std::uint16_t size_ = 0;
  std::uint8_t steps_ = 0;
  bool delivers_ = false;
  bool head_only_ = false;
  bool may_answer_ = false;
  std::uint8_t frame_flags_ = 0;  // of an answer
  std::uint32_t head_bytes_ = 0;
  std::uint32_t ticket_ = 0;
  std::span<std::byte> into_;
  boost::container::small_vector<Bytes, 8> payload_;
  std::array<std::byte, max_code_bytes + 128> code_;  // the longest step fits past the limit
};

// These are inline so that the compiler works out each caller's layout, and leaves little but its stores.

[[gnu::always_inline]] inline StepWriter Chain::begin_step(Verb verb, Word word, Generation generation) {
  require(word.table < max_tables && word.index < Table::max_words, "a chain names no possible word");
  StepWriter out(&code_[size_]);
  out.byte(static_cast<unsigned>(verb) | (generation ? checks_generation : 0));
  out.byte(word.table << table_shift | word.index).fixed(word.slot);
  return generation ? out.fixed(*generation) : out;
}

[[gnu::always_inline]] inline StepWriter Chain::begin_step(Verb verb, const Notice& notice) {
  StepWriter out(&code_[size_]);
  StepWriter masks_at = out.byte(static_cast<unsigned>(verb));
  out.byte(0).number(notice.tag);
  unsigned masks = 0;
  for (unsigned index = 0; index < max_notice_words; ++index) {
    const Operand& word = notice.words[index];
    if (!word.is_result && word.value == 0) continue;
    masks |= 1U << (word.is_result ? index + result_shift : index);
    out.number(word.value);
  }
  masks_at.byte(masks);
  return out;
}

[[gnu::always_inline]] inline Result Chain::end_step(StepWriter out) {
  size_ = static_cast<std::uint16_t>(out.place() - code_.data());
  require(steps_ < max_steps && size_ <= max_code_bytes, "a chain is too long");
  return {steps_++};
}

inline Result Chain::get(Word word, Generation generation) {
  return end_step(begin_step(Verb::get, word, generation));
}

inline void Chain::put(Word word, std::uint64_t value, Generation generation) {
  end_step(begin_step(Verb::put, word, generation).number(value));
}

inline Result Chain::fetch_add(Word word, std::uint64_t amount, Generation generation) {
  return end_step(begin_step(Verb::fetch_add, word, generation).number(amount));
}

inline Result Chain::swap(Word word, std::uint64_t value, Generation generation) {
  return end_step(begin_step(Verb::swap, word, generation).number(value));
}

inline Result Chain::compare_swap(Word word, std::uint64_t expected, std::uint64_t value,
                                  Generation generation) {
  return end_step(begin_step(Verb::compare_swap, word, generation).number(expected).number(value));
}

inline Result Chain::enlist(Word list, Bytes contents) {
  require(contents.size() <= max_node_contents, "a list's node is too large");
  return end_step(begin_step(Verb::enlist, list, {}).byte(contents.size()).bytes(contents));
}

inline Chain::Branch Chain::skip_if(Condition condition) {
  const Branch branch{static_cast<std::uint16_t>(size_ + 1)};
  StepWriter out(&code_[size_]);
  out.byte(static_cast<unsigned>(Verb::branch)).byte(end_of_chain).byte(condition.step);
  end_step(
      out.byte(static_cast<unsigned>(condition.test)).number(condition.mask + 1).number(condition.value));
  return branch;
}

inline void Chain::resume(Branch branch) { code_[branch.place] = std::byte{steps_}; }

inline void Chain::notify(const Notice& notice) { end_step(begin_step(Verb::notify, notice)); }

inline void Chain::answer(const Notice& notice) {
  may_answer_ = true;
  end_step(begin_step(Verb::answer, notice));
}

inline void Chain::fetch(Result source, const Notice& notice, const Extent& extent,
                         std::span<std::byte> into) {
  require(
      into.empty() || std::min(extent.size, std::max<std::size_t>(extent.limit, extent.head)) <= into.size(),
      "a fetch could overrun where it lands");
  may_answer_ = true;
  into_ = into;
  StepWriter out = begin_step(Verb::fetch, notice).byte(source.step).number(extent.offset);
  end_step(out.number(extent.size + 1).number(extent.limit + 1).number(extent.head + 1));
}

}  // namespace troth::rma
