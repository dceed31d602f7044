// A keeper: the one small process of each machine, which starts and watches nodes, owns the disk, and answers
// clients. It never runs a user's code itself.
//
// Read control/records.hpp first, for the board, orders, reports and tallies. control/policy.hpp has more of
// the decisions, and folder/ the disk. Each folder here uses only those that are listed before it:
//   rules/        The decisions that jobs and groups share. Nothing there touches a network or a disk.
//   machine/      The Machine that all parts of a keeper share, and what needs nothing more.
//   membership/   Election finds the coordinator or becomes it, and Tree is the link to it.
//   coordinator/  Coordinator, and the Leadership that its parts share for one term. By subject:
//     attempts/   A Job for each job, with its CurrentAttempt.
//     machines/   The Roster. JobQueue gives jobs their machines, and Departures takes those away.
//     files/      BlobReplicator and Repairer keep two copies of files, and PartMover moves checkpoints.
//     mail/       Each job's Mailbox of messages and emitted files.
//   node/         An Attempt for each job that runs here. Launcher starts its processes, Sampler watches
//                 them, and CheckpointCopier copies their parts.
//   groups/       The Dispatcher of a job's groups, and the machines that run them.
//   supervisor/   Supervisor obeys the board, and Notice answers SIGTERM.
//   monitor/      What the dashboard and `troth why` ask for.
//   requests/     Requests answers callers, through a table that each subject fills.
#pragma once

#include "folder/config.hpp"
#include "security/credentials.hpp"

namespace troth::keeper {

struct RunOptions {
  bool until_stdin_closes = false;  // one way to tell it to stop
  bool rekeyed = false;             // it has just started again with new credentials, as the others are doing
};

// Runs the keeper of `dir`, whose credentials are already in place, and exits the process when it is told to
// stop. Throws if it cannot start.
[[noreturn]] void run_keeper(const fs::path& dir, Config config, RunOptions options);

}  // namespace troth::keeper
