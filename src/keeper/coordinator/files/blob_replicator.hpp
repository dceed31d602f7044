// Keeps a job's inputs, or its result, on two machines that are not seen to share a file system, and copies
// them again when a copy is in doubt. They are in two failure domains whenever two have a machine that takes
// them.
#pragma once

#include "keeper/coordinator/leadership.hpp"
#include "keeper/coordinator/machines/account.hpp"

namespace troth::keeper {

// Makes the request of all at once. Another thread then tells `then` whether all have answered.
void tell_each(const Leadership& leadership, const Names& machines, const std::string& type,
               const Json& request, const std::function<void(bool)>& then);

class BlobReplicator {
 public:
  struct Charge {
    std::string job;
    std::string life;
    std::vector<Blob> blobs;
    bool is_result = false;  // on a cluster of one machine, only a result is kept twice
    std::vector<Copy> copies;
    Names hints;    // other machines that may have the blobs
    Names lacking;  // those of `copies` that have been found without them
    // The catalog has the job as accepted, or for a result as done. Until then holders mark their copies:
    // inputs go if no catalog has the job, and a stopped cluster does not give out the result.
    bool recorded = true;
    // The hashes of the letters that the catalog does not have yet, which are marked too.
    std::shared_ptr<const std::set<std::string>> unrecorded{};
  };

  BlobReplicator(Leadership& leadership, Charge charge);

  // Starts to check and copy, if that is needed and due. Wakes the coordinator when it has.
  void advance();
  // `machine` may have the blobs.
  void hint(const std::string& machine);
  // Takes over the blobs of another, if both are secure on the same machines. Returns whether it did.
  [[nodiscard]] bool absorb(const BlobReplicator& other);
  // Has the holders remove their marks. Calls `then` and wakes the coordinator when all have answered, or
  // failed to. Requires: it has been secure().
  void note_recorded(Action then = {});
  [[nodiscard]] bool is_marked_unaccepted() const { return unmarkings_ > 0; }
  // Some machine could not find the blobs, so check them again, and also look in `hints`.
  void doubt(Names hints);
  // Makes a try due at once, which has the copies read from their disks.
  void reread();

  // Every copy has been synced and then confirmed, and nothing has happened to its machine since.
  [[nodiscard]] bool secure() const;
  // The machines of which that holds.
  [[nodiscard]] Names confirmed() const;
  // When the copies were last made or read.
  [[nodiscard]] Instant read_at() const { return read_at_; }
  // Completes `need`, and enters it. Its holders are those that the catalog has, unless it is settled with no
  // record.
  void list_need(Account& account, Need need);
  [[nodiscard]] bool busy() const { return try_ != nullptr; }
  // A try is under way, and is the first or has lasted longer than one that fails.
  [[nodiscard]] bool is_copying() const;
  // The last try found not even one copy.
  [[nodiscard]] bool out_of_reach() const { return out_of_reach_since_.has_value(); }
  [[nodiscard]] Duration out_of_reach_for() const { return now() - out_of_reach_since_.value_or(now()); }
  // The blob that every machine which should have it has lost, if there is one and no machine has come since.
  [[nodiscard]] std::string lost_hash() const {
    return judged_version_ == leadership_.roster.version() ? lost_hash_ : "";
  }
  // The hashes of the blobs that the last try could get from no machine.
  [[nodiscard]] const std::set<std::string>& missing() const { return missing_; }
  [[nodiscard]] const Names& hints() const { return charge_.hints; }
  [[nodiscard]] const std::vector<Copy>& copies() const { return charge_.copies; }
  // Brings a record up to date, and returns whether it has changed. It gets new holders once they are secure.
  bool update(std::vector<Copy>& copies, Names& lacking, bool with_paths) const;
  [[nodiscard]] const std::string& problem() const { return problem_; }
  // The job is not accepted and never will be, since all the machines share a file system. problem() says so.
  [[nodiscard]] bool refuses() const { return refuses_; }
  // Adds the names of the kept files that `machine` must not release. The catalog has the `recorded` holders.
  void list_kept(const std::string& machine, const Names& recorded, Names& names) const;

 private:
  struct Candidate {
    Member member;
    std::string condition;
    std::uint32_t first_node = 0;
  };
  struct Outcome {
    std::vector<Copy> copies;
    std::map<std::string, std::string> conditions;
    std::string problem;
    std::string lost_hash;
    std::set<std::string> missing;
    Names silent;
    Names lacking;
    std::string sharing;    // why a machine on the first holder's file system was passed over
    std::string shortfall;  // why a lone machine has only one of its two copies
    bool all_answered = true;
  };

  // The try that is under way. Its thread has it too.
  struct Try {
    std::vector<Candidate> candidates;
    Names sources;
    std::shared_ptr<DiskPairs> disks;  // none if the cluster is one machine
    bool has_one_kernel = false;       // so that all disks look alike
    bool asks_all = false;             // that are up
    bool has_met_all = false;          // no machine was a suspect
    std::uint64_t arrivals = 0;        // as the roster had them
    bool rereads = false;
    bool marks = false;
    bool keeps_together = false;
    std::atomic<std::size_t> asking = 0;
    std::atomic<bool> abandoned = false;
    Instant began = now();
    Instant examined_at = now();
  };

  static bool may_keep_together(const Caller& caller, const Try& progress, std::size_t wanted);
  static Outcome place(const Caller& caller, Try& progress, const KeepRequest& request, std::size_t wanted,
                       const Action& doubt_sources);
  void watch_try();
  void unmark();
  [[nodiscard]] bool is_new() const;
  [[nodiscard]] bool is_leaving(const std::string& machine) const;
  [[nodiscard]] std::string condition_of(const std::string& machine) const;
  [[nodiscard]] bool is_confirmed(const std::string& machine) const;
  [[nodiscard]] std::vector<Candidate> candidates(const Names& having) const;
  [[nodiscard]] bool is_in_one_domain() const;
  [[nodiscard]] bool should_spread();
  void note_relieved();
  [[nodiscard]] std::size_t machines_wanted() const;
  [[nodiscard]] HostCensus take_census() const;
  void note_lacking(const Outcome& outcome, const Try& ended);
  void on_outcome(const Outcome& outcome, std::size_t wanted);

  Leadership& leadership_;
  Charge charge_;
  Lifetime lifetime_;
  std::map<std::string, std::string> conditions_;  // of each holder, when its copy was confirmed
  bool complete_ = false;                          // there were as many as were wanted
  std::set<std::string>
      relieved_;  // former holders that are leaving, while the copies are in one failure domain
  std::shared_ptr<Try> try_;
  std::optional<Instant> out_of_reach_since_;
  std::string lost_hash_;
  std::set<std::string> missing_;
  std::string problem_;
  bool is_found_nowhere_ = false;  // by some machine in the last try, although it asked all the sources
  bool must_reread_ = false;
  bool must_ask_all_ = false;
  // The roster's arrivals when every machine was last asked, unless a copy has been found since.
  std::optional<std::uint64_t> searched_at_;
  bool refuses_ = false;
  unsigned unmarkings_ = 0;  // under way
  Action on_unmarked_;
  std::uint64_t tried_version_ = 0;   // of the roster, when the latest try began
  std::uint64_t judged_version_ = 0;  // the same, for the latest that has ended
  std::uint64_t spread_version_ = 0;  // the same, when should_spread() last looked
  std::uint64_t reread_version_ = 0;  // the same, for the latest that has reread the copies
  std::size_t turn_ = 0;              // how many machines the tries that failed have gone through
  Instant retry_at_;
  Instant read_at_;
};

// Has each advance, but only so many are busy at once, since each takes a thread.
void advance_some(const std::vector<BlobReplicator*>& replicators);

}  // namespace troth::keeper
