// How far a job has come over all its attempts, and when it should end.
#pragma once

#include "base/clock.hpp"
#include "control/records.hpp"

namespace troth::keeper {

class JobProgress {
 public:
  // Between attempts, a job stands where its checkpoint does.
  explicit JobProgress(const Effort& checkpoint) : start_(checkpoint), since_{.parts = checkpoint.parts} {}

  // The attempt's own count of the tasks that it restored, which is exact, unlike the one taken at the
  // commit.
  void note_restored(std::uint64_t tasks) {
    start_.work_seconds *= static_cast<double>(tasks) / std::max(1.0, static_cast<double>(start_.tasks));
    start_.tasks = tasks;
    if (tasks == 0) start_ = {.fraction = std::min(start_.fraction, 0.0)};
  }

  void note(const Tally& tally, Instant at);

  [[nodiscard]] const Effort& at_start() const { return start_; }
  [[nodiscard]] Effort total() const {
    return {start_.tasks + since_.tasks, start_.work_seconds + since_.work_seconds,
            std::max(start_.fraction, since_.fraction), since_.parts};
  }

  // With those of its groups, and of the results that are on their way to the trunk.
  [[nodiscard]] std::uint64_t tasks_with_groups() const {
    return start_.tasks + most_run_ - std::min(most_run_, groups_.tasks_rerun);
  }

  // Adds the keys of a job that has not ended. The pace is this attempt's, since its machines may be others.
  void describe(Json& summary, Instant now) const;
  [[nodiscard]] std::optional<double> seconds_left(Instant now) const;

 private:
  struct Reading {
    double fraction = -1;
    Instant at;
  };
  struct Gain {
    double fraction = 0;
    double seconds = 0;
  };

  void note_groups(const GroupTally& groups, Instant at);
  [[nodiscard]] std::size_t groups_at_once() const;

  Effort start_;
  Effort since_;
  Reading first_;
  Reading latest_;

  GroupTally groups_;
  Instant heard_at_;
  double group_seconds_ = 0;  // summed over the groups that have run since the latest reading
  Gain by_groups_;            // up to that reading
  std::uint64_t most_run_ = 0;
  std::uint64_t done_by_then_ = 0;  // groups
};

}  // namespace troth::keeper
