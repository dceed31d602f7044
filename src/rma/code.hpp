// A chain's steps as they go on the wire. Chain writes this form, and Program reads it.
//
// A step is its verb, and then:
//   get                  word                     word:   table and index in a byte, slot, [generation]
//   put, swap            word, number             number: 7 bits a byte, the lowest first
//   fetch_add            word, 8 bytes
//   compare_swap         word, number, number
//   enlist               word, length, contents
//   branch               target step, step, test, ~mask, value
//   notify, deliver, answer   notice              notice: a byte of masks, tag, the words that are not 0
//   fetch                notice, step, offset, ~size, ~limit, head
#pragma once

#include <string_view>

#include "rma/chain.hpp"

namespace troth::rma {

inline constexpr unsigned checks_generation = 0x10;  // in a verb's byte
inline constexpr unsigned table_shift = 5;
inline constexpr unsigned result_shift = 4;  // in a notice's masks, above those of the words present
inline constexpr std::uint8_t end_of_chain = 0xff;
inline constexpr std::size_t max_node_contents = list_node_bytes - sizeof(std::uint64_t);

constexpr bool has_word(Verb verb) { return verb <= Verb::enlist; }

// Only the fields that the verb uses are written.
struct Step {
  Verb verb{};
  std::uint8_t target = 0;  // of a branch
  std::uint8_t source = 0;  // the step whose result a fetch follows
  Word word;
  Generation generation;
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  Bytes contents;
  Condition condition;
  Notice notice;
  Extent extent;
};

// The word of the first step, if it has one. The code need not be well formed.
std::optional<Word> first_word(Bytes code);

class Program {
 public:
  // Returns what is wrong with `code`, if anything. The steps point into it.
  std::string_view read(Bytes code);

  [[nodiscard]] std::span<const Step> steps() const { return std::span(steps_).first(count_); }
  [[nodiscard]] bool delivers() const { return delivers_; }

 private:
  std::array<Step, max_steps> steps_;
  std::size_t count_ = 0;
  bool delivers_ = false;
};

}  // namespace troth::rma
