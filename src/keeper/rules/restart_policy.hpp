// What follows when the attempt of a job or group has lost a machine, or one of its machines reports trouble.
// Nothing here touches a clock, a disk or the network.
//
// Invariants:
// 1. A fault that passes never fails a job, and nor does one that only some of its machines have.
// 2. A job that fails wherever it runs is failed in the end.
// 3. The job is not blamed for an error until each of its machines has checked its copy of the program.
// 4. A driver's job never leaves its checkpoint for lack of room, since it would lose its remotes.
#pragma once

#include "control/policy.hpp"
#include "keeper/rules/placement.hpp"
#include "keeper/rules/stuck_watch.hpp"

namespace troth::keeper {

struct Finding {
  std::string machine;
  Verdict verdict;
};
// The likeliest cause comes first.
void sort_by_trouble(std::vector<Finding>& findings);

class RestartPolicy {
 public:
  static constexpr Duration least_bench = std::chrono::seconds(5);

  // Of one attempt. It has `findings`, or has `lost` a machine.
  struct Facts {
    Instant now;
    Fleet fleet;
    Names working;
    std::vector<Finding> findings;  // in the order of Trouble
    std::string lost;
    std::string unaudited;     // one that has not checked its copy of the program, or ""
    bool has_suspect = false;  // one that may be dead
    bool some_started = false;
    bool all_started = false;
    bool restored = false;
    bool is_from_young = false;  // it restored a young cut
    bool is_narrow_trunk = false;
    bool was_given_parts = false;  // of its checkpoint, by other machines
  };

  enum class Step {
    wait,   // for more reports
    audit,  // have the machines check their copies of the program
    restart,
    restart_on_more,      // machines, or larger ones
    restart_wide,         // with the trunk on all the job's machines
    restart_from_commit,  // and not from its young cut
    restart_from_root,
    restart_when_changed,  // after the delay, or as soon as machines come or go
    ungroup,
    fail,
  };
  struct Decision {
    Step step = Step::restart;
    std::string reason;
    Duration delay{};      // before the next attempt
    std::string sits_out;  // a machine, which no job gets for at least `bench`
    Duration bench = least_bench;
    Names examined;  // machines whose links may be at fault
    bool doubts_inputs = false;
  };

  // It counts crashes and deaths in `record`, where the next coordinator finds them, and tells `placement`
  // which machines to avoid.
  RestartPolicy(JobRecord& record, Placement& placement);

  [[nodiscard]] Decision decide(const Facts& facts);
  // As StuckWatch::judge().
  [[nodiscard]] std::string judge_stillness(const launch::Stillness& seen, Instant now);
  // The job has no attempt. It does not wait long for others, to do without a machine on which a task was
  // stuck.
  void note_waiting(Instant now);
  void note_attempt() { complained_at_.reset(); }
  void note_checkpoint();
  [[nodiscard]] bool has_had_false_start() const { return false_starts_ > 0; }
  // Attempts since the last checkpoint that were given parts, and found one damaged.
  [[nodiscard]] unsigned spoilt_moves() const { return spoilt_moves_; }
  // Only the machine that loads a copy finds it damaged, so its source may be too. Each source has had a turn
  // by now.
  [[nodiscard]] bool doubts_every_copy() const { return spoilt_moves_ >= 4; }

  // With those of its Placement.
  void list(Lessons& lessons);

 private:
  Decision on_finding(const Facts& facts);
  Decision on_complaints(const Facts& facts);
  Decision on_no_memory(const Facts& facts);
  bool is_killed_in_every_run(const std::string& subject);
  Decision on_crash(const Facts& facts, Decision restart);
  Decision on_death(const Facts& facts, Decision restart);
  Decision on_failed_start(const Facts& facts, Decision restart);
  Decision on_unfit(const Facts& facts, Decision restart);
  Decision go_back(const Facts& facts, const std::string& why);
  Decision slowly(Decision restart);

  JobRecord& record_;
  Placement& placement_;
  StuckWatch stuck_;
  Instant stirred_at_;
  Instant judged_at_;
  std::optional<Instant> complained_at_;  // in this attempt
  std::vector<Complaint> complaints_;     // the latest few, of earlier ones
  unsigned false_starts_ = 0;             // attempts in a row that a machine was unfit for
  unsigned wasted_runs_ = 0;              // attempts that had begun to run when a machine proved unfit
  unsigned spoilt_moves_ = 0;
  unsigned refused_restores_ = 0;  // in a row, of a driver's checkpoint that is sound
  // By machine: attempts since the last checkpoint that it spoilt.
  std::map<std::string, unsigned> bad_files_;
};

}  // namespace troth::keeper
