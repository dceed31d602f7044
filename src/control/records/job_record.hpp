// What the catalog has of a job.
#pragma once

#include <optional>
#include <tuple>

#include "control/records/copies.hpp"
#include "control/records/submission.hpp"
#include "control/records/tally.hpp"

namespace troth::keeper {

inline constexpr std::string_view job_prefix = "job/";  // of the catalog's keys

// What a job has done up to some point.
struct Effort {
  std::uint64_t tasks = 0;
  double work_seconds = 0;
  double fraction = -1;  // by the program's own word; negative if it gives none
  launch::PartProgress parts{};
};
TROTH_JSON(Effort, tasks, work_seconds, fraction, parts)

// A cut that is newer than the job's checkpoint, and is synced on its savers' disks, but lacks copies that
// wait for a repair. The record's `checkpoint_` figures are then its own, and the checkpoint's are here.
struct YoungCut {
  Checkpoint cut;
  double committed_seconds = 0;
  double committed_at = 0;
  Effort committed_effort;
};
TROTH_JSON(YoungCut, cut, committed_seconds, committed_at, committed_effort)

// That a job keeps losing a long task to other jobs, and finishes none in between.
struct Setback {
  double since = 0;         // or 0
  std::uint64_t tasks = 0;  // that it had finished
  double longest_task_seconds = 0;
};
TROTH_JSON(Setback, since, tasks, longest_task_seconds)

// The catalog's record of a job. Its size is bounded, whatever the cluster's.
struct JobRecord {
  int format = format_version;
  int protocol = 0;  // of the cluster that accepted it, and so of its program
  Submission submission;
  std::string life;  // tells the job from every other that has had its id; see folder/lives.hpp
  std::uint64_t sequence = 0;
  double submitted_at = 0;       // seconds of the Unix clock
  std::string state = "queued";  // or running, done, failed, cancelled
  std::string error;
  bool held = false;           // clients are told that as its state, once its attempt has stopped
  bool is_unattended = false;  // it is held only until its driver is heard again
  std::uint32_t attempts = 0;
  std::uint32_t cores = 0;  // this and the next are of the latest
  std::uint64_t peak_bytes = 0;
  std::string timeline;             // in which this was written
  bool may_have_lost_past = false;  // in which it ended otherwise, or had other letters
  Checkpoint checkpoint;
  Names checkpointed_on;                 // that attempt's machines, unless it takes all of a large cluster
  std::uint32_t checkpoint_working = 0;  // how many of them ran nodes
  double checkpoint_seconds = 0;         // of running that it would take to reach again
  double checkpoint_at = 0;
  Effort checkpoint_effort;
  std::uint32_t checkpoints = 0;
  YoungCut young;
  std::uint32_t young_cuts = 0;
  std::string identity;  // of the nodes that made the checkpoint
  // That tasks had opened when files were emitted. Those outlast their attempts, with or without a
  // checkpoint.
  launch::LibraryCopies emitters_libraries;
  std::map<std::string, std::uint32_t> crashes;
  std::uint32_t exits_since_checkpoint = 0;
  Names exit_sites;                 // the machines of the first of those, once for each
  std::uint64_t earlier_tasks = 0;  // run by attempts that have ended
  double earlier_cpu_seconds = 0;
  std::uint64_t earlier_network_bytes = 0;
  std::tuple<std::uint64_t, double, std::uint64_t> running;  // the same three, of an attempt that has not
  std::vector<Copy> copies;  // of the program and inputs until the job is done, and then of its result
  Names lacking;             // those machines of `copies` that have been found without theirs
  Blob result;
  std::vector<KeptFile> segments;  // of that; see folder/result_file.hpp
  Json result_figures;             // what `figures` are to be, while `result` is being copied
  double start_seconds = -1;       // from submission until an attempt first ran on every machine
  Json figures = Json::object();
  Json history = Json::array();    // see History
  std::uint32_t lingers_from = 0;  // as in an Order
  std::uint32_t narrowings = 0;    // attempts that were no failures, and that clients do not count
  GroupTally groups;               // the latest dispatcher's last word, with the events of all
  GroupTally earlier_groups;       // the events of those before it
  std::uint64_t groups_saved = 0;  // at least this many have their results in the checkpoint
  std::string ungrouped;           // why it has none any longer, or ""
  std::uint64_t undone_tasks = 0;  // just past where it last went back for its histories
  double watched_since = 0;        // by the Turn; or 0
  Setback setback;
  Json lessons;                              // see job_lessons.cpp
  std::set<std::string> out_writers;         // see Delivery
  std::string accepted_by_copy;              // see name_of_copy()
  std::optional<std::size_t> stored_pieces;  // of `submission`, if it was read from the catalog; not saved
};
TROTH_JSON(JobRecord, format, timeline, submission, life, sequence, submitted_at, state, error, attempts,
           cores, peak_bytes, checkpoint, checkpointed_on, checkpoint_working, checkpoint_seconds,
           checkpoint_at, checkpoint_effort, earlier_network_bytes, checkpoints, identity, crashes,
           exits_since_checkpoint, earlier_tasks, earlier_cpu_seconds, running, copies, lacking, result,
           result_figures, start_seconds, figures, history, narrowings, lingers_from, groups, ungrouped, held,
           segments, protocol, exit_sites, out_writers, accepted_by_copy, watched_since, undone_tasks,
           earlier_groups, groups_saved, setback, lessons, emitters_libraries, is_unattended, young,
           young_cuts, may_have_lost_past)

inline bool has_ended(const std::string& state) {
  return state != "queued" && state != "running" && state != "held";
}

// Such a job can never run. It is held until it is cancelled.
inline bool is_too_old(const JobRecord& job) {
  return job.protocol != launch::protocol && !has_ended(job.state);
}

}  // namespace troth::keeper
