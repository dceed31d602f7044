// Which of a domain's ready tasks go to a thief.
//
// One rule decides: a task goes if the thief would finish it sooner than this domain would, and its work is
// worth the CPU that the move takes. Tasks are looked at from the last to run, so those that go are a
// recursion's largest. The domain and its thieves end with even shares, and each thief shares in turn.
//
// A task's work is estimated from others of its kind, which heavy tails and changes defeat. So the estimate
// is only a floor. A task that may spawn is expected to wait as long again as it has, and its work is its
// share of that time. One that spawns nothing counts as the time since any task ended. Any task therefore
// goes in the end, and the moves that were not worth it cost a bounded part of the time that their tasks had
// waited.
#pragma once

#include "rma/transport.hpp"
#include "runtime/domain/domain.hpp"
#include "runtime/place/steal_rules.hpp"

namespace troth::runtime {

enum class Hunger : std::uint32_t {
  idle,  // it lacks tasks
  soon,  // it has fewer tasks queued than it has workers
  late,  // it is busy, but with work that is less urgent than the victim's
};

// What a thief says of itself.
struct Wish {
  auto operator<=>(const Wish&) const = default;  // the better thief is the lesser

  Hunger hunger = Hunger::idle;
  std::uint32_t nanoseconds = 0;  // that a task of `kind` takes it, if it seems slow
  std::uint32_t kind = 0;
  std::uint32_t picoseconds_a_byte = 0;  // on its link, or 0 if that is not what limits it
  std::int64_t before = no_priority;     // it takes only what is more urgent
};

// For the housekeeper.
class StealPolicy {
 public:
  // Asked about each task that would go.
  using Admits = std::function<bool(Task&)>;

  StealPolicy(Domain& domain, const StealRules& rules) : domain_(domain), rules_(rules) {}

  // Call it often, whether or not there are thieves.
  void watch(Instant now, const rma::Traffic& traffic);
  // Takes one thief's share off the queues. `thieves` counts it and those that are still to be served.
  std::vector<Task*> take_share(Peer thief, const Wish& wish, std::size_t thieves, const Admits& admits);
  // How many tasks have been looked at since the last call.
  std::size_t take_effort() { return std::exchange(effort_, 0); }

  // It was given a team within this machine, and has not begun to use it, so it can have another instead.
  [[nodiscard]] bool is_team_root(const Task& task) const;

 private:
  struct Share;

  [[nodiscard]] bool is_confined(const Task& task) const;
  [[nodiscard]] Duration cost_of(const Task& task, std::uint64_t bytes) const;
  [[nodiscard]] Duration transfer_of(std::uint64_t bytes, const Wish& wish) const;
  [[nodiscard]] bool should_go(const Task& task, Duration work, std::uint64_t bytes,
                               const Share& share) const;
  [[nodiscard]] Duration age_of(const Task& task) const;
  [[nodiscard]] Duration work_of(const Task& task) const;
  Duration work_in(RunQueue& queue, std::int64_t before);
  RunQueue::Verdict judge(Task& task, Share& share, const Admits& admits) const;
  std::size_t anywhere_in(const RunQueue& queue);

  Domain& domain_;
  const StealRules& rules_;
  rma::Traffic traffic_;
  Instant watched_at_;
  Duration busy_for_{};   // it fades in a lull
  Instant port_free_at_;  // when it will have sent the bytes of earlier shares
  std::int64_t finished_ = 0;
  Instant finished_at_;
  std::size_t ready_ = 0;
  std::size_t effort_ = 0;
  std::uint64_t dice_ = 0;
};

}  // namespace troth::runtime
