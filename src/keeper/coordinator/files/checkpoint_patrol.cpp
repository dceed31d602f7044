#include "keeper/coordinator/files/checkpoint_patrol.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace troth::keeper {

namespace {

constexpr std::chrono::milliseconds rest_for_each_holder{250};

}  // namespace

bool CheckpointPatrol::Visit::has_trunk_parts(const Shown& shown) const {
  if (shown.trunk_parts.empty()) return true;
  std::vector<std::uint32_t> parts = reread_parts(caller, shown.address, job, checkpoint, Rereading::changed);
  std::ranges::sort(parts);
  return std::ranges::includes(parts, shown.trunk_parts);
}

bool CheckpointPatrol::Visit::has_group_copies(const Shown& shown) const {
  if (shown.group_copies.empty()) return true;
  const std::vector<GroupCopy> copies =
      caller.call(shown.address, "group_copies", {{"job", job}, {"life", life}, {"reread", false}})
          .at("copies");
  return std::ranges::all_of(shown.group_copies, [&](const GroupCopy& before) {
    const auto found = std::ranges::find(copies, before.store, &GroupCopy::store);
    return found != copies.end() && std::ranges::includes(found->parts, before.parts);
  });
}

CheckpointPatrol::Visit CheckpointPatrol::plan_visit(const Job& job) const {
  const JobRecord& record = job.record();
  Visit visit{leadership_.machine.caller, record.submission.id, record.life, record.checkpoint};
  const GroupShelter* const groups = job.attempt() == nullptr ? shelter_of_(job) : nullptr;
  if (groups == nullptr) return visit;
  for (std::uint32_t part = 0; part < job.shelter().holders.size(); ++part) {
    for (const std::string& name : job.shelter().holders[part]) visit.machines[name].trunk_parts.insert(part);
  }
  for (const auto& [group, copies] : groups->latest()) {
    for (const auto& [name, copy] : copies) visit.machines[name].group_copies.push_back(copy);
  }
  const Roster& roster = leadership_.roster;
  std::erase_if(visit.machines, [&](const auto& each) { return !roster.is_up(each.first); });
  for (auto& [name, shown] : visit.machines) shown.address = roster.find(name)->report.member.address;
  return visit;
}

void CheckpointPatrol::tick() {
  if (now() < next_visit_) return;
  for (auto next = active_.upper_bound(last_visited_); next != active_.end(); ++next) {
    if (Visit visit = plan_visit(*next->second); !visit.machines.empty())
      return make(next->first, std::move(visit));
  }
  last_visited_ = 0;
  next_visit_ = now() + round_gap;
}

void CheckpointPatrol::make(std::uint64_t sequence, Visit visit) {
  last_visited_ = sequence;
  next_visit_ = Instant::max();
  const Duration rest = rest_for_each_holder * std::ssize(visit.machines);
  const auto conclude = lifetime_.bind([this, sequence, rest](const std::string& lacking) {
    next_visit_ = now() + rest;
    const auto found = active_.find(sequence);
    if (lacking.empty() || found == active_.end() || found->second->attempt() != nullptr) return;
    Job& job = *found->second;
    log_line(
        fmt::format("job {}: {} no longer has all of its checkpoints", job.record().submission.id, lacking));
    job.doubt_shelter();
    if (GroupShelter* const groups = shelter_of_(job)) groups->doubt();
  });
  in_background([visit = std::move(visit), conclude] {
    std::string lacking;
    for (const auto& each : visit.machines) {
      run_logged([&] {
        if (!visit.has_trunk_parts(each.second)) lacking = each.first;
        if (!visit.has_group_copies(each.second)) lacking = each.first;
      });
    }
    conclude(lacking);
  });
}

}  // namespace troth::keeper
