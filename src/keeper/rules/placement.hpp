// Which machines would do for a job's next attempt, and how many it needs. allotment.hpp shares them among
// jobs. Nothing here touches a clock.
//
// Invariants, by which every job ends once faults have stopped:
// 1. A job that waits for anything but other jobs holds no machine and no later job for more than a minute.
// 2. A machine on which a job has failed is tried again only when no other is left to try.
#pragma once

#include "keeper/rules/allotment.hpp"
#include "keeper/rules/fault_record.hpp"

namespace troth::keeper {

// How a machine stands with the coordinator.
struct Standing {
  std::string name;
  bool up = false;  // and has had no notice
  bool benched = false;
  bool retiring = false;
  Instant down_since = Instant::max();
  std::uint64_t memory_bytes = 0;
  std::string failure_domain;
  bool relays = false;  // it coordinates a large cluster, or passes on the news of one
  bool slow = false;    // its disk is, so only a job that needs it gets it
};
// Every machine of the cluster, in NaturalOrder.
using Fleet = std::vector<Standing>;

class Placement {
 public:
  // A job that needs something which is away keeps the others idle for this long, in case it is back at once.
  static constexpr Duration longest_idle_claim = std::chrono::minutes(1);

  // `least` and `most` are the job's --machines, or 0.
  Placement(std::uint32_t most, bool needs_spare, Instant submitted_at, std::uint32_t least = 0)
      : least_(std::max(least, 1U)),
        has_range_(least > 0),
        most_(most),
        needs_spare_(needs_spare),
        submitted_at_(submitted_at) {}

  // Those that a job would take if no other job had any. Most jobs share the `usual` list.
  [[nodiscard]] Names acceptable(const Fleet& fleet) const;
  [[nodiscard]] static SharedNames usually_acceptable(const Fleet& fleet);
  [[nodiscard]] SharedNames accepted_of(const Fleet& fleet, const SharedNames& usual) const;
  // Fills in what a job that waits asks for, given `bid.has_run`.
  void ask(Bid& bid, const Fleet& fleet, const SharedNames& usual, Instant now) const;
  // What keeps it from starting on `acceptable`, apart from other jobs; or "".
  [[nodiscard]] std::string describe_wait(const Fleet& fleet, const Names& acceptable) const;

  struct Choice {
    Names machines;  // as in an Order
    std::uint32_t working = 0;
    bool from_root = false;  // its checkpoint did not fit on so few, but the job itself may
  };
  // The job has that many more machines `for_groups`.
  [[nodiscard]] Choice choose(const Fleet& fleet, Names granted, std::size_t for_groups = 0);
  // Fills in the machines of a job that is between attempts.
  void claim(Bid& bid) const;
  // It claims nothing until it next chooses.
  void step_aside() { aside_ = true; }
  [[nodiscard]] bool is_aside() const { return aside_; }

  // Its next attempt should have these machines, in this order.
  void prefer(Names machines, std::size_t working);
  [[nodiscard]] bool has_preference() const { return !previous_.empty(); }

  // The machines by which the job is judged: if it fails on these, the fault is its own.
  [[nodiscard]] Names candidates(const Fleet& fleet) const;
  // Whether a machine on which the job has not failed has lately gone down, and may well return.
  [[nodiscard]] bool misses_sound_machine(const Fleet& fleet, Instant now) const;
  // The job has failed often enough. Each of these says whether it should go on all the same, as it may for
  // ten minutes from the first such time since it advanced. The second needs a machine on which it has not
  // failed, and which is away or unfit. That is then tried again.
  [[nodiscard]] bool is_patient(Instant now);
  [[nodiscard]] bool awaits_sound_machine(const Fleet& fleet, Instant now);
  [[nodiscard]] FaultRecord& faults() { return faults_; }
  // The machine cannot run the job for now.
  void note_unfit(const std::string& machine) { unfit_.insert(machine); }
  // The spare of `machine` takes no copies. Returns whether there is another that has not been tried.
  [[nodiscard]] bool replace_spare(const std::string& machine, const std::string& spare, const Fleet& fleet);
  // The job does without these, if enough others are left.
  void shun(std::set<std::string> machines) { shunned_ = std::move(machines); }
  // The machine's disk took no more of the job's values. Returns whether the job has yet to try without it.
  [[nodiscard]] bool note_full_disk(const std::string& machine, const Fleet& fleet);
  // The job has advanced on `machines`.
  void note_fit(const Names& machines);

  // The machine's nodes have another identity.
  void refuse(const std::string& machine) { refused_.insert(machine); }
  void forget_refusals() { refused_.clear(); }
  [[nodiscard]] std::size_t count_refused() const { return refused_.size(); }
  // Of all the machines that the job might wait for.
  [[nodiscard]] bool refuses_all(const Fleet& fleet) const { return machines_possible(fleet) == 0; }

  // An attempt on that many has run out of memory. Returns whether a later one may get more.
  [[nodiscard]] bool note_no_memory(std::size_t working, const Fleet& fleet, Instant now,
                                    bool may_try_root = false);
  // The same, for an attempt that had as many `machines` as it may, which were not the largest.
  [[nodiscard]] bool note_small_machines(const Names& machines, const Fleet& fleet);
  // It has come as far from its root as its checkpoint had, on fewer machines.
  void note_fits() { least_machines_ = 1; }
  [[nodiscard]] bool has_enough(const Fleet& fleet) const {
    return acceptable(fleet).size() >= machines_needed(fleet);
  }
  // It can run with the slow machines, if those are up, and cannot on the `quick` others that stay.
  [[nodiscard]] bool needs_slow(const Fleet& fleet, std::size_t quick) const;
  // It cannot run on the machines that are up, unless it has some that are retiring.
  [[nodiscard]] bool needs_retiring(const Fleet& fleet) const;

  void list(Lessons& lessons);

 private:
  // The machines that are up and not refused.
  [[nodiscard]] Names matching(const Fleet& fleet, bool including_retiring) const;
  // As many as it takes of the largest, whether up or away, and any that are about as large as all of those.
  [[nodiscard]] std::set<std::string> largest(const Fleet& fleet) const;
  [[nodiscard]] bool shuns(const std::string& machine) const {
    return shunned_.contains(machine) || full_disks_.contains(machine);
  }
  [[nodiscard]] bool may_return(const Standing& machine) const;
  [[nodiscard]] std::string spare_for(const std::string& machine, const Fleet& fleet) const;
  // None, unless one failure domain has all of `machines`.
  [[nodiscard]] Names spares_apart(const Names& machines, const Fleet& fleet) const;
  // Those that are away count if they may well return.
  [[nodiscard]] std::size_t machines_possible(const Fleet& fleet) const;
  [[nodiscard]] std::size_t machines_needed(const Fleet& fleet) const;

  std::size_t least_;
  bool has_range_;
  std::uint32_t most_;
  bool needs_spare_;  // for checkpoint copies, when it runs on one machine or in one failure domain
  Instant submitted_at_;
  Names previous_;
  std::size_t previous_working_ = 0;
  FaultRecord faults_;
  std::set<std::string> refused_;
  std::set<std::string> unfit_;
  std::set<std::string> shunned_;
  std::set<std::string> full_disks_;
  std::size_t least_machines_ = 1;   // it has run out of memory on fewer
  std::size_t least_from_root_ = 1;  // the same, with no checkpoint to blame
  Instant ran_out_at_;
  Instant patient_since_ = Instant::max();
  // Having failed on all others, it stays on retiring machines for some checkpoints, and for twice as many
  // the next time.
  std::size_t stay_ = 0;
  std::size_t next_stay_ = 4;
  bool wants_largest_ = false;
  bool aside_ = false;
};

}  // namespace troth::keeper
