// The file in which a domain traces its tasks: the TraceHeader of launch.hpp as one line of JSON, and then
// TraceRecords.
//
// Times are nanoseconds of the domain's steady clock, which has no relation to another machine's. So each
// domain but the first also records how its clock compares with its parent's, in a tree over the domains.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <type_traits>

namespace troth::launch {

// The name of a job's first task.
inline constexpr std::uint64_t entry_task = 1;

// One segment: a plain task, or a coroutine from where it resumed until it had to wait again.
struct TraceRecord {
  // A record of this kind is a comparison of clocks. It began at `start` and took `duration`, and halfway
  // through, the parent's clock read `priority`, give or take half the duration.
  static constexpr std::uint16_t clock_kind = UINT16_MAX;

  enum Arrival : std::uint32_t { spawned_here, sent, stolen };

  std::uint64_t task = 0;    // its name, which all segments of a coroutine share
  std::uint64_t parent = 0;  // the task that spawned it; 0 for a coroutine that resumes
  std::uint64_t after = 0;   // the maker of the value that it got last; 0 if it has no inputs
  std::int64_t priority = 0;
  std::int64_t start = 0;
  std::int64_t duration = 0;
  std::uint32_t queued_us = 0;  // how long before its start it became ready
  std::uint16_t kind = 0;
  std::uint16_t seat = 0;  // the worker's number in its domain
  // Version 2 lacks these two.
  std::uint32_t arrival = spawned_here;
  std::uint32_t received_bytes = 0;  // the copies that it was the first in its domain to read
};
static_assert(sizeof(TraceRecord) == 64 && std::has_unique_object_representations_v<TraceRecord>);

using TraceSink = std::function<void(std::uint32_t domain, std::span<const TraceRecord>)>;

}  // namespace troth::launch
