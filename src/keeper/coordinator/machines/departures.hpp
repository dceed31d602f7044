// Machines that leave: those that have had notice, those that are being retired, and those that are dead. For
// the loop's thread only.
//
// Machines that leave together are drained together. Each job makes one final cut and starts again without
// them, while the Repairer copies their files and the catalog replaces its members. A new coordinator ends
// every attempt, so one that is leaving has every job make its cut, starts none, and resigns. If it only
// retires, a job that misses its cut becomes a *straggler*, and the others go on until that one has stopped.
//
// The disk of a machine that has been let go may be destroyed, and account_for() alone lets one go. A drain
// needs its word twice: the machine then refuses copies and says what it has, and the second rests on that.
// Nothing here is in the catalog: the next coordinator learns who is leaving from the reports and the board.
#pragma once

#include "keeper/coordinator/files/checkpoint_patrol.hpp"
#include "keeper/coordinator/files/group_shelter.hpp"
#include "keeper/coordinator/files/repairer.hpp"
#include "keeper/coordinator/machines/job_queue.hpp"
#include "keeper/coordinator/machines/start_trials.hpp"

namespace troth::keeper {

class Departures {
 public:
  // Requires: the tree still has the last coordinator's board.
  Departures(Leadership& leadership, const Jobs& jobs, const JobsBySequence& active, Repairer& repairer,
             Inventory& inventory, std::string reign, Action resign);

  // Tells the jobs that run what is asked of them.
  void advance();
  // Lets go of the machines that nothing needs any more.
  void tick();
  // What is still needed of those machines, if they go in that way. It sets off the checks that it lacks.
  [[nodiscard]] Account account_for(Parting parting, const Names& machines);
  // Null unless the job has run, and has not ended.
  [[nodiscard]] GroupShelter* shelter_of(const Job& job);
  // Has the catalog note where its groups' checkpoints lie, if it rests. Returns false if it is too soon.
  bool take_inventory(const Job& job);
  // Why no attempt may begin, or "".
  [[nodiscard]] std::string hold_up() const;
  // Null if the machine has had no notice, and otherwise what it still waits for.
  [[nodiscard]] Json describe(const std::string& machine) const;

 private:
  struct Leaving {
    std::string boot;
    std::optional<Instant> cut_by;  // if it has had notice
    std::string need = "it has just had notice";
    Leaver::Stage end = Leaver::Stage::halted;  // once there is no need
    std::uint64_t last_job = 0;  // the sequence of the latest that was submitted before it began to leave
  };

  void take_census();
  void take_inventories();
  [[nodiscard]] std::optional<Demand> demand_of(const Job& job) const;
  [[nodiscard]] bool should_resign() const;
  [[nodiscard]] bool is_straggler(const Job& job) const;
  [[nodiscard]] bool has_straggler() const;
  void note_stragglers();
  [[nodiscard]] bool have_jobs_stopped() const;
  [[nodiscard]] Names holders() const;
  [[nodiscard]] bool all_halt() const { return noticed_.size() == leadership_.roster.entries().size(); }
  [[nodiscard]] bool has_had_notice(const Roster::Entry& entry) const;
  // "", or why the others could not go on if `machine` retired now.
  [[nodiscard]] std::string need_of_cluster(const std::string& machine) const;
  void list_duties(Account& drained) const;
  void release_drained();
  void drop_dead();

  Leadership& leadership_;
  const Jobs& jobs_;
  const JobsBySequence& active_;
  Repairer& repairer_;
  Inventory& inventory_;
  const std::string reign_;
  const Action resign_;
  const bool may_resign_;  // not if it was elected although it was leaving
  std::uint64_t census_version_ = 0;
  std::map<std::string, Leaving> leaving_;
  std::map<std::uint64_t, GroupShelter> shelters_;  // by sequence
  std::map<std::string, std::string> noticed_;      // the boot in which each machine had notice
  std::optional<StartTrials> trials_;               // while any machine retires
  std::size_t remaining_ = 0;                       // that neither retire nor have had notice
  std::size_t staying_ = 0;                         // those of them that are not down
  Instant gathered_at_;    // until then, more machines may be about to join those that leave
  Instant gathers_until_;  // at the latest
  std::string hold_up_;
  Instant held_up_at_;
  std::set<std::string> stragglers_;  // their attempts' tokens
  std::set<std::string> known_;
  std::set<std::string>
      replaced_;  // those for which a new machine has joined while they were away or leaving
  Instant next_drop_;
  std::map<std::string, std::string> remaining_domains_;  // as in an Account's Remainder
  CheckpointPatrol patrol_{leadership_, active_, std::bind_front(&Departures::shelter_of, this)};
};

}  // namespace troth::keeper
