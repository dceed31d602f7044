// What a keeper and a job's processes tell each other. It is all that either knows of the other.
//
// A *domain* is the nodes that share memory: a whole machine, or one node under `--transport tcp`.
// For each domain of an attempt the keeper starts one process of the user's program, in its own process
// group, with TROTH_LAUNCH naming a file that holds a Launch as JSON. That process forks the domain's other
// nodes, and exits with a failure if one of them dies. Every attempt has new processes and new memory.
//
// The two then exchange one JSON object a line over `control_fd`. A node exits when it reads end-of-file.
//
// Node to keeper, by "type":
//   started      {protocol, pids: [one for each node], identity}  identity: build and numerical fingerprint
//   progress     {tasks, waiting, ready, memory_bytes, cold_bytes, network_bytes, work_seconds, fraction,
//                 parts, note, nodes, hot}  `fraction`, or -1, and `parts`: see troth::progress. It is sent
//                twice a second, from the agent, so it is also the sign of life. `note` is "" or
//                something for `status` to show, such as why checkpoints are held up.
//                nodes: [{node, workers, tasks, ready, busy}], where `busy` is the share, from 0 to 1, of its
//                workers' time in tasks since the last report. hot: [PROMISE and {readers}], a sample of
//                those with the most readers here. While coroutines' histories are missing, which stops
//                checkpoints, one of `histories_would_fit` and `histories_would_not_fit` is true.
//                `longest_task_seconds` is how long the oldest running task has run.
//   checkpoint   {epoch, manifest, files: [names], memory_bytes}  this domain's part of a checkpoint is
//   written
//                in checkpoint_dir, and takes about that much of the budget of whoever loads it.
//                With `has_running_task`, it lacks what such a task has done so far.
//                `files` has all that the part needs, the manifest included. Files never
//                change, and a name is never used twice in a job. The keeper copies new ones to a second
//                machine, and deletes those that no committed or pending part lists.
//   checkpoint_file {epoch, file, bytes}  a file of that part is finished, and may be copied ahead of it
//   checkpoint_failed {epoch, error}  such as a full disk
//   paused       {epoch}  from domain 0, as the reply to `pause`: cuts from this epoch on are final
//   salvaged     as `checkpoint`, as the reply to `salvage`, with no files if that failed
//   restored     {tasks}  from domain 0: every domain has resumed, and the checkpoint had finished `tasks`
//   value_lost   {error}      a value that went to this disk cannot be read back, so the attempt cannot go on
//   restore_failed {file, error, unreadable}  a file is missing or corrupt: use its other copy, or else the
//                root. If it was only `unreadable`, that may pass.
//   unreachable  {domain}             that domain has not answered this one for too long
//   crashed      {task, promise, signal, status, remark, node, backtrace}  a task died of a fault signal, or
//                with `signal` 0 it called exit(status). `promise` describes its result, and `remark` the
//                thread if that was no worker. `task` is the same in every attempt. See backtrace.hpp.
//   child_killed {task, promise, signal, for_memory}  that task's child process was, and its node now dies.
//                With `for_memory`, the child has failed in any way since the kernel killed some process for
//                that. `promise` is "" if no task was behind the wait.
//   failed       {error, no_memory, no_disk}  the job's own error, which another attempt would only repeat.
//                With `no_disk`, this machine's disk took no more evicted values.
//   unwritten    {error}              this machine's disk did not take the result
//   diverged     {error}              a task did not repeat what it had done, so only the root is left
//   done         {text_file, text_blob, files: [{name, path, blob}], tasks, restored_tasks, leaked_promises,
//                 network_bytes, network_packets, peak_heap_bytes, workers, run_seconds, work_seconds,
//                 path_seconds, runtime_seconds, and the figures of spending.hpp}
//                 from domain 0, with totals over the attempt.
//                The files are in result_dir and are not synced; file_names.hpp has the form of a name.
//                A blob is the {hash, bytes} of what was written to one. `tasks` counts the finished run,
//                of which `restored_tasks` had been run before the checkpoint that this attempt began from.
//                For a result in segments it also has `spread`: {segments: [{hash, bytes, machine}], table:
//                {path, blob}, extents: [a count for each file]}. The table has the Extents of extent.hpp.
//   returned     {}                   from domain 0, as the reply to `return`: main() goes on
//   answer       {id, ...}            the reply to an `ask`
// Keeper to node:
//   committed    {epoch}  to domain 0: the checkpoint is in the catalog, and the next may begin
//   young        {epoch}  the same, but it lacks copies, so the job may yet go back behind it; `committed`
//                may follow
//   outlook      {seconds_between_losses, bookkeeping_seconds}  to domain 0; see cut_policy.hpp
//   abandoned    {epoch}  to domain 0: it will not commit, and the next may begin
//   pause        {}       start no more tasks; and in domain 0, cut as soon as the last checkpoint is settled
//   go_on        {}       the pause is over
//   salvage      {epoch}  the attempt is over, and the next starts from that checkpoint. A domain that has
//                         had no dealings with others since then may write a newer part to replace its own.
//   return       {}       to domain 0 of a job, after its `done`: end the other nodes, and return from
//                         troth::run. The result counts only if the process then exits with 0. Every other
//                         domain is killed, and so is a group's.
//   ask          {id, what}  the keeper passes it only to `what.domain`, if that is given
//
// What is asked, and the answer:
//   {}                        {workers, busy, unfinished, ready, held, memory_bytes, budget_bytes, task_rate,
//                              still_seconds, running: [TASK], crowded: [{id, readers}]}
//   {spending}                {spending}, as in spending.hpp
//   {promises: [id]}          {promises: [null, or PROMISE and {readers, reader}]}
//   {promises: [id], follow}  {promises: [null, or PROMISE and {trail}]}. There is a trail if the setter is
//                             here: {tasks, own: [STEP], last: STEP, next: PROMISE}, where `own` has the
//                             first promises on it that the program made, and `next` is what `last` waits
//                             for.
//   PROMISE  {id, set, label, maker, own, home}  `id` is the same in every domain; the rest, if known here
//   TASK     {task, node, state, seconds, tied}  `state` is waiting, ready, held (for memory) or running.
//                                                `tied` counts the ready tasks that only its node may run.
//   STEP     {promise: PROMISE, setter: TASK}
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "launch/copies.hpp"
#include "launch/input_checksums.hpp"
#include "launch/lingering.hpp"
#include "launch/part_progress.hpp"
#include "launch/placed_inputs.hpp"
#include "launch/protocol.hpp"

namespace troth::launch {

inline constexpr const char* launch_variable = "TROTH_LAUNCH";

// The input of this name, which no file can have, is every domain's standard input.
inline constexpr const char* standard_input = "/dev/stdin/";

// Each is 1 unless the job sets it. The workers fill the cores, and a sum's bits depend on its threads.
inline constexpr std::array thread_count_variables{"OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS",
                                                   "MKL_NUM_THREADS", "BLIS_NUM_THREADS"};

inline constexpr const char* second_run_error =
    "troth::run was called a second time, and a job can have only one call; to call tasks from a loop in "
    "main(), use a troth::driver (docs/programs/driver.md)";
// A program whose script has closed its link to the keeper leaves this file beside the launch's.
inline constexpr const char* unlinked_mark = "unlinked-program";
inline constexpr const char* unlinked_error =
    "the job's script has closed this program's link to its keeper. A job has one call of troth::run, "
    "which must inherit the script's descriptors; in Python, give close_fds=False";
inline constexpr const char* advice_on_killed_child =
    "if the program means that, use `timeout` without `-s KILL`";

// Checkpoints leave this much of a disk to the catalog and to results.
inline constexpr std::uint64_t spare_disk_bytes = std::uint64_t{256} << 20;
// In the name of each file of evicted values.
inline constexpr std::string_view evicted_mark = "-cold-";

struct Domain {
  std::string address;  // "a.b.c.d:port" of its agent
  std::string machine;
  std::uint32_t nodes = 1;
  std::uint32_t workers = 1;          // for each node; at least 1
  std::vector<Lingerer> lingerers{};  // that earlier attempts have left in its place; see lingering.hpp
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Domain, address, machine, nodes, workers, lingerers)

// One domain's share of the checkpoint that an attempt starts from.
struct Part {
  std::uint32_t domain = 0;  // the domain of the new attempt that loads it, from its own checkpoint_dir
  std::string manifest;
  bool own = false;  // the machine that loads it also saved it
  // A part may go to up to 64 domains, each with all of its files and a `share` of its own below `shares`.
  std::uint32_t share = 0;
  std::uint32_t shares = 1;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Part, domain, manifest, own, share, shares)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(InputChecksums, bytes, chunks)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(PlacedInput, number, bytes)

struct Launch {
  int protocol = 0;  // the keeper's
  std::string job;
  std::uint32_t attempt = 1;  // from 1 to 65,535, and never used twice in a job
  std::string key;            // this attempt's secret
  std::uint32_t domain = 0;   // this process's index in `domains`
  std::vector<Domain> domains;
  int control_fd = -1;
  std::uint64_t control_inode = 0;  // a script may have closed it, and the program used its number again
  int listener_fd = -1;             // bound to this domain's address and listening
  std::uint64_t memory_bytes = 0;   // this domain's budget
  std::uint64_t share_bytes = 0;    // of its machine's memory, for the heap and any files in memory
  bool crowded = false;             // the host has more workers than cores, so idle ones must not spin
  std::map<std::string, std::string> inputs;              // name at submission to local path
  std::map<std::string, InputChecksums> input_checksums;  // by local path
  std::map<std::string, PlacedInput> placed_inputs;       // by name
  std::string input_socket;                               // at which the keeper serves those
  std::string result_dir;
  std::string segment_line;  // with which a segment begins; "" if the result must be whole
  // Has a pipe for each node. The first of a domain has its own as stdout and stderr, and the others open
  // theirs.
  std::string log_dir;
  std::uint64_t trace_bytes = 0;     // a trace ends once it is this long; 0 is no limit
  std::string checkpoint_dir;        // one for the job on this machine; "" turns checkpoints off
  std::vector<Part> restore;         // the first part and this machine's; empty starts from the root task
  bool is_trunk = false;             // it may offer groups; see groups.hpp
  bool inherits_groups = false;      // an earlier attempt's may be under way
  std::uint32_t job_width = 1;       // the job has this many times the attempt's machines
  std::vector<std::string> bundles;  // of a group: the tasks and the values of each request, in turn
  std::string messages_dir{};        // only in a direct run
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Launch, job, attempt, key, domain, domains, control_fd,
                                                control_inode, listener_fd, memory_bytes, share_bytes,
                                                crowded, inputs, input_checksums, placed_inputs, input_socket,
                                                result_dir, segment_line, log_dir, trace_bytes,
                                                checkpoint_dir, restore, protocol, is_trunk, inherits_groups,
                                                job_width, bundles)

// Version 1 had no header, and one event of Chrome's format on each line.
inline constexpr int trace_version = 3;

// The first line of the file that TROTH_TRACE names; see trace.hpp.
struct TraceHeader {
  int version = 1;
  std::uint32_t domain = 0;
  std::uint32_t parent = 0;  // the domain with whose clock this one's is compared
  std::uint32_t first_node = 0;
  std::uint32_t nodes = 1;
  std::uint32_t workers = 1;         // for each node
  std::int64_t wall_clock_lead = 0;  // over the steady clock, in nanoseconds
  std::uint64_t limit_bytes = 0;     // a file of this length was cut, unless it is 0
  std::vector<std::string> kinds;    // the tasks' functions
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TraceHeader, version, domain, parent, first_node, nodes,
                                                workers, wall_clock_lead, limit_bytes, kinds)

// The name of the log of the nodes that share a process, which is usually one.
inline std::string log_name(std::uint32_t attempt, std::uint32_t first, std::uint32_t last) {
  return std::to_string(attempt) + "-" + std::to_string(first) + "-" + std::to_string(last) + ".log";
}
inline std::string log_name(std::uint32_t attempt, std::uint32_t node) {
  return log_name(attempt, node, node);
}

}  // namespace troth::launch
