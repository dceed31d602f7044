// The jobs that have not ended. It collects their bids, and tells each what allot() has granted it. For the
// loop's thread only.
#pragma once

#include "keeper/coordinator/attempts/job.hpp"
#include "keeper/coordinator/machines/turn.hpp"

namespace troth::keeper {

using JobsBySequence = std::map<std::uint64_t, Job*>;

class JobQueue {
 public:
  // `active` has those that are not dormant, and gets each that starts.
  JobQueue(const Roster& roster, JobsBySequence& active) : roster_(roster), active_(active) {}

  void add(Job& job);
  void remove(const Job& job);
  // One that has not ended and reads that job's result, or null.
  [[nodiscard]] const Job* reader_of(const std::string& id) const;
  // `hold_up` is why no attempt may begin, or "".
  void schedule(const std::string& hold_up);
  // Says in its summary why a job waits that has had no grant.
  void explain(const Job& job, Json& summary) const;

 private:
  using Rank = std::pair<std::int64_t, std::uint64_t>;  // the least goes first
  using Ranked = std::map<Rank, Job*>;

  [[nodiscard]] static Rank rank_of(const Job& job);
  [[nodiscard]] Ranked bidders();
  // The suspect whose fate the job should wait for, or "".
  [[nodiscard]] std::string suspect_awaited_by(const Job& job, const Bid& bid);
  void await_suspects(const std::vector<Job*>& jobs, std::vector<Bid>& bids);

  const Roster& roster_;
  JobsBySequence& active_;
  Ranked ranked_;
  std::set<std::pair<std::string, const Job*>> readers_;  // with the ids of their sources
  Turn turn_;
  std::map<std::uint64_t, Instant> awaiting_suspects_;  // by a job's sequence, since when
  std::uint64_t last_sequence_ = 0;
  Instant next_look_;  // at jobs that all run
  std::string hold_up_;
  std::optional<Rank> first_unheard_;  // dormant jobs from here on have made no bid
  std::string first_waiting_;
};

}  // namespace troth::keeper
