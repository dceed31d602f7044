// Tells a job's own faults from those of its machines. Nothing here touches a clock.
//
// A machine on which the job keeps failing becomes a *suspect*, and the job goes on without it. If the job
// then advances, the machine was at fault. If it fails on the others too, the job was.
#pragma once

#include <set>

#include "keeper/rules/lessons.hpp"

namespace troth::keeper {

// `candidates` are always the machines that the job could run on.
class FaultRecord {
 public:
  // In one attempt, nodes did not start on `machines`. Returns whether the program is to blame.
  [[nodiscard]] bool note_failed_start(const Names& machines, const Names& candidates);
  void forget_failed_starts() { cannot_start_.clear(); }
  void note_some_started() { has_started_ = true; }

  // `task` has now crashed `count` times, lastly on `machine`. Returns whether the task is to blame.
  [[nodiscard]] bool note_crash(const std::string& task, std::uint32_t count, const std::string& machine,
                                const Names& candidates);
  // A node died or hung. `count` is for all machines, since the last checkpoint. Returns whether the job is
  // to blame.
  [[nodiscard]] bool note_death(std::uint32_t count, const std::string& machine, const Names& candidates);
  // Either of those, with no verdict.
  void note_failure(const std::string& machine);

  // The job has started without the machines on which it could not, or has advanced without any suspect. Each
  // returns those machines, and suspects them no longer.
  [[nodiscard]] Names note_start();
  [[nodiscard]] Names note_progress();

  // Leaves out the suspects, unless every candidate is one.
  [[nodiscard]] Names without_suspects(Names machines, const Names& candidates) const;

  [[nodiscard]] bool is_suspect(const std::string& machine) const;
  [[nodiscard]] std::size_t count_failed_to_start() const { return cannot_start_.size(); }
  [[nodiscard]] std::size_t count_crash_sites(const std::string& task) const {
    return crash_sites_.at(task).size();
  }
  [[nodiscard]] bool has_suspects() const { return !cannot_start_.empty() || !failing_.empty(); }

  void list(Lessons& lessons);

 private:
  bool has_started_ = false;  // on any machine, ever
  unsigned failed_starts_ = 0;
  std::set<std::string> cannot_start_;
  std::map<std::string, unsigned> failures_;  // by machine, since the job last advanced
  std::set<std::string> failing_;
  std::map<std::string, std::set<std::string>> crash_sites_;  // by task
};

}  // namespace troth::keeper
