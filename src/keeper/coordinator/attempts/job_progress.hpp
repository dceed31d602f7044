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

  void note(const Tally& tally, Instant at) {
    since_ = {tally.tasks, tally.work_seconds, tally.fraction, start_.parts};
    since_.parts.include(tally.parts);
    since_.fraction = std::max(since_.fraction, since_.parts.fraction());
    if (since_.fraction <= std::max({0.0, start_.fraction, latest_.fraction})) return;
    latest_ = {since_.fraction, at};
    if (first_.fraction < 0) first_ = latest_;
  }

  [[nodiscard]] const Effort& at_start() const { return start_; }
  [[nodiscard]] Effort total() const {
    return {start_.tasks + since_.tasks, start_.work_seconds + since_.work_seconds,
            std::max(start_.fraction, since_.fraction), since_.parts};
  }

  // Adds the keys of a job that has not ended. The pace is this attempt's, since its machines may be others.
  void describe(Json& summary, Instant now) const {
    const Effort effort = total();
    summary.update({{"tasks", effort.tasks}, {"progress", nullptr}, {"seconds_left", nullptr}});
    if (effort.fraction >= 0) summary["progress"] = effort.fraction;
    if (const std::optional<double> left = seconds_left(now)) summary["seconds_left"] = *left;
  }

  [[nodiscard]] std::optional<double> seconds_left(Instant now) const {
    if (latest_.fraction <= first_.fraction) return std::nullopt;
    const auto seconds = [](Duration time) { return std::chrono::duration<double>(time).count(); };
    const double pace = seconds(latest_.at - first_.at) / (latest_.fraction - first_.fraction);
    // A job that has been silent for longer than it should have needed is not about to end.
    const double silence = seconds(now - latest_.at);
    const double left = pace * (1 - latest_.fraction) - silence;
    return left >= 0 ? std::optional(left) : std::nullopt;
  }

 private:
  struct Reading {
    double fraction = -1;
    Instant at;
  };

  Effort start_;
  Effort since_;
  Reading first_;
  Reading latest_;
};

}  // namespace troth::keeper
