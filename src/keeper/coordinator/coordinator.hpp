// The keeper that currently gives jobs their machines and answers clients. For the loop's thread only.
#pragma once

#include "keeper/coordinator/job.hpp"

namespace troth::keeper {

// A reply that is dropped unanswered tells the client to try again.
using Reply = std::function<void(Json)>;

class Coordinator {
 public:
  Coordinator(Machine& machine, Tree& tree, catalog::Service& catalog, const catalog::Record& leadership,
              const std::vector<catalog::Record>& records, Action on_deposed);
  ~Coordinator();
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  Coordinator(Coordinator&&) = delete;
  Coordinator& operator=(Coordinator&&) = delete;

  // Takes "submit", "wait", "cancel", "delete", "forget" and "status". The first three are answered when they
  // have come about, or else within a second with how the job stands, and the client then asks again.
  void handle(const Json& request, const Reply& reply);
  void tick();

 private:
  struct Waiter {
    std::string job;
    bool for_end = false;
    Instant since;
    Reply reply;
  };

  void advance();
  void schedule();
  void repair();
  void answer_waiters();
  void release_files();
  void submit(const Submission& submission, const Resumption& resumption, const std::string& uploaded_to,
              const Reply& reply);
  void forget(const Names& machines, bool force, const Reply& reply);
  void reply_if_current(const Json& answer, const Reply& reply);
  void remove(const std::string& id, const Reply& reply);
  [[nodiscard]] Names available_to(const Job* job, Names usable) const;
  [[nodiscard]] std::size_t count_free() const;
  [[nodiscard]] Json summary_of(const Job& job) const;
  [[nodiscard]] Json status(const Json& request) const;
  [[nodiscard]] Json list_jobs(std::size_t most) const;
  [[nodiscard]] Json count_jobs() const;
  [[nodiscard]] std::string catalog_problem() const;

  Deferred advancer_;
  Ledger ledger_;
  Roster roster_;
  Leadership leadership_;
  Lifetime lifetime_;
  std::map<std::string, std::unique_ptr<Job>> jobs_;
  std::map<std::uint64_t, Job*> queue_;  // the jobs that have not ended, oldest first
  std::uint64_t last_sequence_ = 0;
  std::map<std::string, Instant>
      asked_at_;  // when a client last asked after each job that is not yet accepted
  std::vector<Waiter> waiters_;
  std::set<std::string> deleting_;
  std::map<std::string, std::string> released_at_boot_;  // machines with nothing more to release
  bool release_due_ = false;
  bool releasing_ = false;
  unsigned ticks_ = 0;
};

}  // namespace troth::keeper
