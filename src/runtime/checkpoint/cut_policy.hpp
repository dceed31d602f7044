// When to cut. Nothing here touches a clock. See journal/recovery/cheap-cuts.md.
#pragma once

#include <algorithm>
#include <cmath>

#include "base/seconds.hpp"

namespace troth::runtime {

// What domain 0 hears from its keeper.
struct CutOutlook {
  double seconds_between_losses = 0;  // 0 if none is expected
  Duration bookkeeping{};             // what any cut costs each keeper
};

struct CutPolicy {
  using Millis = std::chrono::milliseconds;

  // From one cut to the next, unless the commit takes longer. A failure repeats half of this, and the time
  // that the commit took.
  Millis shortest_interval{700};
  Millis longest_interval{20000};
  // A job that ends this soon pays for no checkpoint.
  Millis first_interval{2000};
  // Between two losses there is time for this many cuts, however little work the job then saves with each.
  double cuts_between_losses = 5;
  Millis shortest_under_losses{100};
  // A cut wakes every worker. If cuts came faster than those fall asleep, no stall would ever be found.
  Millis rest_after_idle_cut{100};

  // What a longer interval would save may take one part in this many of the cores' time. That is the
  // bookkeeping, the scan, and the bytes that soon die: those that last are written once, whatever the
  // interval.
  std::int64_t cost_share = 60;
  std::int64_t lone_cost_share = 120;  // one machine fails less often than one of many does
  double least_busy_share = 0.25;
  // A job that follows the quiet machines waits for a chain, which a checkpoint delays however idle they are.
  double seated_paid_share = 0.5;

  // A loss strikes only one of a job's groups. With this much more for each group beyond a few, a job that
  // loses a machine every 10 s repeats a fortieth of its work. The limit is what a loss near its end may add.
  Millis interval_for_each_group{500};
  std::uint32_t few_groups = 16;
  Millis longest_group_interval{60000};

  struct Facts {
    Duration price{};  // of the last cut, for each core
    double seconds_between_losses = 0;
    bool is_alone = false;
    bool is_jobs_first = false;
  };

  [[nodiscard]] Duration interval(const Facts& facts) const {
    Duration wanted = facts.price * (facts.is_alone ? lone_cost_share : cost_share);
    Duration shortest = facts.is_jobs_first ? first_interval : shortest_interval;
    if (const double between = facts.seconds_between_losses; between > 0) {
      // With this one, checkpoints cost as much as the work that losses repeat, and the sum is least.
      const double price = std::chrono::duration<double>(facts.price).count();
      wanted = std::min(wanted, to_duration(std::sqrt(2 * price * between)));
      shortest =
          std::clamp<Duration>(to_duration(between / cuts_between_losses), shortest_under_losses, shortest);
    }
    return std::clamp<Duration>(wanted, shortest, longest_interval);
  }

  [[nodiscard]] Duration least_interval_for(std::uint32_t groups) const {
    return std::min((groups - std::min(groups, few_groups)) * interval_for_each_group,
                    longest_group_interval);
  }

  // The share of a checkpoint's work that a job of several domains pays for. That work takes a core from a
  // task only while all are busy, and the delay matters only as far as the job is short of cores, so the busy
  // share counts twice. It never falls to nothing, since the copies still share the network.
  [[nodiscard]] double paid_share(double busy_share, bool is_seated) const {
    const double busy = std::clamp(busy_share, least_busy_share, 1.0);
    return is_seated ? seated_paid_share : busy * busy;
  }
};

inline constexpr CutPolicy cut_policy;

}  // namespace troth::runtime
