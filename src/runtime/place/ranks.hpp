// The priorities of a job that gives none, which keep the order of a sequential program.
//
// A rank is a binary fraction. Each child appends its number, in a code that keeps order and has no end.
#pragma once

#include <bit>

#include "runtime/domain/task.hpp"

namespace troth::runtime {

// A slight task has priority 0, and keeps its rank for its children in the words of its place, if it has
// none.
inline std::int64_t rank_of(const TaskSpec& spec) {
  if (spec.priority != 0 || spec.place.by != place::rule::anywhere) return spec.priority;
  return static_cast<std::int64_t>(std::uint64_t{spec.place.first} << 32 | spec.place.second);
}

inline void set_rank(TaskSpec& spec, std::int64_t rank, bool slight) {
  spec.priority = slight ? 0 : rank;
  if (spec.place.by != place::rule::anywhere) return;
  spec.place.first = static_cast<std::uint32_t>(rank >> 32);
  spec.place.second = static_cast<std::uint32_t>(rank);
}

// `ranked` counts its siblings so far.
[[gnu::always_inline]] inline void give_rank(const TaskSpec& parent, TaskSpec& child, bool slight,
                                             std::uint32_t& ranked) {
  constexpr std::uint32_t longest_rank = 62;  // bits
  // A trial must keep its turn, however long it goes on.
  const bool afresh = child.depth < parent.depth && (parent.flags & TaskSpec::scoped) == 0;
  if (slight && parent.priority == 0 && !afresh) return;
  std::int64_t rank = afresh ? 0 : rank_of(parent);
  if (afresh) child.rank_bits = 0;
  const std::uint64_t number = slight ? ranked : ranked++;
  const auto group = static_cast<std::uint32_t>(std::bit_width(number | 1)) - 1;
  const std::uint32_t digits = std::max(group, 1U);
  if (const std::uint32_t length = child.rank_bits + group + 1 + digits; length <= longest_rank) {
    const std::uint64_t ones = (std::uint64_t{1} << group) - 1;
    const std::uint64_t code = ones << (digits + 1) | (number & ((std::uint64_t{1} << digits) - 1));
    rank += static_cast<std::int64_t>(code << (longest_rank - length));
    child.rank_bits = static_cast<std::uint8_t>(length);
  }
  set_rank(child, rank, slight);
}

}  // namespace troth::runtime
