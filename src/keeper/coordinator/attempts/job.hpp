// The coordinator's handling of one job, from its submission until it is deleted.
//
// Invariants:
// 1. Clients and keepers are told only what the catalog already has: that the job is accepted, that an
//    attempt has begun, that a checkpoint is committed, that the job has ended. Only stopping an attempt
//    comes sooner.
// 2. A job is accepted once its program and inputs are secure, and done once its result is.
// 3. The catalog names a result before any machine keeps it, and a later coordinator takes that result up
//    if a machine has it.
// 4. A stopped cluster gives out only a result whose job can never run again. So its copies are provisional
//    until the catalog has the job as done, and clients hear of that after the holders.
// 5. An attempt stops only at the end of advance(), or with its job. What outlasts it is in the record.
#pragma once

#include "keeper/coordinator/attempts/current_attempt.hpp"
#include "keeper/coordinator/attempts/job_crew.hpp"
#include "keeper/coordinator/files/delivery.hpp"
#include "keeper/coordinator/files/found_result.hpp"
#include "keeper/coordinator/files/kept_files.hpp"
#include "keeper/coordinator/files/part_mover.hpp"
#include "keeper/coordinator/mail/mailbox.hpp"
#include "keeper/rules/history.hpp"

namespace troth::keeper {

inline constexpr const char* stopped_to_narrow = "it leaves its machines to its groups";

class Account;

class Job {
 public:
  // `accepted` says whether the record came from the catalog.
  Job(Leadership& leadership, JobRecord record, bool accepted, std::vector<MailPage> mail = {});

  // Does whatever the reports, `tallies` and the time now call for.
  void advance(const Tallies& tallies);
  // Has its files checked and copied, if that is due. advance() does the same for a job that needs them now.
  void repair();
  void cancel();
  // Writes what its attempts have spent so far.
  void save_spending();
  void look_for_files_on(const std::string& machine) { inputs_->hint(machine); }

  [[nodiscard]] Mailbox& mailbox();
  [[nodiscard]] std::size_t count_letters(bool emitted) const {
    return mailbox_ ? mailbox_->count(emitted) : 0;
  }
  [[nodiscard]] bool takes_mail() const { return !has_ended(record_.state) && !found_; }
  // A machine that is away may have files of which the catalog names only earlier holders.
  [[nodiscard]] bool awaits_unnamed_holder() const {
    return record_.may_have_lost_past && !has_ended(record_.state) &&
           (!leadership_.roster.unheard().empty() ||
            placement_.misses_sound_machine(leadership_.roster.fleet(), now()));
  }
  // Records that a file is about to be emitted with those libraries open. Returns the job's error, or "".
  [[nodiscard]] std::string note_emitters(const launch::LibraryCopies& libraries);
  // Whether nodes of that build and arithmetic are the ones whose work counts.
  [[nodiscard]] bool has_identity(const std::string& identity) const {
    return identity == (current_ ? current_->identity() : record_.identity);
  }

  // These are in job_callers.cpp. A call is a message, or a word from a driver that is busy.
  void note_call();
  void hear_driver(bool is_busy);
  [[nodiscard]] bool is_idle() const { return callers_.is_idle; }

  // `usual` is as for Placement::ask().
  [[nodiscard]] Bid bid(const Fleet& fleet, const SharedNames& usual);
  void follow(const Grant& grant, const Bid& bid, const Fleet& fleet);
  // For how long the Turn has watched it, which the next coordinator must know.
  void note_watched(Duration time);
  void note_turn();
  void set_waiting(std::string reason) { waiting_ = std::move(reason); }
  // What the machines that are leaving ask of its attempt, from now on.
  void set_departure(std::optional<Demand> demand) { current_->demands().departure = std::move(demand); }
  // Returns "", or why it cannot be.
  [[nodiscard]] std::string set_held(bool held, bool is_unattended = false);
  [[nodiscard]] bool is_held() const { return record_.held; }
  // Unless it is cancelled. One whose result was being copied needs its program no more.
  [[nodiscard]] bool cannot_end() const { return is_too_old(record_) && !resumes_finishing_; }
  [[nodiscard]] bool wants_machines() const;
  [[nodiscard]] bool lacks_inputs() const { return inputs_->out_of_reach(); }
  // A job whose result it reads, and which is not done or has that out of reach; or null.
  [[nodiscard]] const Job* awaited_source() const;
  [[nodiscard]] bool has_unended_source() const;
  // Null between attempts.
  [[nodiscard]] const Order* attempt() const { return current_ ? &current_->order() : nullptr; }
  // Whether it could go on without the machines that are retiring, and keep its work.
  [[nodiscard]] bool can_move() const;
  // It cannot go on with the machines that are up, whatever other jobs do.
  [[nodiscard]] bool misses_machines() const;
  [[nodiscard]] bool is_saving() const { return writes_ > 0; }
  // Where its checkpoint was last found, since it stopped.
  [[nodiscard]] const Shelter& shelter() const { return shelter_; }
  void doubt_shelter() { sheltered_version_ = 0; }

  [[nodiscard]] bool accepted() const { return accepted_; }
  [[nodiscard]] std::string state() const {
    return saved_.held && !has_ended(record_.state) && !current_ && !crew_.is_vacating() ? "held"
                                                                                         : saved_.state;
  }
  [[nodiscard]] bool ended() const { return has_ended(saved_.state); }
  [[nodiscard]] bool is_copying_inputs() const { return inputs_->is_copying(); }
  // Why it will never be accepted, or "".
  [[nodiscard]] std::string objection() const {
    return inputs_ && inputs_->refuses() ? inputs_->problem() : "";
  }
  // The machines that have its inputs are yet to hear that it is accepted.
  [[nodiscard]] bool is_telling_holders() const { return inputs_ && inputs_->is_marked_unaccepted(); }
  [[nodiscard]] bool may_be_dropped() const { return !accepted_ && writes_ == 0; }
  // It is accepted, and has never run or never can. So nothing happens to it until it is started or
  // cancelled.
  [[nodiscard]] bool is_dormant() const {
    return accepted_ && (record_.attempts == 0 || is_too_old(record_)) && !has_ended(record_.state);
  }
  // Returns false if it is too soon, or has begun already. Nothing is written to the record afterwards.
  [[nodiscard]] bool begin_deletion() { return ended() && writes_ == 0 && !std::exchange(deleting_, true); }
  [[nodiscard]] bool is_being_deleted() const { return deleting_; }
  [[nodiscard]] bool repairing() const;
  // Enters all that it needs of machines; in job_needs.cpp.
  void list_needs(Account& account);
  // Those of the `slow` machines without which it would wait, or lose work or a file. See
  // Placement::needs_slow().
  [[nodiscard]] std::set<std::string> needed_of_slow(const std::set<std::string>& slow, const Fleet& fleet,
                                                     std::size_t quick) const;
  [[nodiscard]] bool keeps(const std::string& hash) const;
  // That of an ended job lacks its figures and history, which summary() has.
  [[nodiscard]] const JobRecord& record() const { return saved_; }
  [[nodiscard]] double ended_at() const { return ended_at_; }
  // Neither has machines. The first may be abridged, so nothing can be run from it.
  [[nodiscard]] Order idle_order() const;
  [[nodiscard]] Order whole_order() const;
  [[nodiscard]] Json summary() const;
  void list_kept(const std::string& machine, Names& names) const;

 private:
  void save(Action then = {});
  void use_lessons(Lessons::Use use);
  void pack_report();
  [[nodiscard]] JobRecord with_report(JobRecord record) const;
  [[nodiscard]] std::vector<FileRow> file_rows() const;  // in job_needs.cpp
  void take_up_inputs();
  void guard_inputs();
  void keep_result(const Blob& result, const std::vector<Blob>& segments);
  void look_where_sighted(const Sighting& sighting);
  void end_with_result(Json figures);
  [[nodiscard]] Delivery& delivery();
  void resume_finishing();
  [[nodiscard]] bool seeks_result();
  [[nodiscard]] Json final_figures() const;
  [[nodiscard]] Json spent_figures() const;
  void record_copies(const BlobReplicator& files);
  [[nodiscard]] bool awaits_audits();
  void hear(const Tally& tally);
  void drive();
  bool handle_trouble();
  void handle(std::vector<Finding> findings, const std::string& lost = "");
  void begin_attempt(Placement::Choice choice);
  [[nodiscard]] bool may_begin(const Fleet& fleet);
  [[nodiscard]] std::size_t least_worth_growing_to() const;
  void bid_for_growth(Bid& bid, const Fleet& fleet, const SharedNames& usual) const;
  [[nodiscard]] std::optional<Demand> demand() const;
  void note_setback();
  void order_attempt();
  bool awaits_parts();
  void shelter_checkpoint();
  void conclude_shelter();
  void conclude_young_shelter();
  void record_holders(const Names& machines);
  void watch_callers();
  [[nodiscard]] Json desk() const;
  // These are in job_sources.cpp. The first gives the job's error, or "".
  [[nodiscard]] std::string loss_of_source() const;
  [[nodiscard]] Whereabouts whereabouts() const;
  // These are in job_groups.cpp.
  [[nodiscard]] bool allows_groups() const;
  [[nodiscard]] JobCrew::Look crew_look() const;
  [[nodiscard]] Names own_machines() const;  // the attempt's and the crew's
  // Why all of the crew must go, if it must.
  [[nodiscard]] std::optional<Leave> leave_of_all() const;
  void watch_trunk();
  void review_crew();
  void find_stray_groups();
  [[nodiscard]] Names machines_with_groups() const;
  void note_unsaved_groups();
  void publish_crew();
  // Returns whether that is enough, so that the attempt can go on. `why` is for one that cannot.
  bool crew_follows(const Grant& grant, const std::string& why);
  // Those of the job's `machines` on which its trunk is to start.
  [[nodiscard]] Names seat_trunk(const Names& machines) const;
  void seat_crew(Names machines);
  // One machine's fault is about to stop the attempt on all.
  void note_wasted_start();
  // Gives a narrow trunk another machine for its copies, with no restart. Returns false if it cannot.
  bool changes_spare();
  [[nodiscard]] std::optional<Demand> demand_of_crew() const;
  void ungroup(const std::string& why);
  void enter_in_history(const Order& order);
  // These are in job_group_figures.cpp.
  void note_groups(GroupTally latest);
  // Whether groups may have done work that the trunk's checkpoint lacks.
  [[nodiscard]] bool has_unsaved_groups() const;
  [[nodiscard]] std::uint64_t count_tasks() const;  // that are finished and kept
  [[nodiscard]] Json group_figures() const;
  void span_all_attempts(Json& figures, Usage& usage, double restored_work_seconds) const;

  void bench(const Names& machines);
  [[nodiscard]] bool may_have_earlier_nodes(const std::string& machine) const;
  [[nodiscard]] bool awaits_earlier_nodes();
  void lay_out();
  [[nodiscard]] bool spares_checkpoint();
  // These are in job_missing_parts.cpp.
  [[nodiscard]] bool loses_machines_for_good() const;
  bool awaits_checkpoint(bool lacks_only_young);
  [[nodiscard]] Duration search_delay() const;
  void note_readable_parts();
  bool check_identities();
  void settle_checkpoint();
  void finish();
  void note_spent(const Tally& tally);
  void note_casualties();
  using Ending = CurrentAttempt::Ending;
  // These three only decide; see CurrentAttempt::stop().
  void stop(std::string reason) { current_->stop(std::move(reason)); }
  void give_way(std::string reason) { current_->stop(std::move(reason), Ending::Kind::gives_way); }
  void fail(std::string error) { current_->stop(std::move(error), Ending::Kind::fails_job); }
  void close_attempt(const Ending& ending);
  // No task of the attempts so far goes on beyond them.
  void stop_lingering() { record_.lingers_from = record_.attempts + 1; }
  void end(const std::string& state, const std::string& error);
  void publish(std::string_view prefix, Json value);
  [[nodiscard]] double seconds() const;
  [[nodiscard]] History history() { return History(record_.history); }

  Leadership& leadership_;
  JobRecord record_;
  JobRecord saved_;
  // An ended job's figures and history, as text: as trees in both records they take eight times the room.
  std::string report_;
  double ended_at_ = 0;
  bool accepted_;
  const bool inherited_;  // from the catalog
  unsigned writes_ = 0;
  Instant saved_at_;
  Instant looks_until_;  // for a result that an earlier reign named
  Instant submitted_at_;
  Lifetime lifetime_;
  std::unique_ptr<BlobReplicator> inputs_;
  std::unique_ptr<KeptFiles> result_;        // its head and segments
  std::unique_ptr<Delivery> delivery_;       // of that
  std::unique_ptr<Mailbox> mailbox_;         // null until it is used
  std::unique_ptr<FoundResult> found_;       // if `result_` is one that the catalog had lost
  std::unique_ptr<CurrentAttempt> current_;  // apart, so that an ended job keeps no room for it
  std::unique_ptr<PartMover> mover_;         // for the attempt, or else for shelter_checkpoint()
  std::uint64_t sheltered_version_ = 0;      // of the roster
  Instant shelters_at_;                      // at the soonest
  Instant latest_began_ = Instant::min();    // or the least, if an earlier coordinator began it
  Names latest_;                             // the machines of the latest attempt
  std::set<std::string> earlier_;  // those of earlier attempts, until their nodes are known to have stopped
  bool knows_earlier_ = !inherited_;  // otherwise an earlier coordinator may have run it anywhere
  Names checkpointed_on_;             // the machines that may have parts of the latest checkpoint
  PendingCut pending_;                // between attempts
  Shelter shelter_;
  Placement placement_;
  RestartPolicy restarts_{record_, placement_};
  JobCrew crew_;
  std::optional<Crew> published_crew_;
  std::uint64_t crew_version_ = 0;  // of the roster
  std::optional<Leave> reviewed_leave_;
  std::set<std::string> reclaimed_;  // of the crew, by other jobs
  std::set<std::string> left_out_;   // of the crew, by the attempt
  struct Callers {
    Instant heard_at = now();  // from its driver
    Instant called_at = now();
    Instant woken_at;
    Instant lent_at = Instant::max();  // when it first gave way since it was idle
    bool is_idle = false;
  } callers_;
  bool deleting_ = false;
  bool resumes_finishing_ = false;              // an earlier reign may have left copies of its result
  std::optional<Instant> root_at_;              // when to stop waiting for the rest of the checkpoint
  Instant missed_at_;                           // when that wait began
  std::optional<std::size_t> up_when_missed_;   // how many machines were up when it was found wanting
  unsigned searches_ = 0;                       // for the rest of it, during that wait
  HeldParts Share::*unread_ = nullptr;          // the cut that waits for a machine to read a part
  std::optional<std::uint64_t> retries_after_;  // that version of the roster, however soon that is
  bool has_tried_young_ = false;                // to shelter it, just before the checkpoint
  Instant not_before_;
  std::string waiting_;
  Names waits_for_;                       // jobs
  Instant waits_since_ = Instant::max();  // for other jobs
  std::string last_failure_;
  std::string refusal_;  // why a machine was last refused
};

}  // namespace troth::keeper
