// The board's entries about a job: what its machines are told to do.
#pragma once

#include "control/records/submission.hpp"
#include "control/records/timeline.hpp"
#include "launch/launch.hpp"
#include "launch/library_copies.hpp"

namespace troth::keeper {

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
  Checkpoint restore;            // the committed one
  Checkpoint young;              // as in the JobRecord
  Checkpoint pending;            // newer still, and in no record; see keeper/rules/cuts.hpp
  std::string stopped_because;   // between attempts, for each keeper's EventLog
  bool gave_way = false;         // that was no failure
  bool is_trunk = false;         // it may have groups
  bool inherits_groups = false;  // as in a Launch
  bool has_mail = false;         // from before this attempt
  std::uint32_t job_width = 1;   // as in a Launch
  Moment moment;                 // at which it was given
  // Tasks may linger only on a machine that has worked in this attempt or a later one.
  std::uint32_t lingers_from = 0;
  // These four are for a group, whose order each machine makes for itself.
  Names bundles;                          // as in a Launch
  std::uint64_t bytes_taken = 0;          // of the budget, by the trunk
  std::string relay;                      // an address from which its first machine gets the program, or ""
  launch::LibraryCopies trunk_libraries;  // with which its arguments were computed

  // It then has only the id and the program's name, since nothing is to run.
  [[nodiscard]] bool is_abridged() const { return submission.program.hash.empty(); }
  [[nodiscard]] const Checkpoint& newest_cut() const { return young.attempt != 0 ? young : restore; }
  // Attempts' numbers go back with the catalog, so they rank only orders that have the same.
  [[nodiscard]] std::string life_in_timeline() const { return life + '/' + moment.timeline; }
};
TROTH_JSON(Order, submission, life, submitted_at, attempt, token, machines, boots, working, holders, restore,
           stopped_because, is_trunk, gave_way, whereabouts, job_width, has_mail, narrowings, inherits_groups,
           moment, lingers_from, young, pending)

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
  enum class Origin : std::uint8_t { checkpoint, young, pending };
  Origin origin = Origin::checkpoint;  // which of the order's cuts it restores, if any
  // If that is not the checkpoint: each part of that which lacks a copy, and the position of a machine that
  // makes one all the same.
  std::vector<std::pair<std::uint32_t, std::uint32_t>> repairs{};

  [[nodiscard]] bool is_past_checkpoint() const { return origin != Origin::checkpoint; }
  [[nodiscard]] static const Checkpoint& cut_of(const Order& order, Origin origin) {
    return origin == Origin::pending ? order.pending : origin == Origin::young ? order.young : order.restore;
  }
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
  Checkpoint young{};                 // as in the JobRecord

  [[nodiscard]] const Checkpoint& newest_cut() const { return young.attempt != 0 ? young : committed; }
};
TROTH_JSON(Signal, attempt, committed, abandoned_epoch, started, started_somewhere, failing, finishing,
           paused, seconds_between_losses, young)

}  // namespace troth::keeper
