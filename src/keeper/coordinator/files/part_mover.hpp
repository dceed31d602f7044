// Copies the parts of a job's checkpoint to chosen machines: those of its next attempt, or those that will
// keep it while it does not run. For the loop's thread only.
//
// The machines get an order in which none works, and report which parts they have. The next order ends it,
// and makes them refuse what is still on its way. So a mover may be dropped at any time. It deletes
// nothing that is sound.
#pragma once

#include "folder/checkpoint_store.hpp"
#include "keeper/coordinator/attempts/run.hpp"
#include "keeper/coordinator/leadership.hpp"

namespace troth::keeper {

// What is known of the checkpoint of a job that does not run.
struct Shelter {
  std::uint64_t version = 0;                 // of the roster, when the machines were asked
  std::vector<Names> holders;                // of each part
  std::map<std::string, std::string> boots;  // in which they had it
  std::uint64_t memory_bytes = 0;            // that loading all of it takes
  Instant read_at = now();                   // from the disks
};

// Decay leaves a file's size and time alone, so a checkpoint that rests is read this often.
inline constexpr std::chrono::hours shelter_reading_period{6};

// Has a keeper read its parts of the checkpoint from the disk, and returns the sound ones. Blocks and throws.
[[nodiscard]] std::vector<std::uint32_t> reread_parts(const Caller& caller, const std::string& address,
                                                      const std::string& job, const Checkpoint& checkpoint,
                                                      Rereading reading = Rereading::all);

// "", or which machine of the run withholds a part of that cut, and why.
[[nodiscard]] std::string find_unreadable(const Run& run, HeldParts Share::*cut);

class PartMover {
 public:
  struct Charge {
    Names sources;  // that may have parts
    Names targets;
    std::size_t copies = 1;     // of each part, among the targets, and not all in one failure domain
    std::size_t turn = 0;       // another one prefers other sources
    bool rereads = false;       // the parts that targets have count only once they have been read
    bool is_for_young = false;  // the young cut, in place of the checkpoint
  };

  // `order` is the job's between attempts. Requires: the targets are up.
  PartMover(Leadership& leadership, Order order, Charge charge);

  // To be published.
  [[nodiscard]] const Order& order() const { return run_.order(); }
  [[nodiscard]] const Charge& charge() const { return charge_; }
  // Returns true once it has done what it can.
  [[nodiscard]] bool advance();
  // "", or why a machine that is up may have a part that the targets still lack.
  [[nodiscard]] std::string problem() const { return is_complete() ? "" : problem_; }
  // "", or which machine cannot read a part of that cut, and why.
  [[nodiscard]] std::string unreadable(HeldParts Share::*cut) const { return find_unreadable(run_, cut); }
  [[nodiscard]] bool is_complete() const;
  // Whether some machine has each part.
  [[nodiscard]] bool has_found_all() const;
  [[nodiscard]] bool has_moved_any() const { return has_moved_any_; }
  // The targets that have parts, and the sources that may have one which is not yet on `copies` of those.
  [[nodiscard]] Names needed(std::size_t copies) const;
  [[nodiscard]] Shelter findings(const Shelter& before) const;

 private:
  struct Part {
    Names holders;
    std::string saver;
    std::string taker;  // to which it is on its way, or ""
    Names failed_takers;
    std::uint64_t memory_bytes = 0;
  };

  [[nodiscard]] const Checkpoint& cut() const {
    return charge_.is_for_young ? order().young : order().restore;
  }
  // Returns a machine that has yet to say what it has, or "". A target comes first.
  std::string hear_machines();
  void reread(const std::string& target);
  void begin_moves();
  void move(std::uint32_t part, const std::string& source, const std::string& target);
  // Those of the targets that have it, one for each.
  [[nodiscard]] std::multiset<std::string> failure_domains_of(const Part& part) const;
  [[nodiscard]] bool is_placed(const Part& part) const;

  Leadership& leadership_;
  const Charge charge_;
  std::map<std::string, std::string, NaturalOrder> targets_;  // with their failure domains
  bool wants_two_domains_ = false;
  const Run run_;
  const Instant began_ = now();
  const std::uint64_t version_ = leadership_.roster.version();
  Lifetime lifetime_;
  std::vector<Part> parts_;
  std::set<std::string> heard_;
  std::set<std::string> withholding_;  // those that may have a part which they cannot read
  std::size_t moves_ = 0;              // under way
  std::size_t readings_ = 0;           // the same
  bool has_moved_any_ = false;
  std::string problem_;
};

}  // namespace troth::keeper
