// The machines that a job holds for its groups, and whether its trunk needs more than one of them. That is
// all that the coordinator has to do with groups; see docs/programs/groups.md. Nothing here touches a clock.
#pragma once

#include "control/policy.hpp"
#include "keeper/rules/final_cut.hpp"
#include "keeper/rules/lessons.hpp"

namespace troth::keeper {

class JobCrew {
 public:
  struct Condition {
    std::string boot;  // "" if it is down
    std::optional<Leave> leaves;
    bool has_group = false;
    Duration patience = FinalCut::longest_patience;  // for its final cut
  };
  using Look = std::function<Condition(const std::string& machine)>;

  // It has one from when an attempt offers groups until the next that is wide. It may be empty.
  [[nodiscard]] bool exists() const { return crew_.has_value(); }
  [[nodiscard]] const std::optional<Crew>& record() const { return crew_; }
  // In NaturalOrder.
  [[nodiscard]] Names machines() const;
  [[nodiscard]] std::size_t count_staying() const {
    return crew_ ? crew_->boots.size() - crew_->leaving.size() : 0;
  }
  // Whether a machine is leaving for that reason, or a more urgent one.
  [[nodiscard]] bool is_vacating(Leave least = Leave::retire) const;
  [[nodiscard]] bool wants_narrow_trunk() const { return is_narrow_; }

  void inherit(Crew crew) { crew_ = std::move(crew); }
  void disband() { crew_.reset(); }
  void replace(const Names& machines, const Look& look);
  void add(const Names& machines, const Look& look);
  // Lets go of those that are lost, and of those that leave once their groups have moved. Returns whether
  // the time of one was up before that.
  bool review(const Look& look, Instant now);

  struct Trunk {
    std::size_t machines = 1;
    std::uint64_t budget = 0;  // of its first
    double work_seconds = 0;   // since its root
  };
  // `tally` is of the trunk's attempt. Returns whether that is to start again from its root on one machine,
  // since a final cut and a part from each of so many would cost more.
  [[nodiscard]] bool watch_trunk(const Trunk& trunk, const Tally& tally, Instant now);
  // A fault has stopped the trunk on that many. Once too many machines have started in vain, it tries one,
  // which is enough if it has groups.
  void note_loss(std::size_t machines);
  void note_commit() { wasted_starts_ = 0; }
  // For now: it has work for more, or its checkpoint has not reached one machine.
  void try_wide_trunk();
  // For good: it did not fit on one machine.
  void widen_trunk();

  void list(Lessons& lessons);

 private:
  std::optional<Crew> crew_;
  std::map<std::pair<std::string, Leave>, Instant> leaving_since_;
  bool is_narrow_ = false;
  bool is_large_ = false;  // for one machine
  bool has_replayed_ = false;
  std::size_t wasted_starts_ = 0;          // of machines, since the last commit
  Instant misfit_since_ = Instant::max();  // the trunk has been the wrong width
  Duration patience_ = std::chrono::seconds(1);
};

}  // namespace troth::keeper
