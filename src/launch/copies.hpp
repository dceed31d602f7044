// How keepers copy checkpoints, which the runtime needs to know in order to price one.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace troth::launch {

// How many other machines get a copy of each machine's checkpoint. A cluster of a hundred may lose
// several at once, and again after it has shrunk. Each further copy makes it over ten times less likely that
// the loss of a random tenth takes a part.
constexpr std::size_t partners_wanted(std::size_t machines) {
  return machines > 1024 ? 4 : machines > 256 ? 3 : machines > 64 ? 2 : 1;
}

// The bytes a second of one connection. On slow networks each is a pipe of its own, of little more than this.
inline constexpr std::uint64_t stream_pace = std::uint64_t{48} << 20;

// The bytes a second at which a keeper sends this much of a checkpoint to one partner. At full speed it would
// fill the link's queue, and the job's urgent messages would wait behind it. But a loss repeats the time that
// the copy took, so that is about a second at most.
constexpr std::uint64_t copy_pace(std::uint64_t bytes) { return std::max(2 * stream_pace, bytes); }

}  // namespace troth::launch
