// The counts that machines send up while an attempt runs.
#pragma once

#include <algorithm>
#include <array>
#include <map>

#include "control/records/basics.hpp"
#include "launch/launch.hpp"
#include "launch/stillness.hpp"

namespace troth::keeper {

// A job's groups, as its dispatcher counts them.
struct GroupTally {
  std::string dispatcher;  // random; "" until that is in charge
  std::uint64_t out = 0;   // that the trunk waits for
  std::uint64_t running = 0;
  std::uint64_t recovering = 0;  // that a fault has stopped, and that are yet to run again
  std::uint64_t vacating = 0;    // that still need a machine which is leaving
  std::uint64_t withheld = 0;    // whose results wait only for the trunk's pause to end
  std::uint64_t tasks = 0;       // that those which are out have finished and kept
  std::uint64_t ready = 0;       // these three are of those that run
  std::uint64_t memory_bytes = 0;
  double longest_task_seconds = 0;
  bool are_all_given = false;  // to the trunk's present attempt
  std::string last_trouble;    // why one last started again
  std::uint64_t done = 0;
  std::uint64_t restarts = 0;
  std::uint64_t moved = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t tasks_rerun = 0;
  std::uint64_t cut_short = 0;    // that left a machine with work unsaved
  std::uint64_t handed_back = 0;  // to the trunk

  // These only grow.
  static constexpr std::array events{
      &GroupTally::done,        &GroupTally::restarts,  &GroupTally::moved,      &GroupTally::checkpoints,
      &GroupTally::tasks_rerun, &GroupTally::cut_short, &GroupTally::handed_back};

  bool operator==(const GroupTally&) const = default;
  void add_events_of(const GroupTally& other) {
    for (const auto count : events) this->*count += other.*count;
  }
  void keep_events_of(const GroupTally& other) {
    for (const auto count : events) this->*count = std::max(this->*count, other.*count);
  }
};
TROTH_JSON(GroupTally, dispatcher, out, running, recovering, vacating, tasks, ready, memory_bytes,
           longest_task_seconds, done, restarts, moved, checkpoints, tasks_rerun, cut_short, handed_back,
           are_all_given, withheld, last_trouble)

// What changes all through an attempt. Relays merge tallies, so the coordinator reads one for each child.
struct Tally {
  bool operator==(const Tally&) const = default;

  std::uint32_t attempt = 0;
  std::uint64_t tasks = 0;
  double task_rate = 0;  // a second
  std::uint64_t waiting = 0;
  std::uint64_t ready = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t peak_bytes = 0;  // resident, at the least
  std::uint64_t network_bytes = 0;
  double cpu_seconds = 0;
  double work_seconds = 0;
  double fraction = -1;
  launch::PartProgress parts{};
  std::string note;
  std::int64_t epoch = -1;
  // One bit for each machine whose parts of `epoch` are audited and synced. A count would be wrong
  // while a machine that changed relays is heard through both.
  std::vector<std::uint64_t> safe;
  bool is_pending = false;  // one of those is still copying them
  bool is_young = false;    // one of those has left out a partner that is still being sent older files
  std::int64_t failed_epoch = -1;
  std::int64_t uncopied_epoch = -1;  // the latest that failed only when it was to be copied
  double longest_task_seconds = 0;   // of those that are running
  bool histories_would_fit = false;  // these two hold for some domain; see launch.hpp
  bool histories_would_not_fit = false;
  GroupTally groups;
  std::int64_t final_epoch = -1;    // cuts from this one on began after the latest pause did
  std::int64_t passing_epoch = -1;  // the latest that saved a running task as not yet begun
  launch::Stillness stillness{};
  bool is_idle = false;  // the job can do nothing until a call or a message comes
};
TROTH_JSON(Tally, attempt, tasks, task_rate, waiting, ready, memory_bytes, peak_bytes, network_bytes,
           cpu_seconds, work_seconds, fraction, parts, note, epoch, safe, failed_epoch, uncopied_epoch,
           histories_would_fit, histories_would_not_fit, groups, final_epoch, passing_epoch,
           longest_task_seconds, stillness, is_idle, is_young, is_pending)

using Tallies = std::map<std::string, Tally>;  // by the attempt's token

}  // namespace troth::keeper
