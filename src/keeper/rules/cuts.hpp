// The checkpoints of one attempt, be it a job's or a group's: which are committed, and with which it gives
// way. Nothing here touches a clock.
//
// A job's cut is *young* if some machine has left out a partner that still lacks its older files. The catalog
// names it beside the checkpoint, and the next cut may begin. It is *promoted* to be the checkpoint if its
// copies are made before a newer cut is heard of. See journal/recovery/young-cuts.md.
// A *lone* attempt has no partner, although the cluster has other machines. Its cuts are young too, so that
// one copy never replaces two.
//
// Before either, a cut is *pending*: every machine has saved and audited it, but copies are on their way.
// Only the coordinator's memory has it, and nothing is deleted for it. A loss needs only the lost machine's
// copy, so the next attempt tries it first. See journal/recovery/pending-cuts.md.
#pragma once

#include "control/records.hpp"
#include "keeper/rules/final_cut.hpp"

namespace troth::keeper {

inline constexpr const char* stopped_to_grow = "more machines can join";

[[nodiscard]] Demand demand_to_grow();
// That of a notice has no deadline, which only the coordinator knows.
[[nodiscard]] Demand demand_for(Leave leave, std::string reason = "");

// Enters a cut in the record, all but its figures, which are to follow. So those of a checkpoint that is
// overtaken by a young cut are set aside. Requires: a young cut has a checkpoint.
void record_cut(JobRecord& record, const Checkpoint& cut, bool is_young);
// The job is to go back to its checkpoint, or to its root. Nothing else clears a cut.
void drop_young_cut(JobRecord& record);
void drop_checkpoint(JobRecord& record);

// With the figures that a JobRecord has for its newest cut.
struct PendingCut {
  Checkpoint cut;
  double seconds = 0;
  double at = 0;
  Effort effort;
};

class Cuts {
 public:
  explicit Cuts(Instant began = {}, std::int64_t settled_epoch = -1)
      : saved_at_(began), settled_epoch_(settled_epoch) {}

  // These three speak of a cut that is neither recorded nor abandoned, or is ready to be promoted.
  [[nodiscard]] bool has_failed(const Tally& tally) const { return tally.failed_epoch > settled_epoch_; }
  [[nodiscard]] bool is_pending(const Tally& tally, std::size_t machines) const;
  [[nodiscard]] bool is_safe(const Tally& tally, std::size_t machines) const;
  void abandon(std::int64_t epoch, Signal& signal) { signal.abandoned_epoch = settled_epoch_ = epoch; }
  [[nodiscard]] bool promotes(const Tally& tally) const {
    return tally.epoch == young_epoch_ && !tally.is_young;
  }
  // For a young cut too. Returns whether it shows that the work gets past whatever has stopped it before.
  [[nodiscard]] bool commit(const Tally& tally, Instant now);

  // Whether the latest cut began during the present pause.
  [[nodiscard]] bool is_final(const Tally& tally, const Signal& signal) const {
    return signal.paused && final_cut_.ends_with(tally.epoch, tally.final_epoch);
  }

  // Whether to go back to the last checkpoint, unless that has been done for the same tasks.
  [[nodiscard]] bool should_regain_histories(const Tally& tally, Instant now) const;

  enum class Outcome { goes_on, saved, unsaved };
  // Pauses the attempt through `signal`. Of the `facts`, it knows those about checkpoints itself.
  [[nodiscard]] Outcome give_way(const std::optional<Demand>& demand, FinalCut::Facts facts, Signal& signal);
  [[nodiscard]] Outcome give_way_at_commit(const std::optional<Demand>& demand, std::int64_t epoch,
                                           const Tally& tally, bool is_young = false) const;

 private:
  Instant saved_at_;
  std::int64_t settled_epoch_;
  std::optional<std::int64_t> young_epoch_;
  std::optional<std::uint64_t> tasks_at_commit_;
  FinalCut final_cut_;
};

}  // namespace troth::keeper
