// What it costs to run a task on another machine. The placer and the thieves both go by this.
#pragma once

#include <bit>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// The CPU for one message in a batch.
inline constexpr std::chrono::microseconds message_time{1};

// The CPU that a byte takes at each end is judged from how far away peers are. The mean round trip will not
// do for that, since it includes the tasks that their workers were in.
inline std::uint32_t cpu_picoseconds_a_byte(const Domain& domain) {
  return domain.uplink.slow.load(std::memory_order_relaxed) ? 4000 : 500;
}

inline Duration cpu_to_move(const Domain& domain, std::uint64_t bytes) {
  return Duration(bytes * cpu_picoseconds_a_byte(domain) / 1000);
}

// The task itself, its result, and a request and a value for each input.
inline std::size_t messages_for(const Task& task) { return 2 * std::size_t{task.input_count} + 2; }

// From the start of a move until its result is back, by this job's measured round trip and links.
inline Duration delay_of_move(const Domain& domain, std::uint64_t bytes) {
  const PeerLoads& loads = domain.peer_loads;
  return Duration(loads.round_trip_nanoseconds.load(relaxed) + loads.nanoseconds_to_move(bytes));
}

// The least work that pays for a move whose bytes take that long.
inline Duration work_worth_moving(const Task& task, Duration transfer) {
  return 2 * (transfer + static_cast<std::int64_t>(messages_for(task)) * message_time);
}

// The bytes that would follow the task: its arguments, its inputs, and the values of the futures that it
// passes on, which its descendants will read. `unset_bytes(cell)` guesses the size of a value that does not
// exist yet.
//
// A value crosses once to each machine, so its bytes are shared among those of its holders that go to one. A
// machine divides its tasks among itself and its thieves.
template <class Guess>
std::uint64_t bytes_to_move(const Domain& domain, Task& task, const Guess& unset_bytes) {
  const std::uint32_t takers = std::bit_width(domain.attempt.topology.domains() - 1) + 1;
  const auto share = [takers](std::uint64_t bytes, std::uint32_t holders) {
    return holders <= takers ? bytes : bytes * takers / holders;
  };
  std::uint64_t bytes = task.arguments->body_bytes;
  const ParcelLock hold(*task.arguments);
  for (const Slice& slice : task.arguments->buffers()) {
    if (slice.owner != nullptr)
      bytes += share(slice.size, slice.owner->references.load(std::memory_order_relaxed));
  }
  for (const Handle& handle : task.arguments->handles()) {
    if (handle.cell == nullptr || (handle.role != Role::input && handle.role != Role::future)) continue;
    const Cell& cell = *handle.cell;
    const std::uint32_t known = cell.value_bytes.load(std::memory_order_relaxed);
    bytes += share(known != 0 ? known : unset_bytes(cell),
                   cell.references.load(std::memory_order_relaxed) & ~linked_bit);
  }
  return bytes;
}

}  // namespace troth::runtime
