// How a dispatcher reaches each machine of its crew. It has links to a few, the *foremen*, and each of those
// has links to its share of the rest. It touches no clock or network.
//
// Invariants:
// 1. A machine keeps its seat for as long as it is heard and its foreman stays.
// 2. A new seat has a higher serial than any before it, so a machine knows which of two callers to refuse.
// 3. A machine that is not heard gets another seat before it counts as lost, so no foreman can stop a group.
#pragma once

#include <set>

#include "keeper/rules/group_records.hpp"

namespace troth::keeper {

struct Seat {
  std::string boot;
  std::uint64_t serial = 0;
  bool operator==(const Seat&) const = default;
};
TROTH_JSON(Seat, boot, serial)
using Seats = std::map<std::string, Seat>;  // by machine

// Tells a machine that its dispatcher cannot hear to stop its group, and to take no more orders from that
// seat or an earlier one. It goes there and back by the cluster's tree, which has every machine that is up.
struct Dismissal {
  std::string job;
  std::string life;           // in its timeline, as an Order gives it
  std::uint32_t attempt = 0;  // of the trunk
  std::string dispatcher;     // this and the next are machines' names
  std::string machine;
  Seat seat;
  bool is_obeyed = false;
};
TROTH_JSON(Dismissal, job, life, attempt, dispatcher, machine, seat, is_obeyed)

class CrewTree {
 public:
  static constexpr std::size_t fan_out = 32;

  // The dispatcher's `own` machine is nobody's foreman.
  explicit CrewTree(std::string own) : own_(std::move(own)) {}

  void set_crew(const Crew& crew);
  // Returns false if that is not the machine's seat.
  [[nodiscard]] bool hear(const std::string& machine, std::uint64_t serial);
  // Returns those that have not been heard for `patience` ticks.
  [[nodiscard]] Names tick(unsigned patience);
  [[nodiscard]] const Seat& seat_of(const std::string& machine) const { return members_.at(machine).seat; }
  // Gives the machine another seat. Returns false, and does nothing, if `seat` is no longer its own.
  [[nodiscard]] bool vacate(const std::string& machine, const Seat& seat);

  // "" stands for the dispatcher in both of these.
  [[nodiscard]] const std::string& foreman_of(const std::string& machine) const {
    return members_.at(machine).foreman;
  }
  // For each foreman whose seats have changed, all of them.
  [[nodiscard]] std::map<std::string, Seats> take_seats();
  // It has a new link, and so has dropped its own.
  void repeat_seats(const std::string& foreman);

 private:
  struct Place {
    Seat seat;
    std::string foreman;
    unsigned quiet_ticks = 0;
    bool is_doubted = false;  // it lost its last seat by silence, and has not been heard since
  };

  void seat(const std::string& machine);
  // Returns those that it was the foreman of, which need other seats.
  Names unseat(const std::string& machine);
  void reseat(Names machines);

  const std::string own_;
  std::map<std::string, Place> members_;
  std::map<std::string, Seats> gangs_{{"", {}}};  // by foreman
  std::set<std::string> untold_;                  // foremen
  std::uint64_t last_serial_ = 0;
};

}  // namespace troth::keeper
