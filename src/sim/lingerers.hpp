// Stands in for the keepers' account of lingering tasks, and checks that no task runs twice at once.
//
// A domain that lingers is sealed, so nothing that follows can change what it does. It is simulated to its
// end first, and the clock is then put back for the next attempt.
#pragma once

#include "sim/dispatcher.hpp"
#include "sim/machine.hpp"

namespace troth::sim {

class Lingerers {
 public:
  using Machines = std::span<const std::unique_ptr<Machine>>;

  // It lets every function of every program linger.
  Lingerers(const Settings& settings, Probes& probes);

  // For an attempt that is over. The machines that are `lost` stop at once. Returns when the next may begin.
  Instant take(Timeline& timeline, Machines machines, const Members& members,
               const std::set<std::uint32_t>& lost);
  // These two are for the next: before its machines are made, and after.
  void list(const Members& members, runtime::Attempt& attempt);
  void tell(Timeline& timeline, Machines machines, const Members& members) const;
  void check(const runtime::Domain& domain, Instant now) const;

 private:
  struct Task {
    launch::Lingerer lingerer;
    std::uint32_t machine = 0;  // its number
    Instant ends_at;
    std::optional<std::string> value{};  // its file
    std::uint64_t memory_bytes = 0;
  };
  struct Run {
    std::uint32_t machine = 0;
    Instant seen_at;  // last
  };

  // Returns whether the domain is over.
  bool follow(const Machine& machine, std::uint32_t number, Instant now);

  const Settings& settings_;
  Probes& probes_;
  Dice dice_;
  std::map<std::uint64_t, Task> tasks_;  // this and the next by name
  std::map<std::uint64_t, Run> runs_;    // that went on after their attempt
};

}  // namespace troth::sim
