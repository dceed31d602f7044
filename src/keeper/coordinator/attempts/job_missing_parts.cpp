// What a job does when an attempt's machines lack a part of its checkpoint, or of its young cut.
//
// The part's holders may be only cut off, or unable to read it for now. So the job waits for as long as
// starting over would cost, which takes at most twice as long as knowing whether they will return. But a
// driver forgets the calls that a checkpoint has, so its job waits for as long as any machine may have the
// part.
#include <fmt/format.h>

#include <algorithm>

#include "keeper/coordinator/attempts/job.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr unsigned least_searches = 3;  // for a part that a machine which is up may have
constexpr Duration longest_search_delay = 5min;
constexpr Duration longest_wait_for_checkpoint = 10min;
constexpr Duration partition_patience = 2min;
// Less work than this is done again at once, if its young cut has lost a part and the checkpoint has not.
constexpr double least_awaited_young_seconds = 15;

}  // namespace

// Just one has gone since the young cut, so this is no power cut. And one that went before has now been away
// for about as long as the job would wait for this one.
bool Job::loses_machines_for_good() const {
  const auto gone_since = [this](double at) {
    return std::ranges::count_if(leadership_.roster.entries(), [at](const auto& each) {
      return each.second.is_given_up() && each.second.given_up_at > at;
    });
  };
  return gone_since(record_.checkpoint_at) == 1 && gone_since(record_.young.committed_at) > 1;
}

// Each search is an attempt, of which a job has only so many.
Duration Job::search_delay() const {
  return std::clamp<Duration>(searches_ * 500ms, 1s, longest_search_delay);
}

// Requires: the shelter's mover has finished.
void Job::note_readable_parts() {
  if (unread_ == nullptr) return;
  if (!mover_->unreadable(unread_).empty() && !(unread_ == &Share::committed && mover_->has_found_all()))
    return;
  unread_ = nullptr;
  not_before_ = std::min(not_before_, now() + search_delay());
}

bool Job::awaits_checkpoint(bool lacks_only_young) {
  const bool has_young = record_.young.cut.attempt != 0;
  const std::chrono::duration<double> at_stake(record_.checkpoint_seconds -
                                               (lacks_only_young ? record_.young.committed_seconds : 0));
  if (lacks_only_young && (!has_young || at_stake.count() < least_awaited_young_seconds ||
                           (!root_at_ && loses_machines_for_good())))
    return false;
  const char* const outcome = lacks_only_young ? "goes back to an earlier one" : "starts from its root";
  const Roster& roster = leadership_.roster;
  const std::size_t up = roster.count_up();
  const bool misses_any = up < roster.entries().size();
  const std::string& problem = current_->moving_problem();
  HeldParts Share::*const cut = lacks_only_young ? &Share::young : &Share::committed;
  std::string unreadable = find_unreadable(current_->run(), cut);
  if (unreadable.empty()) unreadable = current_->unreadable(lacks_only_young);
  // One may have come up since the attempt began.
  const bool has_unasked = !current_->has_asked_all_that_are_up() && !restarts_.doubts_every_copy();
  const bool may_turn_up = misses_any || has_unasked || !problem.empty() || !unreadable.empty();
  if (!root_at_) {
    searches_ = 0;
    missed_at_ = now();
  }
  const bool is_irreplaceable = record_.submission.driven && !lacks_only_young;
  if (is_irreplaceable) {
    root_at_ = now() + longest_wait_for_checkpoint;
  } else if (!root_at_ || has_young) {
    // Three holders far apart seldom die together, so a partition is the likelier cause, and those heal.
    const Duration least =
        partners_wanted(roster.entries().size()) > 1 && !lacks_only_young ? partition_patience : 0s;
    root_at_ = missed_at_ +
               std::clamp(std::chrono::duration_cast<Duration>(at_stake), least, longest_wait_for_checkpoint);
  }
  const auto wait_for = [&](const std::string& cause, const char* until, const char* unless) {
    not_before_ = *root_at_;
    if (misses_any) up_when_missed_ = up;
    stop(is_irreplaceable
             ? fmt::format("{}; the job waits until {}", cause, until)
             : fmt::format("{}; unless {} within {} s, the job {}", cause, unless,
                           std::chrono::ceil<std::chrono::seconds>(*root_at_ - now()).count(), outcome));
  };
  // From now on, order_attempt() asks every machine.
  const bool searches_on = ++searches_ < least_searches || now() < *root_at_;
  if (has_unasked && searches_on) {
    stop("a machine that was left out may have the rest of the checkpoint");
  } else if (!problem.empty() && crew_.wants_narrow_trunk() && record_.checkpoint_working > 1) {
    crew_.try_wide_trunk();
    stop("its checkpoint has not reached one machine, since " + problem);
  } else if (!unreadable.empty() && now() < *root_at_) {
    unread_ = cut;
    wait_for(fmt::format("a part of its checkpoint cannot be read ({})", unreadable),
             "it can be, or for `troth cancel`", "it can be");
  } else if (!problem.empty() && searches_on) {
    not_before_ = std::min(now() + search_delay(), std::max(*root_at_, now() + 1s));
    stop("its checkpoint has not reached its machines, since " + problem);
    placement_.prefer(checkpointed_on_, checkpointed_on_.size());
  } else if (misses_any && now() < *root_at_) {
    wait_for("machines that are down may have the rest of the checkpoint",
             "they return, or for `troth forget`", "they return");
  } else {
    log_line(fmt::format("job {}: a part of the checkpoint has no copy, so it {}", record_.submission.id,
                         outcome));
    // No later attempt is to wait for it. If it may yet turn up, such an attempt can still use it.
    if (!may_turn_up && !lacks_only_young) {
      drop_checkpoint(record_);
      root_at_.reset();
      save();
    }
  }
  return current_->ending().has_value();
}

}  // namespace troth::keeper
