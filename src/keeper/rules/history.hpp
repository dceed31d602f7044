// The list of a job's attempts that its record keeps, as docs/cluster/operations.md describes it. Nothing
// here touches a clock; times are seconds of the Unix clock.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

// Writes to the latest attempt of `entries`, if there is one.
class History {
 public:
  static constexpr std::size_t max_attempts = 32;  // the first, and the latest

  struct Casualty {
    std::string machine;
    double heard_at = 0;  // 0 if this coordinator never heard of it
    double given_up_at = 0;
    bool is_earlier = false;  // it was given up before the attempt began, whatever the times say
  };

  explicit History(Json& entries) : entries_(entries) {}

  void begin(std::uint32_t attempt, std::uint32_t machines, double at);
  // `number` counts the job's checkpoints, and 0 is its root. A young cut has that of the one before it.
  void note_origin(std::uint32_t number, double committed_at, bool is_young = false);
  // That go on from earlier attempts, or have ended since and left their values.
  void note_lingerers(std::size_t tasks);
  // These two keep what they were first told.
  void note_running(std::uint64_t restored_tasks, double at);
  void end(const std::string& reason, double at);
  // It is about to end with all its work saved.
  void note_final_cut();
  void reopen();
  // The earlier ones are left out.
  void note_casualties(std::vector<Casualty> casualties);
  // How many tasks its groups had kept from before.
  void note_group_tasks(std::uint64_t tasks);
  // Notes any groups that have been stopped between the two tallies, and when they all run again. The job
  // then has `tasks_kept`.
  void note_group_losses(const GroupTally& before, const GroupTally& after, std::uint64_t tasks_kept,
                         double silent_at, double at);

 private:
  [[nodiscard]] bool lacks(const char* key) const {
    return !entries_.empty() && entries_.back().at(key).is_null();
  }

  Json& entries_;
};

// The mean for the latest few attempts that lost a machine, with the time since. It is 0 before the second.
[[nodiscard]] double seconds_between_losses(const Json& entries, double now);

// As much of it as a history keeps.
[[nodiscard]] std::string brief_reason(std::string_view reason);

}  // namespace troth::keeper
