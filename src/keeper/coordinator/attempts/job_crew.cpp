#include "keeper/coordinator/attempts/job_crew.hpp"

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration longest_cramping = 1s;
constexpr std::size_t most_wasted_starts = 200;
// Fetching a part takes two handshakes of the root's machine or the coordinator. A few parts do not show.
constexpr double seconds_to_gather_a_part = 0.02;
constexpr std::size_t few_parts = 32;

}  // namespace

Names JobCrew::machines() const {
  if (!crew_) return {};
  Names names;
  for (const auto& [name, boot] : crew_->boots) names.push_back(name);
  std::ranges::sort(names, NaturalOrder());
  return names;
}

bool JobCrew::is_vacating(Leave least) const {
  return crew_ && std::ranges::any_of(crew_->leaving, [=](const auto& each) { return each.second >= least; });
}

void JobCrew::replace(const Names& machines, const Look& look) {
  crew_.emplace();
  add(machines, look);
}

void JobCrew::add(const Names& machines, const Look& look) {
  for (const std::string& name : machines) crew_.value().boots[name] = look(name).boot;
}

bool JobCrew::review(const Look& look, Instant now) {
  if (!crew_) return false;
  auto before = std::exchange(leaving_since_, {});
  crew_->leaving.clear();
  bool cuts_short = false;
  std::map<std::string, std::string> held;  // and without a group
  std::erase_if(crew_->boots, [&](const auto& member) {
    const auto& [name, boot] = member;
    const Condition condition = look(name);
    if (condition.boot != boot) return true;
    if (!condition.leaves) return false;
    if (!condition.has_group) {
      if (condition.leaves == Leave::hold) held.insert(member);
      return true;
    }
    const auto since = before.try_emplace({name, *condition.leaves}, now).first;
    if (now > since->second + condition.patience) return cuts_short = true;
    leaving_since_.insert(*since);
    crew_->leaving[name] = *condition.leaves;
    return false;
  });
  // They take the copies of the others' final cuts.
  if (is_vacating()) {
    for (const auto& [name, boot] : held) crew_->leaving[name] = Leave::hold;
    crew_->boots.merge(held);
  }
  return cuts_short;
}

bool JobCrew::watch_trunk(const Trunk& trunk, const Tally& tally, Instant now) {
  const GroupTally& groups = tally.groups;
  const bool has_backlog = tally.ready > groups.ready;
  const std::uint64_t bytes = tally.memory_bytes - std::min(tally.memory_bytes, groups.memory_bytes);
  is_large_ = bytes >= trunk.budget / 4;
  const bool misfits = is_narrow_ ? has_backlog : groups.out > 0 && !has_backlog && !is_large_;
  // Only once, since the work of its last moments may not have been counted.
  const bool replays = misfits && !is_narrow_ && patience_ != Duration::max() && trunk.machines > few_parts &&
                       trunk.work_seconds < seconds_to_gather_a_part * static_cast<double>(trunk.machines) &&
                       !std::exchange(has_replayed_, true);
  misfit_since_ = misfits ? std::min(misfit_since_, now) : Instant::max();
  if (replays || (misfits && now - misfit_since_ >= (is_narrow_ ? longest_cramping : patience_))) {
    if (std::exchange(is_narrow_, true)) try_wide_trunk();
    misfit_since_ = Instant::max();
  }
  return replays;
}

void JobCrew::note_loss(std::size_t machines) {
  wasted_starts_ += machines;
  if (wasted_starts_ < most_wasted_starts || is_large_ || patience_ == Duration::max()) return;
  wasted_starts_ = 0;
  is_narrow_ = true;
  misfit_since_ = Instant::max();
}

// A job that alternates must not spend its time on restarts.
void JobCrew::try_wide_trunk() {
  if (std::exchange(is_narrow_, false)) patience_ = std::min<Duration>(4 * patience_, 1000h);
}

void JobCrew::widen_trunk() {
  is_narrow_ = false;
  patience_ = Duration::max();
}

void JobCrew::list(Lessons& lessons) {
  lessons.of_job("is_narrow", is_narrow_);
  lessons.of_job("is_large", is_large_);
  lessons.of_job("has_replayed", has_replayed_);
  lessons.of_job("wasted_starts", wasted_starts_);
  lessons.of_job("patience_with_width", patience_);
}

}  // namespace troth::keeper
