#include "keeper/rules/fault_record.hpp"

#include <algorithm>
#include <utility>

namespace troth::keeper {

namespace {

constexpr unsigned max_failed_starts = 3;
constexpr std::size_t enough_failed_machines = 8;  // to judge a program that has started on none
constexpr std::uint32_t max_crashes = 3;
constexpr std::uint32_t max_deaths = 20;
constexpr unsigned failures_of_a_suspect = 3;

}  // namespace

bool FaultRecord::note_failed_start(const Names& machines, const Names& candidates) {
  cannot_start_.insert(machines.begin(), machines.end());
  const bool failed_on_all =
      std::ranges::all_of(candidates, [&](const std::string& name) { return cannot_start_.contains(name); });
  return ++failed_starts_ >= max_failed_starts &&
         (failed_on_all || (!has_started_ && cannot_start_.size() >= enough_failed_machines));
}

bool FaultRecord::note_crash(const std::string& task, std::uint32_t count, const std::string& machine,
                             const Names& candidates) {
  note_failure(machine);
  std::set<std::string>& sites = crash_sites_[task];
  sites.insert(machine);
  if (count + 1 >= max_crashes && sites.size() == 1) failing_.insert(machine);
  const auto is_elsewhere = [&](const std::string& name) { return !is_suspect(name); };
  return count >= max_crashes && (sites.size() > 1 || std::ranges::none_of(candidates, is_elsewhere));
}

bool FaultRecord::note_death(std::uint32_t count, const std::string& machine, const Names& candidates) {
  note_failure(machine);
  // Among many machines, what it took to find a few bad ones is not held against the job.
  return count >= max_deaths + failures_of_a_suspect * std::min(failing_.size(), candidates.size() / 8);
}

void FaultRecord::note_failure(const std::string& machine) {
  if (++failures_[machine] >= failures_of_a_suspect) failing_.insert(machine);
}

Names FaultRecord::note_start() {
  has_started_ = true;
  failed_starts_ = 0;
  const std::set<std::string> machines = std::exchange(cannot_start_, {});
  return {machines.begin(), machines.end()};
}

Names FaultRecord::note_progress() {
  failures_.clear();
  const std::set<std::string> machines = std::exchange(failing_, {});
  return {machines.begin(), machines.end()};
}

bool FaultRecord::is_suspect(const std::string& machine) const {
  return cannot_start_.contains(machine) || failing_.contains(machine);
}

Names FaultRecord::without_suspects(Names machines, const Names& candidates) const {
  const auto suspect = [this](const std::string& name) { return is_suspect(name); };
  const auto cannot_start = [this](const std::string& name) { return cannot_start_.contains(name); };
  if (!std::ranges::all_of(candidates, suspect)) {
    std::erase_if(machines, suspect);
  } else if (!std::ranges::all_of(candidates, cannot_start)) {
    std::erase_if(machines, cannot_start);
  }
  return machines;
}

void FaultRecord::list(Lessons& lessons) {
  lessons.of_job("has_started", has_started_);
  lessons.of_job("crash_sites", crash_sites_);
  lessons.of_machines("failed_starts", failed_starts_);
  lessons.of_machines("cannot_start", cannot_start_);
  lessons.of_machines("failures", failures_);
  lessons.of_machines("failing", failing_);
}

}  // namespace troth::keeper
