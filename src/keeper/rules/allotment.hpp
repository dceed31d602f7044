// Which jobs get which machines. Nothing here touches a clock or keeps any state.
//
// Jobs choose in order of rank: the greater priority first, and then the older. Each takes as many machines
// as it can use from those that are idle or that jobs of a lower priority have. One that cannot get its least
// takes none, so later jobs fill them. It takes those back as soon as that lets it start.
//
// Invariants:
// 1. No machine is granted to two jobs, and a job starts only on machines where none runs.
// 2. A job waits only for jobs that run or outrank it, so no jobs wait for each other.
// 3. A job that cannot give way does not begin ahead of one that waits.
#pragma once

#include <memory>

#include "control/policy.hpp"

namespace troth::keeper {

using SharedNames = std::shared_ptr<const Names>;

struct Bid {
  enum class Stance { waits, rests, runs };  // rests: it is between attempts, and cannot begin one yet

  std::string job;
  std::int32_t priority = 0;
  Stance stance = Stance::waits;
  // In NaturalOrder. Null if it rests, or if it runs and would not grow.
  SharedNames acceptable;
  std::size_t least = 1;  // for one that runs, to repay a restart
  std::size_t most = 1;
  Names machines;           // that it runs on, or else that have its checkpoint
  bool claims = false;      // those, although it does not run, since it has only just stopped
  bool has_groups = false;  // that run on those all the same
  bool gives_way = true;    // it can stop without losing its work
  bool has_run = false;
  bool keeps_place = true;              // as in invariant 3
  Instant since;                        // when its attempt began, or when it began to wait for other jobs
  Instant lent_since = Instant::max();  // it takes back all that jobs of its priority have begun on since
};

struct Grant {
  enum class Action { none, start, wait, grow, give_way };

  Action action = Action::none;
  Names machines;             // to start on, in NaturalOrder; or idle ones to grow to; or those to give up
  Names jobs;                 // a few that it waits for, or the one to which it gives way
  std::size_t available = 0;  // to one that waits, once others have given way
};

// One for each of `bids`, which are in order of rank. `machines` has every one that is in a bid, in
// NaturalOrder, and `labels` their failure domains. None gets over half of a job if others cost no more.
[[nodiscard]] std::vector<Grant> allot(const Names& machines, const std::vector<Bid>& bids,
                                       Names labels = {});

// The fewest machines for which an attempt on `machines` should start again, or none if no number would do.
// `restart` is how long the attempt took to start. Unless the program tells, the time `left` is taken to be
// as long as the job has run `in_all`.
struct Growth {
  std::size_t machines = 1;
  Duration restart{};
  Duration running{};
  Duration in_all{};
  std::optional<Duration> left;
  std::optional<Duration> between_losses;  // if it keeps losing machines
};
[[nodiscard]] std::optional<std::size_t> least_to_grow_to(const Growth& growth);

}  // namespace troth::keeper
