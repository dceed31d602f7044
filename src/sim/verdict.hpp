// What a simulated run reports: a broken rule, or counts of what happened.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

namespace troth::sim {

// Prints what went wrong, and ends the process of this run.
[[noreturn]] void violation(std::string_view what);

inline void expect(bool holds, std::string_view otherwise) {
  if (!holds) violation(otherwise);
}

// Each shows that runs reach some state. A sweep adds them up.
enum class Probe : std::uint8_t {
  runs,
  steps,
  idle_steps,
  simulated_us,
  tasks,
  restored_tasks,
  tasks_rerun,
  work_us,
  saved_bytes,
  stolen_tasks,
  evicted_bytes,
  read_back_bytes,
  written_bytes,
  recalls,
  lost_values,
  packets,
  network_bytes,
  attempts_ended,
  ended_in_restore,
  restores,
  salvaged_parts,
  spread_parts,
  groups_run,
  groups_kept,
  ungrouped,
  commits,
  abandons,
  failed_saves,
  refused_files,
  damaged_files_saved,
  divergences,
  stuck_machines,
  pauses,
  partitions,
  evictions,
  steps_with_held_tasks,
  steps_with_blocked_tasks,
  redirects,
  rechecks,
  subscriptions,
  relayed_values,
  pipelined_waits,
  out_of_memory,  // random programs must reach all before this
  lingering_tasks,
  lingered_values,
  parked_threads,
  files_emitted,
  files_emitted_again,
  messages_awaited,
  offers_of_groups,
  expected_errors,
  peak_heap_bytes,  // of any one domain, so a sweep takes the greatest
  count,
};

class Probes {
 public:
  static constexpr std::size_t size = static_cast<std::size_t>(Probe::count);
  static constexpr std::array<std::string_view, size> names{"runs",
                                                            "steps",
                                                            "idle_steps",
                                                            "simulated_us",
                                                            "tasks",
                                                            "restored_tasks",
                                                            "tasks_rerun",
                                                            "work_us",
                                                            "saved_bytes",
                                                            "stolen_tasks",
                                                            "evicted_bytes",
                                                            "read_back_bytes",
                                                            "written_bytes",
                                                            "recalls",
                                                            "lost_values",
                                                            "packets",
                                                            "network_bytes",
                                                            "attempts_ended",
                                                            "ended_in_restore",
                                                            "restores",
                                                            "salvaged_parts",
                                                            "spread_parts",
                                                            "groups_run",
                                                            "groups_kept",
                                                            "ungrouped",
                                                            "commits",
                                                            "abandons",
                                                            "failed_saves",
                                                            "refused_files",
                                                            "damaged_files_saved",
                                                            "divergences",
                                                            "stuck_machines",
                                                            "pauses",
                                                            "partitions",
                                                            "evictions",
                                                            "steps_with_held_tasks",
                                                            "steps_with_blocked_tasks",
                                                            "redirects",
                                                            "rechecks",
                                                            "subscriptions",
                                                            "relayed_values",
                                                            "pipelined_waits",
                                                            "out_of_memory",
                                                            "lingering_tasks",
                                                            "lingered_values",
                                                            "parked_threads",
                                                            "files_emitted",
                                                            "files_emitted_again",
                                                            "messages_awaited",
                                                            "offers_of_groups",
                                                            "expected_errors",
                                                            "peak_heap_bytes"};

  std::uint64_t& operator[](Probe probe) { return counts_[static_cast<std::size_t>(probe)]; }
  std::uint64_t operator[](Probe probe) const { return counts_[static_cast<std::size_t>(probe)]; }
  void add(const Probes& more) {
    const std::uint64_t peak = std::max((*this)[Probe::peak_heap_bytes], more[Probe::peak_heap_bytes]);
    for (std::size_t i = 0; i < size; ++i) counts_[i] += more.counts_[i];
    (*this)[Probe::peak_heap_bytes] = peak;
  }

 private:
  std::array<std::uint64_t, size> counts_{};
};

}  // namespace troth::sim
