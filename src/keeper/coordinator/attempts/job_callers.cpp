// A job that serves a driver or messages: it lends its machines while idle, and is held if its driver is
// silent.
#include "keeper/coordinator/attempts/job.hpp"

#include "base/seconds.hpp"

namespace troth::keeper {

namespace {

// By then its tally knows of a call or a message.
constexpr Duration call_time = std::chrono::seconds(2);
// By then it has taken back what it can.
constexpr Duration reclaiming_time = std::chrono::seconds(15);

}  // namespace

void Job::note_call() {
  callers_.called_at = now();
  if (!std::exchange(callers_.is_idle, false)) return;
  callers_.woken_at = now();
  leadership_.wake();
}

void Job::hear_driver(bool is_busy) {
  callers_.heard_at = now();
  if (record_.is_unattended) (void)set_held(false);
  if (is_busy) note_call();
}

// An attempt that begins for an idle job takes a moment to find that it is.
void Job::watch_callers() {
  const Tally& tally = current_->tally();
  if (tally.is_idle && now() > callers_.called_at + call_time) callers_.is_idle = true;
  if (callers_.is_idle && !tally.is_idle && (tally.tasks != 0 || tally.longest_task_seconds > 1)) note_call();
  if (!callers_.is_idle && now() > std::max(callers_.woken_at, current_->began()) + reclaiming_time)
    callers_.lent_at = Instant::max();
  // Later attempts must round as the values that its driver has been given did.
  if (record_.submission.driven && record_.identity.empty() && !current_->identity().empty()) {
    record_.identity = current_->identity();
    save();
  }
  const double patience = record_.submission.hold_after_seconds;
  if (record_.submission.driven && !record_.held && now() > callers_.heard_at + to_duration(patience))
    (void)set_held(true, true);
}

Json Job::desk() const {
  if (!current_ || !current_->signal().started || saved_.identity.empty()) return nullptr;
  const Roster::Entry* const root = leadership_.roster.find(current_->order().machines.front());
  if (root == nullptr) return nullptr;
  return {{"address", root->report.member.address}, {"token", current_->order().token}};
}

}  // namespace troth::keeper
