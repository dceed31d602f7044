// Gets a job going that has gone quiet with tasks held back for memory.
//
// Running the wrong task uses up the last room, so only one task of the whole job is let go: the one that
// lets the most readers run in a row, and then leaves the next lacking the fewest other inputs. A deferred
// pull competes as a task does. Domain 0 finds it with three waves. `demand` gathers what tasks are waiting
// for, `offer` has each domain name its best, and `force` runs the winner. That is slow, so if the job's live
// data keeps growing, or it keeps stalling, the producers' ceiling rises too. Values that nobody needs yet
// may take that room for good, so it leaves enough for the largest task that had to be let go.
//
// In a job that does not go quiet, each domain chooses for itself, within what its budget has yielded.
#pragma once

#include "runtime/budget/disk_worker.hpp"
#include "runtime/budget/standstill.hpp"
#include "runtime/job/waves.hpp"
#include "runtime/promise/pulls.hpp"
#include "runtime/task/worker.hpp"

namespace troth::runtime {

class StallBreaker {
 public:
  // `is_idle` says that no worker of this domain can run before the agent next acts.
  StallBreaker(Worker& context, Waves& waves, Pulls& pulls, std::function<bool()> is_idle);

  // For domain 0. Requires: the job is quiet.
  void start(const std::function<void()>& done);
  // The same, but it only has full domains evict, and says whether any still can.
  void evict(const std::function<void(bool)>& done);
  void tend(Instant now);
  void end() { standstill_.end(); }
  [[nodiscard]] Instant next_deadline() const { return standstill_.next_deadline(); }

 private:
  // Smaller is better.
  using Rank = std::array<std::uint64_t, 4>;

  [[nodiscard]] Answer demand() const;
  // How far setting the promise would leave its readers from running. Smaller is better.
  [[nodiscard]] std::uint64_t lack_after(const Cell& output) const;
  [[nodiscard]] std::uint64_t lack_after(Task& task) const;
  [[nodiscard]] Rank rank(Task& task, Need::Use use) const;
  [[nodiscard]] Rank rank(const Pulls::Landing& landing) const;
  // Offers the best of those that `may_go`. Workers may run meanwhile, since no reader of a held task can.
  std::optional<Rank> choose(const std::function<bool(const Rank&, Need, bool blocked)>& may_go);
  Answer offer();
  void force(bool chosen, bool raise, std::size_t spare_bytes);
  bool awaits_room(std::size_t bytes);
  // It fails the job if they never will fit.
  bool finds_room(std::size_t bytes);
  void force_offered();
  void complete_a_gather();
  bool should_raise(std::uint64_t firm_bytes);

  Domain& domain_;
  Worker& context_;
  Waves& waves_;
  Pulls& pulls_;
  std::function<bool()> is_idle_;
  Standstill standstill_{domain_};
  RoomRequest room_{domain_};
  std::uint64_t events_at_request_ = 0;
  std::map<std::array<std::uint64_t, 2>, std::uint64_t> demanded_;  // lack_after(), by address
  const Task* offered_ = nullptr;
  std::optional<Pulls::Landing> offered_landing_;  // in its place
  std::size_t offered_bytes_ = 0;
  std::size_t largest_need_bytes_ = 0;       // of all that choose() last saw
  std::size_t least_firm_bytes_ = SIZE_MAX;  // at the stalls since its ceiling last rose

  // Domain 0's, since the ceilings last rose.
  std::uint64_t highest_bytes_ = 0;
  std::uint64_t last_forced_bytes_ = 0;
  std::uint64_t most_forced_bytes_ = 0;
  std::uint32_t new_highs_ = 0;
  std::uint64_t stalls_ = 0;
  std::uint64_t stalls_until_raise_ = 64;
};

}  // namespace troth::runtime
