// What one step does to one word.
#pragma once

#include <atomic>

#include "rma/code.hpp"
#include "rma/transport.hpp"

namespace troth::rma {

// Null unless the word exists and the step is allowed on it. Requires: has_word(step.verb).
inline std::uint64_t* locate(const Tables& tables, const Step& step) {
  static_assert(allow::get == 1 << 0 && allow::enlist == 1 << (static_cast<int>(Verb::enlist) - 1));
  const Table& table = tables[step.word.table];
  const unsigned allowed = table.allowed[step.word.index];
  const std::size_t offset = step.word.index * sizeof(std::uint64_t);
  const bool writes_address = (allowed & allow::fetch) != 0 && step.verb != Verb::get &&
                              (step.verb != Verb::swap || step.operand != 0);
  if ((allowed >> (static_cast<int>(step.verb) - 1) & 1) == 0 || writes_address ||
      step.word.slot >= table.slots || offset >= table.record_bytes) {
    return nullptr;
  }
  return reinterpret_cast<std::uint64_t*>(table.base + std::size_t{step.word.slot} * table.record_bytes +
                                          offset);
}

constexpr bool is_stale(const Step& step, std::uint64_t word) {
  return step.generation && word >> 32 != *step.generation;
}

// What a word that holds `seen` is to hold after the step; nothing if it is to stay.
constexpr std::optional<std::uint64_t> next_value(const Step& step, std::uint64_t seen) {
  if (step.verb == Verb::get || (step.verb == Verb::compare_swap && seen != step.expected)) return {};
  return step.verb == Verb::fetch_add ? seen + step.operand : step.operand;
}

// The generation is checked by the same instruction that changes the word, since checking first is a race.
inline Status update(std::uint64_t& target, const Step& step, std::uint64_t& seen) {
  const std::atomic_ref word(target);
  if (step.verb == Verb::fetch_add && !step.generation) {
    seen = word.fetch_add(step.operand);
    return Status::ok;
  }
  for (seen = word.load(); !is_stale(step, seen);) {
    const auto next = next_value(step, seen);
    if (!next || word.compare_exchange_weak(seen, *next)) return Status::ok;
  }
  return Status::stale_generation;
}

constexpr bool holds(const Condition& condition, std::uint64_t result) {
  const std::uint64_t value = result & condition.mask;
  if (condition.test == Test::equal) return value == condition.value;
  if (condition.test == Test::not_equal) return value != condition.value;
  return (value < condition.value) == (condition.test == Test::less);
}

}  // namespace troth::rma
