// The keeper that currently gives jobs their machines and answers clients. For the loop's thread only.
#pragma once

#include "keeper/coordinator/machines/departures.hpp"
#include "keeper/coordinator/machines/holder_spreader.hpp"
#include "keeper/coordinator/machines/slow_machines.hpp"
#include "keeper/coordinator/mail/mail_desk.hpp"
#include "keeper/coordinator/permits.hpp"
#include "keeper/coordinator/stored_job.hpp"

namespace troth::keeper {

// A reply that is dropped unanswered tells the client to try again.
using Reply = std::function<void(Json)>;

class Coordinator {
 public:
  // What the catalog holds. Parsing it takes long enough to be done off the loop, and may throw.
  struct Stored : StoredJobs {
    Json members;
    std::size_t submission_bytes = 0;
    Deletions deleted;
    InventoryPages inventory;
    std::uint64_t tainted_era = 0;
    Timeline timeline;
  };
  [[nodiscard]] static Stored parse(const std::vector<catalog::Record>& records);
  // Sums up what clients may have been told: which jobs there are, and which have ended or been deleted.
  [[nodiscard]] static std::string digest_of(const Stored& stored);
  // Why forgetting `machines` would lose something, as far as records and the other machines' folders show;
  // or "". For any thread.
  [[nodiscard]] static std::string objection_to_forgetting(const Stored& stored, const Names& machines,
                                                           const Host& asker, const Json& receipts);

  Coordinator(const Host& machine, TreeRoot& tree, catalog::Access& catalog,
              const catalog::Record& leadership, Stored stored, Action on_deposed);
  ~Coordinator();
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  Coordinator(Coordinator&&) = delete;
  Coordinator& operator=(Coordinator&&) = delete;

  // Takes "submit", "wait", "cancel", "hold", "resume", "lives", "delete", "forget", "retire" and "status".
  // The first three are answered when they have come about, or else within a second with how the job stands,
  // and the client then asks again. A request may arrive late or twice, so one that names a "life" applies to
  // that job alone. A "job" may be named as in set_aside.hpp. One with a "receipt" is refused if a plain id
  // is in doubt. It also takes the requests of folder/letter.hpp.
  void handle(const Json& request, const Reply& reply, Instant since = now());
  void tick();
  [[nodiscard]] const std::set<std::string>& founders() const { return roster_.founders(); }
  [[nodiscard]] const NamedAddresses& dropped() const { return roster_.dropped(); }
  // The machine that should take the second copy of what is being uploaded here for that job, if any is up.
  [[nodiscard]] std::optional<Member> follower_for(const std::string& job) const;

 private:
  struct Waiter {
    std::string job;
    std::string life;
    bool for_end = false;
    Instant since;
    Reply reply;
    std::size_t emitted_files = SIZE_MAX;  // it is also answered once there are more
  };

  void request_advance();
  void advance();
  void name_deputies();
  void answer_waiters();
  void erase(const std::string& id);
  // These two return "" if there is none.
  [[nodiscard]] std::string objection_to_sources(const Json& request, const Submission& submission) const;
  [[nodiscard]] std::string objection_to_deleting(const std::string& id) const;
  void submit(const Json& request, const Reply& reply);
  // Answers, and returns false, unless the request may make a new job.
  bool admits(const Json& request, const Submission& submission, const Reply& reply);
  // Tells a keeper where a job's kept file with that "hash", or a "checkpoint" of its groups, lies now.
  [[nodiscard]] Json locate(const Json& request);
  void handle_set_aside(const SetAside& entry, const Json& request, const Reply& reply);
  void handle_for_job(const Json& request, const Reply& reply);
  // Whether it is to wait until the machines have said what they keep.
  [[nodiscard]] bool awaits_canvass(const Json& request);
  [[nodiscard]] bool awaits_notes(const Json& request);
  void resume_put_off();
  [[nodiscard]] bool has_receipt_for_present(const Json& request) const;
  // What is set aside, and might be meant by that id in place of the catalog's job.
  [[nodiscard]] std::vector<SetAside> namesakes_of(const std::string& id) const;
  // Why `id` alone must not be taken for the catalog's job, or "".
  [[nodiscard]] std::string doubt_of(const std::string& id, const std::string& receipt) const;
  [[nodiscard]] std::optional<SetAside> find_set_aside(const JobName& name) const;
  // The answer for a name with a key that nothing has.
  [[nodiscard]] Json absence_of(const JobName& name) const;
  void list_lives(const Json& request, const Reply& reply);
  // Null unless it is accepted. An empty `life` fits any.
  [[nodiscard]] Job* find_job(const std::string& id, const std::string& life) const;
  void forget(const Json& request, const Reply& reply);
  // Answers with what must still happen before the machine can go. `others` will follow it, so jobs leave
  // them too.
  void retire(const std::string& machine, const Names& others, const Reply& reply);
  void reply_if_current(const Json& answer, const Reply& reply);
  // The same for what the catalog has already, which needs no write, and so no room on a disk.
  void reply_from_catalog(const Json& answer, const Reply& reply);
  void remove(Job& job, const Reply& reply);
  void remove_set_aside(const Json& request, const Reply& reply);
  [[nodiscard]] Json summary_of(const Job& job) const;
  [[nodiscard]] Json status(const Json& request) const;
  void list_jobs(const Json& request, Json& status) const;
  [[nodiscard]] Json count_jobs() const;
  [[nodiscard]] std::string catalog_problem() const;

  Deferred advancer_;
  Instant rests_until_;                 // from advancing
  std::uint64_t deputies_version_ = 0;  // of the roster
  Ledger ledger_;
  Roster roster_;
  Leadership leadership_;
  HolderSpreader holder_spreader_{leadership_};
  Jobs jobs_;
  SlowMachines slow_machines_{roster_, jobs_};
  const Timeline timeline_;
  Deletions deleted_;
  Inventory inventory_;
  Repairer repairer_;
  const std::string reign_;
  std::size_t submission_bytes_;
  Action on_deposed_;  // may be called again
  // The jobs that have not ended and are not dormant. Only these cost anything at each report.
  JobsBySequence active_;
  JobQueue queue_{roster_, active_};
  Departures departures_{leadership_, jobs_, active_, repairer_, inventory_, reign_, on_deposed_};
  std::uint64_t last_sequence_ = 0;
  std::map<std::string, Instant>
      asked_at_;  // when a client last asked after each job that is not yet accepted
  MailDesk mail_desk_{leadership_, jobs_};
  Permits permits_;
  std::vector<Waiter> waiters_;
  std::vector<std::tuple<Json, Reply, Instant>> put_off_;  // until the machines have said what they keep
};

}  // namespace troth::keeper
