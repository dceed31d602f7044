// Looks after the kept files of every job in the background: has their copies confirmed or made again, and
// tells machines which ones they may delete. For the loop's thread only.
//
// A new coordinator doubts every copy of every job. It goes round them a few at a time, so that its threads
// and connections do not grow with their number.
//
// Invariant: a result that its holder knows to be done is released only if the catalog has its life or its
// hash as deleted, or has that very result secure on two other machines. Any other is set aside.
#pragma once

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/files/inventory.hpp"
#include "keeper/coordinator/files/set_aside_copier.hpp"

namespace troth::keeper {

using Jobs = std::map<std::string, std::unique_ptr<Job>>;

class Repairer {
 public:
  Repairer(Leadership& leadership, const Jobs& jobs, const Deletions& deleted, Inventory& inventory);

  // Goes on with the round, as far as there is room.
  void advance();
  // Begins another round if the last is over, and releases files when that is due.
  void tick();
  // Some kept files are no longer wanted.
  void note_unwanted() { ++version_; }
  // That attempt's result will never be the job's, and the next needs the room for its own segments.
  void abandon_segments(const std::string& token) {
    abandoned_.insert(token);
    note_unwanted();
  }
  void release_files();
  // An earlier coordinator may have recorded that job as done, and then failed before the holders heard.
  void note_inherited(const Job& job);
  // Runs `then` once the holders of such a job's result have been told, or have failed to answer.
  void tell_holders(const Job& job, Action then);
  // Each attempt may have left a result. With "" for `hash`, one that has had both copies is preferred.
  // None counts unless all its segments are seen too.
  [[nodiscard]] Sighting sight_result(const std::string& life, const std::string& hash) const;
  // As machines last answered, for that id or with "" for all.
  [[nodiscard]] std::vector<SetAside> set_aside(const std::string& id) const;
  // The results that only the inventory has, since their holders are away. Each is named by its hash.
  [[nodiscard]] std::vector<SetAside> unseen_results();
  // Whether every machine that is up has said what it keeps.
  [[nodiscard]] bool has_heard_all() const;
  // Asks those that have not, and returns whether their answers are still worth waiting for.
  [[nodiscard]] bool is_canvassing();
  // The same for the first time in this reign, which is worth a longer wait.
  [[nodiscard]] bool is_first_canvassing();
  // Tells machines which results a stopped cluster may give for an id. Returns whether that is under way.
  [[nodiscard]] bool is_telling_fates();
  // The same, if the job had a result before the catalog went back.
  [[nodiscard]] bool is_telling_fate_of(const Job& job);
  // Whether a machine has shown that result as one with which its job was done before then.
  [[nodiscard]] bool is_of_past(const std::string& hash) const { return pasts_.contains(hash); }
  // Enters what is set aside, and what machines may have that have not answered.
  void list_needs(Account& account);
  // See list_missed_jobs().
  void list_missed(const Json& receipts, Account& account) const;

 private:
  // What a machine was last told.
  struct Told {
    std::string boot;
    std::uint64_t version = 0;
    std::uint64_t deletions = 0;
    std::optional<std::vector<Stray>> strays;  // as it last answered
    Lives knew_deleted;                        // before it had heard from this coordinator
    Names revived;                             // those that the catalog has, until it is told
    std::set<std::string> undeleted;           // those that are set aside, once it has been told
    bool is_briefed = false;                   // on the catalog's jobs
    bool knows_revived = false;                // it has answered that, and what followed from it
    bool has_named_unlisted = false;           // machines
    Names forgotten;                           // those of them that are, until it is told
  };
  // A job that the catalog lacks, and whose result remains.
  struct Lost {
    std::string id;
    std::string forerunner;  // a deleted life of that id which is known to have come before it, or ""
  };
  struct Release {
    std::string machine;
    std::string address;
    Json request;
  };

  [[nodiscard]] std::vector<Release> due_releases();
  [[nodiscard]] Names standing_results() const;
  [[nodiscard]] Lives present_lives() const;
  [[nodiscard]] const Job* job_of(const Stray& stray) const;  // null unless the catalog has that life
  [[nodiscard]] bool is_spent(const Stray& stray) const;
  [[nodiscard]] bool is_set_aside(const Stray& stray) const;
  [[nodiscard]] const std::vector<Stray>* strays_on(
      const Roster::Entry& entry) const;  // null until it answers
  [[nodiscard]] std::vector<StrayCopy> find_strays(const std::function<bool(const Stray&)>& counts) const;
  // The copies that would be set aside but for their marks, or are so.
  [[nodiscard]] std::vector<StrayCopy> find_strays_marked_or_not() const;
  // Those that no machine has shown without a mark, and that may yet have been confirmed. One for each life.
  [[nodiscard]] std::vector<SetAside> marked_files() const;
  void list_set_aside(Account& account);
  [[nodiscard]] Names spent_among(const Told& told) const;
  [[nodiscard]] Lives take_revived(Told& told) const;
  [[nodiscard]] std::string latest_deleted(const std::string& id) const;
  [[nodiscard]] bool has_successor(const Stray& stray) const;
  void note_superseded();
  void note_remade();
  [[nodiscard]] std::set<std::string> awaited_results() const;
  // Grows with what every folder must know of jobs and results that no longer stand, or stand again.
  [[nodiscard]] std::uint64_t count_fates() const;
  void guard_set_aside();
  [[nodiscard]] bool may_keep_unshown(const std::string& machine) const;  // requires: it is in the roster
  // The files that those results name, and that no machine has shown.
  [[nodiscard]] std::map<Lot, Holdings> seek_annexes(const std::vector<const Stray*>& results,
                                                     const std::map<Lot, Holdings>& seen) const;
  void take_inventory();
  void note_heard();
  [[nodiscard]] bool awaits_any() const;
  [[nodiscard]] Names unheard_in(const Account& account) const;  // being down
  void note_answer(const std::string& machine, const Json& answer, std::vector<Stray> strays);
  void send(Release release);

  Leadership& leadership_;
  const Jobs& jobs_;
  const Deletions& deleted_;
  Inventory& inventory_;
  bool is_inventory_due_ = false;
  bool has_inherited_ = false;  // any job, which folders may know as deleted
  Lifetime lifetime_;
  std::optional<std::string> last_visited_ = "";  // none between rounds
  std::set<std::string> busy_;
  std::set<std::string> abandoned_;  // tokens
  Lives untold_;                     // done jobs whose holders may not know it
  std::map<std::string, Told> told_;
  std::map<std::string, Lost> lost_;          // by life
  std::set<std::string> superseded_;          // those lives whose id another job has had since
  std::set<std::string> superseded_results_;  // by hash, where a life does not tell them from the job's
  std::map<std::string, Stray> pasts_;        // those of them whose lives the catalog has, by hash
  std::set<std::string> confirmed_;           // the hashes of such results and their segments
  std::set<std::string> once_superseded_;     // those that folders had from earlier coordinators
  std::set<std::string> remade_;              // those, or deleted ones, with which their jobs are done
  SetAsideCopier copier_{leadership_, false};
  SetAsideCopier marked_copier_{leadership_, true};
  std::uint64_t guarded_version_ = 0;  // of the roster
  std::optional<Instant> canvass_ends_;
  Instant next_hearing_;
  std::string last_told_;
  std::uint64_t version_ = 1;    // grows when some kept files are no longer wanted
  std::set<std::string> asked_;  // the machines whose answers are awaited
  std::optional<Instant> first_canvass_ends_;
  std::size_t ticks_since_release_ = 0;
};

}  // namespace troth::keeper
