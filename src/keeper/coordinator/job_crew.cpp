#include "keeper/coordinator/job_crew.hpp"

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

void JobCrew::inherit(Crew crew) {
  crew_ = std::move(crew);
  is_narrow_ = true;
}

void JobCrew::replace(const Names& machines, const Look& look) {
  crew_.emplace();
  add(machines, look);
}

void JobCrew::add(const Names& machines, const Look& look) {
  for (const std::string& name : machines) crew_.value().boots[name] = look(name).boot;
}

void JobCrew::review(const Look& look, Instant now) {
  if (!crew_) return;
  auto before = std::exchange(leaving_since_, {});
  crew_->leaving.clear();
  std::erase_if(crew_->boots, [&](const auto& member) {
    const auto& [name, boot] = member;
    const Condition condition = look(name);
    if (condition.boot != boot) return true;
    if (!condition.leaves) return false;
    const Instant since = before.try_emplace(name, now).first->second;
    if (!condition.runs_group || now > since + condition.patience) return true;
    leaving_since_[name] = since;
    crew_->leaving.push_back(name);
    return false;
  });
}

bool JobCrew::watch_trunk(const Trunk& trunk, const Tally& tally, Instant now) {
  const GroupTally& groups = tally.groups;
  const bool has_backlog = tally.ready > groups.ready;
  const std::uint64_t bytes = tally.memory_bytes - std::min(tally.memory_bytes, groups.memory_bytes);
  const bool misfits = is_narrow_ ? has_backlog : groups.out > 0 && !has_backlog && bytes < trunk.budget / 4;
  // Only once, since the work of its last moments may not have been counted.
  const bool replays = misfits && !is_narrow_ && patience_ != Duration::max() && trunk.machines > few_parts &&
                       trunk.work_seconds < seconds_to_gather_a_part * static_cast<double>(trunk.machines) &&
                       !std::exchange(has_replayed_, true);
  misfit_since_ = misfits ? std::min(misfit_since_, now) : Instant::max();
  if (replays || (misfits && now - misfit_since_ >= (is_narrow_ ? longest_cramping : patience_))) {
    // A job that alternates must not spend its time on restarts.
    if (is_narrow_) patience_ *= 4;
    is_narrow_ = !is_narrow_;
    misfit_since_ = Instant::max();
  }
  return replays;
}

void JobCrew::note_loss(std::size_t machines) {
  wasted_starts_ += machines;
  if (wasted_starts_ < most_wasted_starts || patience_ == Duration::max()) return;
  wasted_starts_ = 0;
  is_narrow_ = true;
  misfit_since_ = Instant::max();
}

void JobCrew::widen_trunk() {
  is_narrow_ = false;
  patience_ = Duration::max();
}

}  // namespace troth::keeper
