#include "keeper/supervisor/notice.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

// Long enough for an election among machines that are all leaving.
constexpr Duration coordinator_patience = 10s;
// The keepers below this one may be waiting for the same word.
constexpr Duration relaying_time = 200ms;

}  // namespace

void Notice::give() {
  given_ = true;
  log_line(fmt::format("it has notice, and stops within {} s", machine_.config.grace_seconds));
  // The rest is for stopping.
  const Duration grace = Duration(1s) * machine_.config.grace_seconds * 9 / 10;
  stop_after(grace, "its grace is over");
  supervisor_.report_notice(grace);
  machine_.leaves = true;
  tick();
}

void Notice::follow_board() {
  const Json* const all = tree_.find(departures_key);
  const Leaver own = all == nullptr ? Leaver() : all->value(machine_.self.name, Leaver());
  const bool is_listed = own.boot == machine_.self.boot;
  machine_.leaves = given_ || is_listed;
  all_halt_ = is_listed && own.stage == Leaver::Stage::halting;
  if (!given_ || !is_listed) return;
  if (own.stage == Leaver::Stage::draining) catalog_.begin_leaving();
  if (own.stage == Leaver::Stage::halted) stop_after(relaying_time, "every machine has notice");
  if (own.stage == Leaver::Stage::relieved)
    stop_after(relaying_time, "the one machine that stays has its files");
  if (own.stage != Leaver::Stage::drained) return;
  is_drained_ = true;
  stop_after(relaying_time, "the cluster has let it go, and its disk may be destroyed");
}

void Notice::tick() {
  if (tree_.hears_coordinator() && !tree_.ailing())
    hopes_until_ = now() + coordinator_patience + 4 * tree_.allowance();
  if (given_ && now() > hopes_until_ && !may_be_needed())
    stop_after({}, "no coordinator can move anything off it");
}

// The others may be back within the grace, and have yet to take what it has.
bool Notice::may_be_needed() const {
  return !all_halt_ && (machine_.blobs.keeps_files() || supervisor_.has_stakes() ||
                        std::ranges::count(catalog_.health().holders, machine_.self.name) > 0);
}

void Notice::stop_after(Duration delay, const std::string& why) {
  machine_.loop.after(delay, [&loop = machine_.loop, why] {
    log_line("stopping, since " + why);
    loop.stop();
  });
}

}  // namespace troth::keeper
