// The machines that a job holds for its groups, and whether its trunk needs more than one of them. That is
// all that the coordinator has to do with groups; see docs/groups.md. Nothing here touches a clock.
#pragma once

#include "control/policy.hpp"

namespace troth::keeper {

class JobCrew {
 public:
  struct Condition {
    std::string boot;  // "" if it is down
    bool leaves = false;
    bool runs_group = false;
  };
  using Look = std::function<Condition(const std::string& machine)>;

  // It has one from when an attempt offers groups until the next that is wide. It may be empty.
  [[nodiscard]] bool exists() const { return crew_.has_value(); }
  [[nodiscard]] const std::optional<Crew>& record() const { return crew_; }
  // In NaturalOrder.
  [[nodiscard]] Names machines() const;
  [[nodiscard]] bool is_vacating() const { return crew_ && !crew_->leaving.empty(); }
  [[nodiscard]] bool wants_narrow_trunk() const { return is_narrow_; }

  void inherit(Crew crew);
  void disband() { crew_.reset(); }
  void replace(const Names& machines, const Look& look);
  void add(const Names& machines, const Look& look);
  // Lets go of those that are lost, and of those that leave once their groups have moved.
  void review(const Look& look, Instant now);

  // `tally` is of the trunk's attempt, and `budget` of its first machine. Returns whether a crew is now due.
  bool watch_trunk(const Tally& tally, std::uint64_t budget, Instant now);
  // For good: it did not fit on one machine.
  void widen_trunk();

 private:
  std::optional<Crew> crew_;
  std::map<std::string, Instant> leaving_since_;
  bool is_narrow_ = false;
  Instant misfit_since_ = Instant::max();  // the trunk has been the wrong width
  Duration patience_ = std::chrono::seconds(1);
};

}  // namespace troth::keeper
