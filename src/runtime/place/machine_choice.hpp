// Decides, from what all machines have measured, which of them take the places of each tier, and what share
// of its places each declines.
//
// A job that mostly waits is paced by its chains, which meet every stall of every machine that they cross. So
// the places that are due soon go to the quietest machines, those due later to the next, and none to the
// noisiest. That changes only where new places go. Declining moves places away from their values, so it is
// kept for a machine that is crippled, or slow and overworked.
//
// In a job whose tasks have no places, the machines that are much noisier than the rest *rest*, as far as the
// others have room.
//
// journal/placement/following-quiet-machines.md and journal/placement/the-unhinted-chain.md have the
// measurements.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "runtime/domain/bindings.hpp"
#include "runtime/domain/place_share.hpp"

namespace troth::runtime {

// What a machine has measured lately.
struct MachineReport {
  std::uint32_t round_trip_nanoseconds = 0;  // the mean, to its median neighbour; 0 if unknown
  std::uint32_t task_nanoseconds = 0;        // the mean of its long tasks; 0 if it ran too few
  std::uint32_t late_nanoseconds = 0;        // the mean since its last report; 0 if unknown. See Lateness.
  std::uint16_t cores = 0;
  std::uint8_t busy = 0;  // this and the next are in parts of PlaceShare::whole
  std::uint8_t memory_used = 0;
};

// What a job does with its machines.
struct Habits {
  bool places = true;    // it gives tasks places on several
  bool spreads = false;  // the runtime places its tasks, and none is in a tier
};

class MachineChoice {
 public:
  explicit MachineChoice(std::size_t machines);

  // Takes, for each machine, how many places that are due later are bound to it.
  void note_held(std::span<const std::uint32_t> places);
  // Begins with those that hold some in the second tier, and the others in the first, if they are enough.
  void resume();
  void unseat_all() { seats_ = {}; }
  // Takes a report for each machine. Returns true if a share or a seat changed.
  bool update(std::span<const MachineReport> reports, Habits habits = {});
  [[nodiscard]] std::span<const PlaceShare> shares() const { return shares_; }
  // Empty if the tier is best dealt to all machines.
  [[nodiscard]] std::span<const DomainIndex> seats(Tier tier) const {
    return seats_[static_cast<std::size_t>(tier)];
  }
  // Whether lateness could make a difference.
  [[nodiscard]] bool has_room_to_choose() const { return has_room_; }

 private:
  struct Machine {
    [[nodiscard]] double noise() const;

    bool in_play = false;  // the job has given it work
    bool dropped = false;
    bool rests = false;
    double slowness = 1;  // its tasks' time over the median machine's
    double delay = 0;     // nanoseconds that a chain spends on its way through
    double lateness = 0;
    double lateness_reports = 0;
    double round_trip = 0;
    double held = 0;  // its places that are due later, over those of the machine with most
  };
  using Seats = std::array<std::vector<DomainIndex>, 2>;

  [[nodiscard]] bool has_tiers() const { return !seats_[0].empty(); }
  void estimate(std::span<const MachineReport> reports);
  void drop_crippled(std::span<const MachineReport> reports);
  [[nodiscard]] bool finds_room(std::span<const MachineReport> reports) const;
  void rest_noisy(std::span<const MachineReport> reports, bool may_rest);
  void rank_for(Tier tier, std::span<DomainIndex> candidates) const;
  [[nodiscard]] Seats choose_seats(std::span<const MachineReport> reports) const;
  bool choose_shares(std::span<const MachineReport> reports, bool may_decline);
  [[nodiscard]] std::uint8_t share_for_speed(std::size_t index, const MachineReport& report,
                                             double usual_speed, double usual_busy) const;

  std::vector<Machine> machines_;
  std::vector<DomainIndex> in_play_;
  std::vector<PlaceShare> shares_;
  Seats seats_;
  bool has_room_;
  int reports_needed_ = 1;  // of each machine's lateness, before a seat changes
  double updates_ = 0;
};

}  // namespace troth::runtime
