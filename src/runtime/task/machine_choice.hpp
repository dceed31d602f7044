// Decides what share of its places each machine declines, from what all of them have measured.
//
// A job's pace is taken to be the hypotenuse of two times. One is its work over the speed of the machines in
// use. The other is its chains of dependencies, which cross every one of those machines and so grow with the
// root mean square of their delays. The share of time that workers are busy gives the ratio of the two. The
// machines are ranked by delay, and the job keeps as many of the quickest as make that pace least. So a busy
// job keeps all but a crippled machine, and one that mostly waits keeps only the quick ones.
//
// journal/choosing-machines.md has the measurements.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "runtime/domain/place_share.hpp"

namespace troth::runtime {

// What a machine has measured in the last few seconds.
struct MachineReport {
  std::uint32_t round_trip_nanoseconds = 0;  // the mean, to its median neighbour; 0 if unknown
  std::uint32_t task_nanoseconds = 0;        // the mean of its long tasks; 0 if it ran too few
  std::uint16_t workers = 0;
  std::uint8_t busy = 0;  // this and the next are in parts of PlaceShare::whole
  std::uint8_t memory_used = 0;
};

class MachineChoice {
 public:
  explicit MachineChoice(std::size_t machines) : machines_(machines), shares_(machines) {}

  // Takes a report for each machine. Returns true if a share changed.
  bool update(std::span<const MachineReport> reports);
  [[nodiscard]] std::span<const PlaceShare> shares() const { return shares_; }

 private:
  struct Machine {
    bool in_play = false;  // the job has given it work
    bool dropped = false;
    double slowness = 1;  // its tasks' time over the median machine's
    double delay = 0;     // nanoseconds that a chain spends on its way through
    double speed = 0;     // in median workers
  };

  [[nodiscard]] double newest_weight() const;
  void estimate(std::span<const MachineReport> reports);
  void choose_dropped(std::span<const MachineReport> reports);
  [[nodiscard]] std::uint8_t share_for_speed(std::size_t index, std::span<const MachineReport> reports,
                                             double usual_speed, double usual_busy) const;

  std::vector<Machine> machines_;
  std::vector<std::size_t> ranked_;  // those in play, quickest first
  std::vector<PlaceShare> shares_;
  double updates_ = 0;
  double busy_workers_ = 0;  // a mean, like each delay
};

}  // namespace troth::runtime
