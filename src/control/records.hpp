// What keepers tell each other and write in the catalog.
//
// Control is level-triggered. The coordinator publishes what should be true on the *board*, which every
// keeper mirrors, except that the entries of a job go only to its machines. Each keeper sends up what is
// true, as a Report and a Tally. A lost or repeated message therefore does no harm: whoever reconnects sends
// the whole state again.
#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "control/child_deaths.hpp"
#include "launch/launch.hpp"
#include "launch/library_copies.hpp"
#include "launch/stillness.hpp"

#define TROTH_JSON NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT

namespace troth::keeper {

inline constexpr std::string_view job_prefix = "job/";  // of the catalog's keys

using Json = nlohmann::json;
using Names = std::vector<std::string>;

// The version of every message, catalog record and file that a keeper writes.
inline constexpr int format_version = 1;
// Keepers work together only if they have the same. Those of 1 do not stand once a later one has coordinated.
inline constexpr int keeper_protocol = 5;

// A keeper refuses a request of any other format. One of another release would ignore part of a job, or its
// client part of a result. But any release may look at a cluster, and stop it.
inline int format_of_request(std::string_view type) {
  return type == "submit" || type == "wait" ? keeper_protocol : format_version;
}

// A file known by its content.
struct Blob {
  std::string hash;
  std::uint64_t bytes = 0;
};
TROTH_JSON(Blob, hash, bytes)

struct Member {
  std::string name;
  std::string address;
  std::string boot;  // new each time that its keeper starts
  std::string dir;
  int pid = 0;
  std::uint32_t nodes = 1;
  std::uint32_t workers = 1;
  std::uint32_t cores = 1;         // that the host lets it use
  std::string host;                // the same for machines that share those cores
  std::uint64_t memory_bytes = 0;  // its budget
  std::string founds_at;           // its --join address, if that names only itself
  std::string kernel;              // its host's boot id
  std::string launched_on;         // its host's name, if ssh or Slurm started it
  bool one_disk = false;           // the user lets it share a file system with another
  std::string failure_domain;
};
TROTH_JSON(Member, name, address, boot, dir, pid, nodes, workers, cores, host, memory_bytes, founds_at,
           kernel, launched_on, one_disk, failure_domain)

// A file of another job's result.
struct Source {
  std::string job;  // ID or ID@LIFE
  std::string file;
};
TROTH_JSON(Source, job, file)

struct Submission {
  std::string id;  // chosen by the client, so that a retry is the same job
  Names command;   // the program's name, then its arguments
  Blob program;
  std::map<std::string, Blob> inputs;
  std::map<std::string, std::string> environment;
  std::uint32_t machines = 0;  // 0 takes all
  bool checkpoints = true;
  bool trace = false;
  bool lacks_standard_input = false;  // the submitter had one, such as a terminal, that it did not send
  Json origins =
      Json::object();  // of its files; see store/job_inputs.hpp. No part of what makes two jobs the same
  std::int32_t priority = 0;
  std::uint32_t least_machines =
      0;                      // with 0 it first waits for all that it takes, and later makes do with any
  bool whole_result = false;  // so that one folder can give it once the cluster has gone
  std::map<std::string, Source> sources;  // further inputs, by name
  std::set<std::string> shared_inputs;    // those of `inputs` whose blob has only their InputChecksums
  std::string out;                        // where machines are to write the result's files, or ""
};
TROTH_JSON(Submission, id, command, program, inputs, environment, machines, checkpoints, trace,
           lacks_standard_input, origins, priority, least_machines, whole_result, sources, shared_inputs, out)

inline constexpr const char* unsent_input_error =
    "the program read its standard input, which was not sent with the job; redirect it from a file, or give "
    "--stdin";

struct Checkpoint {
  std::uint32_t attempt = 0;  // 0 means that there is none
  std::int64_t epoch = 0;
  std::uint32_t parts = 0;
  std::string token;  // of that attempt
  auto operator<=>(const Checkpoint&) const = default;
};
TROTH_JSON(Checkpoint, attempt, epoch, parts, token)

// A committed checkpoint, as another cluster needs it in order to go on with the job.
struct Resumption {
  Checkpoint checkpoint;
  std::string identity;  // of the nodes that made it
};
TROTH_JSON(Resumption, checkpoint, identity)

// What a job has done up to some point.
struct Effort {
  std::uint64_t tasks = 0;
  double work_seconds = 0;
  double fraction = -1;  // by the program's own word; negative if it gives none
  launch::PartProgress parts{};
};
TROTH_JSON(Effort, tasks, work_seconds, fraction, parts)

// A job's groups, as its dispatcher counts them.
struct GroupTally {
  std::string dispatcher;  // random; "" until that is in charge
  std::uint64_t out = 0;   // that the trunk waits for
  std::uint64_t running = 0;
  std::uint64_t recovering = 0;  // that a fault has stopped, and that are yet to run again
  std::uint64_t vacating = 0;    // that still need a machine which is leaving
  std::uint64_t withheld = 0;    // whose results wait only for the trunk's pause to end
  std::uint64_t tasks = 0;       // that those which are out have finished and kept
  std::uint64_t ready = 0;       // these three are of those that run
  std::uint64_t memory_bytes = 0;
  double longest_task_seconds = 0;
  bool are_all_given = false;  // to the trunk's present attempt
  std::string last_trouble;    // why one last started again
  std::uint64_t done = 0;
  std::uint64_t restarts = 0;
  std::uint64_t moved = 0;
  std::uint64_t checkpoints = 0;
  std::uint64_t tasks_rerun = 0;
  std::uint64_t cut_short = 0;    // that left a machine with work unsaved
  std::uint64_t handed_back = 0;  // to the trunk

  // These only grow.
  static constexpr std::array events{
      &GroupTally::done,        &GroupTally::restarts,  &GroupTally::moved,      &GroupTally::checkpoints,
      &GroupTally::tasks_rerun, &GroupTally::cut_short, &GroupTally::handed_back};

  bool operator==(const GroupTally&) const = default;
  void add_events_of(const GroupTally& other) {
    for (const auto count : events) this->*count += other.*count;
  }
  void keep_events_of(const GroupTally& other) {
    for (const auto count : events) this->*count = std::max(this->*count, other.*count);
  }
};
TROTH_JSON(GroupTally, dispatcher, out, running, recovering, vacating, tasks, ready, memory_bytes,
           longest_task_seconds, done, restarts, moved, checkpoints, tasks_rerun, cut_short, handed_back,
           are_all_given, withheld, last_trouble)

// That a job keeps losing a long task to other jobs, and finishes none in between.
struct Setback {
  double since = 0;         // or 0
  std::uint64_t tasks = 0;  // that it had finished
  double longest_task_seconds = 0;
};
TROTH_JSON(Setback, since, tasks, longest_task_seconds)

struct Copy {
  std::string machine;
  std::uint32_t node = 0;
  std::string path;
  bool operator==(const Copy&) const = default;
};
TROTH_JSON(Copy, machine, node, path)

inline Names machines_of(const std::vector<Copy>& copies) {
  Names machines;
  std::ranges::transform(copies, std::back_inserter(machines), &Copy::machine);
  return machines;
}

// Blobs of one job that the same machines hold.
struct KeptFile {
  std::vector<Blob> blobs;
  std::vector<Copy> copies;
  Names lacking;  // those machines of `copies` that have been found without theirs
};
TROTH_JSON(KeptFile, blobs, copies, lacking)

// A job's "result_copies". A `path` is a file only if that has the whole result, so that nobody saves a head
// in its place.
inline Json list_result_copies(const std::vector<Copy>& copies, bool is_segmented) {
  Json list = copies;
  if (!is_segmented) return list;
  for (Json& copy : list) {
    const std::string head = copy.at("path");
    copy.update({{"head", head}, {"path", head.substr(0, head.rfind('/'))}});
  }
  return list;
}

// A job's "result_segments", as clients get them.
inline Json list_segments(const std::vector<KeptFile>& segments) {
  Json list = Json::array();
  for (const KeptFile& segment : segments)
    list.emplace_back(segment.blobs.front())["machines"] = machines_of(segment.copies);
  return list;
}

// The catalog's record of a job. Its size is bounded, whatever the cluster's.
struct JobRecord {
  int format = format_version;
  Submission submission;
  std::string life;  // tells the job from every other that has had its id; see folder/lives.hpp
  std::uint64_t sequence = 0;
  double submitted_at = 0;       // seconds of the Unix clock
  std::string state = "queued";  // or running, done, failed, cancelled
  std::string error;
  bool held = false;  // clients are told that as its state, once its attempt has stopped
  std::uint32_t attempts = 0;
  std::uint32_t cores = 0;  // this and the next are of the latest
  std::uint64_t peak_bytes = 0;
  Checkpoint checkpoint;
  Names checkpointed_on;                 // that attempt's machines, unless it takes all of a large cluster
  std::uint32_t checkpoint_working = 0;  // how many of them ran nodes
  double checkpoint_seconds = 0;         // of running that it would take to reach again
  double checkpoint_at = 0;
  Effort checkpoint_effort;
  std::uint32_t checkpoints = 0;
  std::string identity;  // of the nodes that made the checkpoint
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
  std::uint32_t narrowings = 0;    // attempts that were no failures, and that clients do not count
  GroupTally groups;               // the latest dispatcher's last word, with the events of all
  GroupTally earlier_groups;       // the events of those before it
  std::uint64_t groups_saved = 0;  // at least this many have their results in the checkpoint
  std::string ungrouped;           // why it has none any longer, or ""
  bool places_inputs =
      false;  // large ones stay on their holders, which a program of an earlier release cannot bear
  std::uint64_t undone_tasks = 0;  // just past where it last went back for its histories
  double watched_since = 0;        // by the Turn; or 0
  Setback setback;
  ChildDeaths child_deaths;
  Json lessons;                              // see job_lessons.cpp
  std::set<std::string> out_writers;         // see Delivery
  std::string accepted_by_copy;              // see name_of_copy()
  std::optional<std::size_t> stored_pieces;  // of `submission`, if it was read from the catalog; not saved
};
TROTH_JSON(JobRecord, format, submission, life, sequence, submitted_at, state, error, attempts, cores,
           peak_bytes, checkpoint, checkpointed_on, checkpoint_working, checkpoint_seconds, checkpoint_at,
           checkpoint_effort, earlier_network_bytes, checkpoints, identity, crashes, exits_since_checkpoint,
           earlier_tasks, earlier_cpu_seconds, running, copies, lacking, result, result_figures,
           start_seconds, figures, history, narrowings, groups, ungrouped, held, segments, places_inputs,
           exit_sites, out_writers, accepted_by_copy, watched_since, undone_tasks, earlier_groups,
           groups_saved, setback, lessons, child_deaths)

inline bool has_ended(const std::string& state) {
  return state != "queued" && state != "running" && state != "held";
}

// The board's keys are these, followed by a machine's name or a job's id.
inline constexpr std::string_view member_prefix = "member/";
inline constexpr std::string_view order_prefix = "order/";
inline constexpr std::string_view layout_prefix = "layout/";
inline constexpr std::string_view signal_prefix = "signal/";
inline constexpr std::string_view crew_prefix = "crew/";
// See job_boards.hpp.
inline constexpr std::array job_prefixes{order_prefix, layout_prefix, signal_prefix, crew_prefix};
inline constexpr std::string_view listing_prefix = "listed/";  // the life of each job that has an order
// One more key says where the catalog is.
inline constexpr const char* catalog_key = "catalog";
// Another has a Leaver for each machine that is retiring, has had notice or has been replaced, by name.
inline constexpr const char* departures_key = "departures";

struct Leaver {
  // free: it may stop. halting: every machine has notice.
  enum class Stage { retiring, draining, free, replaced, halting };

  std::string boot;
  Stage stage = Stage::retiring;
};
TROTH_JSON(Leaver, boot, stage)

inline std::string board_key(std::string_view prefix, const std::string& name) {
  return std::string(prefix) + name;
}

// The key of a machine that is to join the catalog's holders, and one that is to leave them.
inline constexpr const char* catalog_move_key = "catalog_move";
// The key, here and in the catalog, of the last era whose files may have a deleted job's variables.
inline constexpr const char* tainted_era_key = "tainted_era";

struct Presence {
  std::string address;
  std::string boot;
  std::string state;  // up, suspect or down
  std::string failure_domain;
};
TROTH_JSON(Presence, address, boot, state, failure_domain)

// Why an attempt must give up a machine. Of several, the latest here counts.
enum class Leave { retire, hold, yield, notice };

// The machines on which a job may run groups.
struct Crew {
  std::map<std::string, std::string> boots;  // by name
  std::map<std::string, Leave> leaving;      // their groups are to move
  bool operator==(const Crew&) const = default;
};
TROTH_JSON(Crew, boots, leaving)

// A group's attempts and checkpoints go by its job's id, this, and its own id.
inline constexpr char group_mark = '%';
inline std::string job_of(const std::string& id) { return id.substr(0, id.find(group_mark)); }

// Where the inputs lie that an attempt reads in place.
struct Whereabouts {
  std::map<std::string, Blob> results;   // by Source::job
  std::map<std::string, Names> holders;  // by hash: of those, their segments, and the job's own large inputs
};
TROTH_JSON(Whereabouts, results, holders)

// Tells `machines` to prepare an attempt. A job's checkpoints are kept for as long as it has an order.
// One with machines of which none works is no attempt: they only give each other parts of the checkpoint.
struct Order {
  Submission submission;
  std::string life;         // as in JobRecord; letters, digits and '-'
  double submitted_at = 0;  // by which earlier versions told the job's logs from a deleted job's
  std::uint32_t attempt = 0;
  std::uint32_t narrowings = 0;  // as in JobRecord
  // Random, and "" between attempts. A number alone could recur, if a job's id is used again after it was
  // deleted or the catalog was rebuilt without its latest writes.
  std::string token;
  Names machines;             // empty between attempts
  Names boots;                // of those machines, so that a restarted keeper does not run an attempt twice
  std::uint32_t working = 0;  // how many of them run nodes; a last one may only hold checkpoint copies
  Names holders;              // of the program and inputs
  Whereabouts whereabouts;
  Checkpoint restore;
  std::vector<std::uint32_t> killing_kinds;  // as in a Launch
  std::string stopped_because;               // between attempts, for each keeper's EventLog
  bool gave_way = false;                     // that was no failure
  bool is_trunk = false;                     // it may have groups
  bool inherits_groups = false;              // as in a Launch
  bool has_mail = false;                     // from before this attempt
  std::uint32_t job_width = 1;               // as in a Launch
  // These four are for a group, whose order each machine makes for itself.
  Names bundles;                          // as in a Launch
  std::uint64_t bytes_taken = 0;          // of the budget, by the trunk
  std::string relay;                      // an address from which its first machine gets the program, or ""
  launch::LibraryCopies trunk_libraries;  // with which its arguments were computed

  // It then has only the id and the program's name, since nothing is to run.
  [[nodiscard]] bool is_abridged() const { return submission.program.hash.empty(); }
};
TROTH_JSON(Order, submission, life, submitted_at, attempt, token, machines, boots, working, holders, restore,
           stopped_because, is_trunk, gave_way, whereabouts, job_width, has_mail, narrowings, killing_kinds,
           inherits_groups)

// How the reason ends for which an attempt gave way with no final cut.
inline constexpr const char* unsaved_work = ", and its latest work could not be saved in time";

// A part that is too large for the domain which adopts it, and is shared out.
struct Spread {
  std::uint32_t part = 0;
  std::vector<std::uint32_t> domains;  // by share; the first is the one that adopted it, and has its files
};
TROTH_JSON(Spread, part, domains)

// Tells the prepared machines to start their nodes. The board has it in the form of packed_layout.hpp.
struct Layout {
  std::uint32_t attempt = 0;
  std::string key;
  std::vector<launch::Domain> domains;
  std::vector<launch::Part> restore;                 // indexed by the domain that saved the part
  std::vector<std::vector<std::uint32_t>> partners;  // by position in the order: who gets each one's copies
  std::vector<Spread> spreads;
};

// The part of an attempt's state that changes often.
struct Signal {
  std::uint32_t attempt = 0;
  Checkpoint committed;
  std::int64_t abandoned_epoch = -1;
  bool started = false;               // on every machine
  bool started_somewhere = false;     // which is said only if others are slow to
  bool failing = false;               // check the program and inputs, before the job is blamed
  bool finishing = false;             // measure the nodes and end them
  bool paused = false;                // start no task, and make a final cut
  double seconds_between_losses = 0;  // or 0
};
TROTH_JSON(Signal, attempt, committed, abandoned_epoch, started, started_somewhere, failing, finishing,
           paused, seconds_between_losses)

// Why an attempt cannot go on, as one machine sees it. Of several, the earliest here is likeliest the cause.
enum class Trouble {
  none,
  damaged,      // this machine's copy of the program or an input is, so nothing that it did counts
  no_placing,   // the program is of an earlier release, and needs a copy of every input
  failed,       // another attempt would only repeat it
  no_memory,    // as it would on these machines, from this checkpoint
  crashed,      // `subject` is the task
  no_start,     // the program ended without ever acting as a node, or is far later than elsewhere
  no_input,     // the program or an input could not be fetched
  bad_part,     // a checkpoint file was damaged, and has been deleted
  unfit,        // this machine cannot run the job now, as when its disk is full
  ungrouped,    // the job must go on without groups
  exited,       // a node died
  stalled,      // a node is stopped or silent
  unreachable,  // `subject` is the machine that does not answer
};

// The subject of a `bad_part` that no other copy would mend.
inline constexpr const char* whole_checkpoint = "root";

struct Verdict {
  Trouble trouble = Trouble::none;
  std::string text;
  std::string subject;
};
TROTH_JSON(Verdict, trouble, text, subject)

// Shared pages lie between the most that one node touched and the sum of what all did.
struct Usage {
  double cpu_seconds = 0;
  double system_seconds = 0;     // the part of that in the kernel
  double early_cpu_seconds = 0;  // of those two, what main() and the nodes' start had taken
  double early_system_seconds = 0;
  std::uint64_t private_bytes = 0;
  std::uint64_t least_shared_bytes = 0;
  std::uint64_t most_shared_bytes = 0;

  Usage& operator+=(const Usage& other) {
    cpu_seconds += other.cpu_seconds;
    system_seconds += other.system_seconds;
    early_cpu_seconds += other.early_cpu_seconds;
    early_system_seconds += other.early_system_seconds;
    private_bytes += other.private_bytes;
    least_shared_bytes += other.least_shared_bytes;
    most_shared_bytes += other.most_shared_bytes;
    return *this;
  }
};
TROTH_JSON(Usage, cpu_seconds, system_seconds, early_cpu_seconds, early_system_seconds, private_bytes,
           least_shared_bytes, most_shared_bytes)

// One machine's share of an attempt. It changes a fixed number of times.
struct Share {
  std::string token;
  bool prepared = false;
  std::vector<launch::Domain> domains;
  std::vector<launch::Part> parts;       // of Order::restore that are here; `domain` is the one that saved it
  std::vector<std::uint32_t> own_parts;  // those of them that this machine saved
  std::vector<std::uint64_t> part_bytes;  // of memory, for each of `parts`; 0 if the program does not say
  std::uint64_t domain_memory_bytes = 0;
  bool started = false;
  bool pauses = false;  // its program follows Signal::paused
  std::string identity;
  std::vector<int> pids;
  std::vector<int> group_pids;
  bool has_group = false;            // it runs one, or has the only copy of one's result
  std::int64_t restored_tasks = -1;  // from the root's machine, once every domain has resumed
  Verdict verdict;
  Blob result;
  std::vector<std::pair<Blob, std::string>> segments;  // of that, with the machines that wrote them
  Json figures;                                        // from `done`
  bool audited = false;                                // after Signal::failing
  bool measured = false;
  Usage usage;
};
TROTH_JSON(Share, token, prepared, domains, parts, own_parts, part_bytes, domain_memory_bytes, started,
           identity, pids, group_pids, restored_tasks, verdict, result, figures, audited, measured, usage,
           pauses, segments, has_group)

struct Report {
  Member member;
  std::string parent;        // in the tree, which fills it in
  std::uint64_t serial = 0;  // grows within one boot
  std::uint64_t damage = 0;  // how many kept files it has found missing or corrupt
  bool keeps_files = false;
  Names stakes;           // the jobs whose checkpoints it may have
  std::string fault;      // "" or why the machine can do no work, although its keeper answers
  bool stalling = false;  // see StallWatch
  std::map<std::string, Share> shares;
  double notice_seconds = 0;  // if it has been told to stop, how long it then had
};
TROTH_JSON(Report, member, stakes, parent, serial, damage, keeps_files, fault, stalling, shares,
           notice_seconds)

// What changes all through an attempt. Relays merge tallies, so the coordinator reads one for each child.
struct Tally {
  bool operator==(const Tally&) const = default;

  std::uint32_t attempt = 0;
  std::uint64_t tasks = 0;
  double task_rate = 0;  // a second
  std::uint64_t waiting = 0;
  std::uint64_t ready = 0;
  std::uint64_t memory_bytes = 0;
  std::uint64_t peak_bytes = 0;  // resident, at the least
  std::uint64_t network_bytes = 0;
  double cpu_seconds = 0;
  double work_seconds = 0;
  double fraction = -1;
  launch::PartProgress parts{};
  std::string note;
  std::int64_t epoch = -1;
  // One bit for each machine whose parts of `epoch` all have two copies. A count would be wrong while a
  // machine that changed relays is heard through both.
  std::vector<std::uint64_t> safe;
  std::int64_t failed_epoch = -1;
  std::int64_t uncopied_epoch = -1;  // the latest that failed only when it was to be copied
  double longest_task_seconds = 0;   // of those that are running
  bool histories_would_fit = false;  // these two hold for some domain; see launch.hpp
  bool histories_would_not_fit = false;
  GroupTally groups;
  std::int64_t final_epoch = -1;    // cuts from this one on began after the latest pause did
  std::int64_t passing_epoch = -1;  // the latest that saved a running task as not yet begun
  launch::Stillness stillness{};
};
TROTH_JSON(Tally, attempt, tasks, task_rate, waiting, ready, memory_bytes, peak_bytes, network_bytes,
           cpu_seconds, work_seconds, fraction, parts, note, epoch, safe, failed_epoch, uncopied_epoch,
           histories_would_fit, histories_would_not_fit, groups, final_epoch, passing_epoch,
           longest_task_seconds, stillness)

using Tallies = std::map<std::string, Tally>;  // by the attempt's token

// Orders the requests that keep and release files, across coordinators.
struct Stamp {
  std::uint64_t term = 0;
  std::uint64_t serial = 0;
  auto operator<=>(const Stamp&) const = default;
};
TROTH_JSON(Stamp, term, serial)

// The catalog's record of who coordinates. Every write to the catalog is conditional on it.
struct Leader {
  int format = keeper_protocol;
  std::uint64_t term = 0;
  std::string machine;
  std::string boot;
  std::string address;
  std::uint64_t generation = 0;  // of its credentials
};
TROTH_JSON(Leader, format, term, machine, boot, address, generation)

// Text that is not UTF-8, such as part of a backtrace, is replaced rather than refused.
inline std::string to_text(const Json& value) {
  return value.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace troth::keeper
