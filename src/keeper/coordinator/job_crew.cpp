#include "keeper/coordinator/job_crew.hpp"

#include <algorithm>

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration longest_vacating = 10s;
constexpr Duration longest_cramping = 1s;

}  // namespace

Names JobCrew::machines() const {
  Names names;
  for (const auto& [name, boot] : crew_.value_or(Crew()).boots) names.push_back(name);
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
    if (!condition.runs_group || now > since + longest_vacating) return true;
    leaving_since_[name] = since;
    crew_->leaving.push_back(name);
    return false;
  });
}

bool JobCrew::watch_trunk(const Tally& tally, std::uint64_t budget, Instant now) {
  const GroupTally& groups = tally.groups;
  const bool has_backlog = tally.ready > groups.ready;
  const std::uint64_t bytes = tally.memory_bytes - std::min(tally.memory_bytes, groups.memory_bytes);
  const bool misfits = is_narrow_ ? has_backlog : groups.out > 0 && !has_backlog && bytes < budget / 4;
  misfit_since_ = misfits ? std::min(misfit_since_, now) : Instant::max();
  if (misfits && now - misfit_since_ >= (is_narrow_ ? longest_cramping : patience_)) {
    // A job that alternates must not spend its time on restarts.
    if (is_narrow_) patience_ *= 4;
    is_narrow_ = !is_narrow_;
    misfit_since_ = Instant::max();
  }
  return !crew_ && groups.out > 0;
}

void JobCrew::widen_trunk() {
  is_narrow_ = false;
  patience_ = Duration::max();
}

}  // namespace troth::keeper
