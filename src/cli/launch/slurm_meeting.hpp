// The folder in which the tasks of a step meet. It holds notes, and it is also a cluster's
// folder for `troth status`.
//
// Others may be able to rename what lies beside it. So notes are reached through its descriptor, and only a
// folder that has the meeting's mark is ever emptied.
#pragma once

#include <atomic>

#include "cli/client.hpp"
#include "control/guarded_folder.hpp"

namespace troth::cli {

// Another task has ended the run.
struct Finished {};

class Meeting {
 public:
  Meeting(fs::path folder, std::uint32_t task, std::uint32_t tasks);
  // The last to leave removes the folder, and the task that ended the run does so for any that died.
  ~Meeting();
  Meeting(const Meeting&) = delete;
  Meeting& operator=(const Meeting&) = delete;

  [[nodiscard]] static std::string note_of(std::uint32_t task) { return fmt::format("task-{}", task); }
  // Says that the task's keeper will never run again.
  [[nodiscard]] static std::string farewell_of(std::uint32_t task) { return fmt::format("gone-{}", task); }
  [[nodiscard]] const fs::path& folder() const { return folder_; }

  void arrive(const Json& details);
  void post(const std::string& name, const Json& note) const;
  [[nodiscard]] std::optional<Json> read(const std::string& name) const;
  [[nodiscard]] bool has(const std::string& name) const;
  [[nodiscard]] Json await(const std::string& name, Instant deadline) const;

  // For a wait that `began` then. The longer it has been, the longer the pause. Throws Finished or
  // Interrupted.
  void pause(Instant began) const;
  // Throws Finished.
  void leave_if_finished() const;

  // True for one task only. Throws Finished.
  [[nodiscard]] bool claim_report() const;
  // `outcome` is for the other tasks, as the note "finished".
  void finish(const Json& outcome);
  // While the folder is moved away this waits for it, and after 30 s takes the run to have ended.
  [[nodiscard]] bool is_finished() const;

 private:
  [[nodiscard]] bool anyone_left() const;

  fs::path folder_;
  std::string own_;
  Duration longest_pause_;  // of this task
  Duration parting_limit_;
  keeper::GuardedFolder held_;  // wherever it goes
  bool has_arrived_ = false;
  bool ended_here_ = false;
  mutable std::atomic<bool> is_given_up_ = false;
};

}  // namespace troth::cli
