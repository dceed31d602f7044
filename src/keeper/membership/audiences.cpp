#include "keeper/membership/audiences.hpp"

#include <algorithm>

namespace troth::keeper {

bool Audiences::add(const std::string& job, const std::string& machine) {
  if (!audiences_[job].insert(machine).second) return false;
  jobs_of_[machine].insert(job);
  unsent_[job].newcomers.insert(machine);
  return true;
}

void Audiences::note_arrival(const std::string& machine, const JobBoards& boards) {
  for (const std::string& job : jobs_of_[machine]) unsent_[job].newcomers.insert(machine);
  if (!deputies_.contains(machine)) return;
  for (const std::string& job : boards.jobs()) unsent_[job].newcomers.insert(machine);
}

void Audiences::set_deputies(const Names& machines, const JobBoards& boards) {
  const std::set<std::string> before = std::exchange(deputies_, {machines.begin(), machines.end()});
  for (const std::string& machine : machines) {
    if (!before.contains(machine)) note_arrival(machine, boards);
  }
}

std::vector<Dispatch> Audiences::take_due(const JobBoards& boards, bool briefing) {
  std::vector<Dispatch> due;
  for (const auto& [job, unsent] : std::exchange(unsent_, {})) {
    const std::string order_key = board_key(order_prefix, job);
    Names hearers;
    std::ranges::set_union(audiences_[job],
                           unsent.keys.contains(order_key) ? deputies_ : std::set<std::string>(),
                           std::back_inserter(hearers));
    if (!unsent.newcomers.empty() && unsent.keys.contains(order_key)) {
      due.push_back({{}, boards.whole(job)});
      std::ranges::set_union(hearers, unsent.newcomers, std::back_inserter(due.back().to));
    } else {
      if (!unsent.newcomers.empty())
        due.push_back({{unsent.newcomers.begin(), unsent.newcomers.end()}, boards.whole(job)});
      if (!unsent.keys.empty()) due.push_back({std::move(hearers), boards.part(job, unsent.keys)});
    }
    if (unsent.keys.contains(board_key(signal_prefix, job))) signalled_.insert(job);
    if (boards.find(job, order_key) != nullptr) continue;
    for (const std::string& machine : audiences_[job]) jobs_of_[machine].erase(job);
    audiences_.erase(job);
    signalled_.erase(job);
  }
  for (const std::string& job : briefing ? std::exchange(signalled_, {}) : std::set<std::string>())
    due.push_back({{deputies_.begin(), deputies_.end()}, boards.part(job, {board_key(signal_prefix, job)})});
  return due;
}

}  // namespace troth::keeper
