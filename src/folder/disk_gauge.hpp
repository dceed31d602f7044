// Tells from samples whether a disk holds its keeper up, and by how much. Nothing here touches a clock or a
// disk. Time is counted in ticks, so that a pause of the keeper is not taken for the disk's.
//
// A disk that is waited for may merely have much to do. So it is judged by the time that another disk would
// have taken for the same work. journal/recovery/slow-disks.md has the alternatives.
#pragma once

#include <deque>
#include <list>
#include <optional>

#include "base/clock.hpp"
#include "control/records/basics.hpp"

namespace troth::keeper {

// As a trial found it.
struct DiskPace {
  double sync_seconds = 0;
  double bytes_a_second = 0;  // or unknown
  bool fails = false;         // its writes
};
TROTH_JSON(DiskPace, sync_seconds, bytes_a_second, fails)

// No disk counts as quicker, so one that keeps up with a fifth of this is never slow.
inline constexpr DiskPace ordinary_pace{.sync_seconds = 0.02, .bytes_a_second = 160 << 20};

// What a disk did while it was waited for.
struct DiskWork {
  double seconds = 0;
  std::uint64_t syncs = 0;
  std::uint64_t bytes = 0;

  [[nodiscard]] static DiskWork at(const DiskPace& pace);
  [[nodiscard]] bool is_far_slower_than(const DiskPace& pace) const;
  [[nodiscard]] bool is_far_slower_than_most(const std::vector<DiskPace>& paces) const;
};

class DiskGauge {
 public:
  struct Call {
    Duration began;
    std::uint64_t bytes = 0;
  };
  using Ticket = std::list<Call>::const_iterator;

  // Of a call that waits for the disk to take at most that many bytes.
  [[nodiscard]] Ticket begin(std::uint64_t bytes);
  void end(Ticket call);

  // `moved` is the count of all that the device has read and written, if there is one. It is needed only
  // while is_in_use().
  void tick(std::optional<std::uint64_t> moved);
  [[nodiscard]] bool is_in_use() const { return !calls_.empty() || waited_ticks_ > 0; }

  // Its latest work, if that has held the keeper up and an ordinary disk would have been far quicker.
  [[nodiscard]] std::optional<DiskWork> lag() const;
  // It has lately been slow for some seconds, whatever it is now.
  [[nodiscard]] bool has_lately_been_slow() const;
  // No call has ended for a while. Without the device's count, it may be busy with a large one.
  [[nodiscard]] bool seems_silent() const;
  // It is waited for, and is known to have done nothing for a while.
  [[nodiscard]] bool is_silent() const;
  // It has shown nothing for so long that no other disk need be compared with it.
  [[nodiscard]] bool is_dead() const;

 private:
  struct Sample {
    bool waits = false;
    std::uint64_t syncs = 0;
    std::uint64_t bytes = 0;
  };

  // None unless it was waited for during `least` of that time, and was far slower than an ordinary disk.
  [[nodiscard]] std::optional<DiskWork> slow_work_of_last(Duration time, Duration least) const;
  [[nodiscard]] std::uint64_t awaited_bytes() const;

  Duration ticked_{};
  std::list<Call> calls_;  // oldest first
  Sample latest_;          // of the calls that have ended since the last tick
  std::deque<Sample> samples_;
  std::size_t waited_ticks_ = 0;  // among those
  std::optional<std::uint64_t> moved_;
  Duration silence_{};
};

}  // namespace troth::keeper
