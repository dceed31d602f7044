// What the coordinator knows of a job's attempt while it lasts, and the Signal that it gives the attempt's
// machines. All of it is dropped when the attempt stops, so what must outlast that belongs to the Job.
#pragma once

#include "keeper/coordinator/attempts/job_progress.hpp"
#include "keeper/coordinator/attempts/run.hpp"
#include "keeper/coordinator/leadership.hpp"
#include "keeper/rules/cuts.hpp"

namespace troth::keeper {

class CurrentAttempt {
 public:
  struct Ending {
    enum class Kind { fault, gives_way, fails_job };

    std::string reason;
    Kind kind = Kind::fault;
  };
  // What others ask of it.
  struct Demands {
    std::optional<Demand> departure;
    std::optional<Demand> reallotment;
    std::string short_because;  // "" unless it has, with its crew, fewer machines than its least
  };

  // One that is `on_trial` begins from the root, although the job's checkpoint is further on.
  CurrentAttempt(Leadership& leadership, const Order& order, const Effort& checkpoint,
                 const PendingCut& pending, bool on_trial);

  [[nodiscard]] const Run& run() const { return run_; }
  [[nodiscard]] const Order& order() const { return run_.order(); }
  [[nodiscard]] Names working() const { return run_.working(); }
  [[nodiscard]] Instant began() const { return began_; }
  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] const JobProgress& progress() const { return progress_; }
  [[nodiscard]] const Signal& signal() const { return signal_; }
  void hear(const Tally& tally, const JobRecord& record);
  void publish_signal();
  void replace_spare(const Member& spare) { run_.replace_spare(spare); }

  // Its start, in this order.
  // The keepers with those boots have been asked for parts. Those that work in it always are.
  void note_asked(const Names& boots) { asked_.insert(boots.begin(), boots.end()); }
  [[nodiscard]] bool has_asked_all_that_are_up() const;
  void note_moved_parts(bool any, std::string problem);
  void note_unreadable(bool is_of_young, std::string why) {
    unreadable_.at(is_of_young ? 1 : 0) = std::move(why);
  }
  // By a machine that was asked for parts, and is not in the attempt.
  [[nodiscard]] const std::string& unreadable(bool is_of_young) const {
    return unreadable_.at(is_of_young ? 1 : 0);
  }
  [[nodiscard]] const std::string& moving_problem() const { return moving_problem_; }
  // These two return what it still waits for, or "".
  [[nodiscard]] std::string await_prepared();
  void lay_out(const Layout& layout, const JobRecord& record);
  [[nodiscard]] std::string await_started();
  void note_started(std::string identity, double seconds_between_losses);
  // Returns how many tasks it has restored, once every domain has resumed.
  [[nodiscard]] std::optional<std::uint64_t> note_running();

  [[nodiscard]] bool is_laid_out() const { return domains_ > 0; }
  // The job is to prefer the machines of its checkpoint to this attempt's.
  void disown_layout() { domains_ = 0; }
  [[nodiscard]] bool restores() const { return restores_; }
  // "" until every machine has shown the same one.
  [[nodiscard]] const std::string& identity() const { return identity_; }
  [[nodiscard]] bool is_running() const { return running_since_.has_value(); }
  [[nodiscard]] bool is_on_trial() const { return on_trial_; }
  void end_trial() { on_trial_ = false; }

  // Its troubles.
  void check_links();
  [[nodiscard]] RestartPolicy::Facts facts(std::vector<Finding> findings, const std::string& lost) const;
  void ask_for_audits();

  // Its checkpoints.
  // Its own, or the one that it was given until a cut overtakes that; or none.
  [[nodiscard]] const PendingCut& pending() const { return pending_; }
  // It has no second machine for its copies, although the cluster has others. Its cuts are then young.
  [[nodiscard]] bool is_lone() const;
  void drop_pending() { pending_ = {}; }
  [[nodiscard]] bool should_regain_histories() const;
  [[nodiscard]] bool has_failed_cut() const { return cuts_.has_failed(tally_); }
  [[nodiscard]] bool has_failed_to_save() const { return failed_to_save_; }
  // Returns whether another spare is worth a new attempt, which loses little only at the first failure.
  [[nodiscard]] bool note_failed_cut();
  void abandon_cut(std::int64_t epoch);
  [[nodiscard]] bool has_cut_to_commit() const;
  // Enters that cut in `record`. Returns as Cuts::commit() does.
  [[nodiscard]] bool commit(JobRecord& record);
  // The catalog has those two. The attempt gives way with the newer, or its machines are told.
  void note_recorded(const Checkpoint& checkpoint, const Checkpoint& young,
                     const std::optional<Demand>& asked, double seconds_between_losses);

  // Giving up its machines.
  [[nodiscard]] Demands& demands() { return demands_; }
  [[nodiscard]] unsigned pauses_ended() const { return pauses_ended_; }
  // The fewest machines that would repay a restart.
  [[nodiscard]] std::size_t least_worth_growing_to(double seconds_between_losses) const;
  // Returns whether it is to stop.
  [[nodiscard]] bool gives_way(const std::optional<Demand>& asked, bool is_crew_vacating);
  void note_unsaved_groups() { groups_lost_work_ = true; }
  // When the first machine fell silent whose loss the dispatcher has yet to report.
  void note_silent_crew(double at) { crew_silent_at_ = at; }
  [[nodiscard]] double take_silent_crew() { return std::exchange(crew_silent_at_, 0); }

  // Its end.
  [[nodiscard]] bool has_result() const;
  void begin_finishing();
  [[nodiscard]] const Json& figures() const { return figures_; }
  // Its root runs what follows troth::run, which may take any time.
  [[nodiscard]] bool is_in_main() const;
  // Returns what a machine has found wrong with its files or with the program's exit, if anything.
  [[nodiscard]] std::optional<Finding> collect_audits(std::string& waiting);
  [[nodiscard]] bool is_audited() const { return audited_.size() == order().working; }
  // It only decides, so the attempt stays for its callers. The first decision stands.
  void stop(std::string reason, Ending::Kind kind = Ending::Kind::fault);
  [[nodiscard]] const std::optional<Ending>& ending() const { return ending_; }

 private:
  [[nodiscard]] bool is_audited_but_for_root() const;
  [[nodiscard]] PendingCut latest_cut() const;
  void examine_straggler(const std::string& machine, bool Share::*step);
  bool follow(Cuts::Outcome outcome, const std::optional<Demand>& asked);

  Leadership& leadership_;
  Run run_;
  const Instant began_ = now();
  Signal signal_;
  Tally tally_;
  JobProgress progress_;

  std::set<std::string> asked_;
  bool was_given_parts_ = false;
  std::string moving_problem_;
  std::array<std::string, 2> unreadable_;
  Instant examined_at_;
  std::uint32_t domains_ = 0;
  bool restores_ = false;
  bool is_from_young_ = false;
  double restored_seconds_ = 0;
  bool on_trial_;
  std::string identity_;
  std::optional<Instant> running_since_;

  Cuts cuts_{began_};
  PendingCut pending_;
  Instant committed_at_;
  bool failed_to_save_ = false;     // since its last checkpoint
  std::uint64_t groups_given_ = 0;  // at least, by the time that its last cut was recorded
  std::uint64_t groups_saved_ = 0;  // at least, in that cut

  Demands demands_;
  unsigned pauses_ended_ = 0;
  bool groups_lost_work_ = false;  // in giving way
  double crew_silent_at_ = 0;

  Json figures_;
  std::set<std::string> audited_;  // the machines that have checked their files since the result was made
  std::optional<Ending> ending_;
};

// A machine that is lost drops out of the sums before its attempt stops, but what it spent stays spent.
[[nodiscard]] Tally with_spent_of(const Tally& earlier, Tally tally);

}  // namespace troth::keeper
