// What a machine says of itself, and of its share of each attempt.
#pragma once

#include <map>

#include "control/records/basics.hpp"
#include "launch/launch.hpp"

namespace troth::keeper {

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

// Why an attempt cannot go on, as one machine sees it. Of several, the earliest here is likeliest the cause.
enum class Trouble {
  none,
  damaged,      // this machine's copy of the program or an input is, so nothing that it did counts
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

// What a machine has of one cut.
struct HeldParts {
  std::vector<launch::Part> parts;   // `domain` is the one that saved it
  std::vector<std::uint32_t> own;    // those of them that this machine saved
  std::vector<std::uint64_t> bytes;  // of memory, for each of `parts`; 0 if the program does not say
  std::string unreadable;            // "", or why it leaves out a part that it may have
};
TROTH_JSON(HeldParts, parts, own, bytes, unreadable)

// One machine's share of an attempt. It changes a fixed number of times.
struct Share {
  std::string token;
  bool prepared = false;
  std::vector<launch::Domain> domains;
  HeldParts committed;  // of Order::restore
  HeldParts young;
  HeldParts pending;
  Names senders;  // the machines whose unfinished repairs it holds
  std::uint64_t domain_memory_bytes = 0;
  bool started = false;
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
  bool is_in_main = false;  // after Signal::finishing: the root's process runs what follows troth::run
  bool measured = false;
  Usage usage;
};
TROTH_JSON(Share, token, prepared, domains, committed, young, pending, senders, domain_memory_bytes, started,
           identity, pids, group_pids, restored_tasks, verdict, result, figures, audited, measured, usage,
           segments, has_group, is_in_main)

struct Report {
  Member member;
  std::string parent;        // in the tree, which fills it in
  std::uint64_t serial = 0;  // grows within one boot
  std::uint64_t damage = 0;  // how many kept files it has found missing or corrupt
  bool keeps_files = false;
  Names stakes;           // the jobs whose checkpoints it may have
  std::string fault;      // "" or why the machine can do no work, although its keeper answers
  std::string slowness;   // "" or why it would hold others up; see DiskWatch
  bool stalling = false;  // see StallWatch
  std::map<std::string, Share> shares;
  double notice_seconds = 0;  // if it has been told to stop, how long it then had
};
TROTH_JSON(Report, member, stakes, parent, serial, damage, keeps_files, fault, slowness, stalling, shares,
           notice_seconds)

}  // namespace troth::keeper
