// Reads and checks a chain's steps, whose form step_layout.hpp gives.
#pragma once

#include <string_view>

#include "rma/chain.hpp"

namespace troth::rma {

constexpr bool has_word(Verb verb) { return verb <= Verb::enlist; }
constexpr Verb verb_in(std::uint8_t first_byte) { return static_cast<Verb>(first_byte & ~checks_generation); }
constexpr Word word_at(std::uint8_t place, std::uint32_t slot) {
  return {static_cast<std::uint8_t>(place >> table_shift),
          static_cast<std::uint8_t>(place % Table::max_words), slot};
}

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
inline std::optional<Word> first_word(Bytes code) {
  std::uint32_t slot = 0;
  if (code.size() < 2 + sizeof slot || !has_word(verb_in(std::to_integer<std::uint8_t>(code[0])))) return {};
  std::memcpy(&slot, &code[2], sizeof slot);
  return word_at(std::to_integer<std::uint8_t>(code[1]), slot);
}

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
