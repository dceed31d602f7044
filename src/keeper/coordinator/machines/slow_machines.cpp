#include "keeper/coordinator/machines/slow_machines.hpp"

#include <algorithm>

namespace troth::keeper {

void SlowMachines::tick() {
  constexpr int rest_ratio = 20;  // a review looks at every job
  const Instant began = now();
  const std::set<std::string> slow = roster_.slow();
  if (slow.empty() || began < rests_until_) return;
  const std::set<std::string> needed = needed_of(slow);
  for (const std::string& name : slow) roster_.leave_out(name, !needed.contains(name));
  rests_until_ = now() + rest_ratio * (now() - began);
}

bool SlowMachines::is_in_use(const std::string& name) const {
  return std::ranges::any_of(roster_.find(name)->report.shares, [&](const auto& share) {
    const auto job = jobs_.find(share.first);
    const Order* const order = job == jobs_.end() ? nullptr : job->second->attempt();
    return share.second.has_group || (order != nullptr && std::ranges::count(order->machines, name) > 0);
  });
}

std::set<std::string> SlowMachines::needed_of(const std::set<std::string>& slow) const {
  const Fleet fleet = roster_.fleet();
  const auto quick = static_cast<std::size_t>(std::ranges::count_if(
      fleet, [](const Standing& machine) { return machine.up && !machine.slow && !machine.retiring; }));
  if (quick < 2) return slow;  // for the copies of new files
  // A job that runs on one could not wait for a final cut, so it must lose the machine before anything else
  // gets that.
  std::set<std::string> idle = slow;
  std::erase_if(idle, std::bind_front(&SlowMachines::is_in_use, this));
  // Only a machine that is up can be let go.
  std::set<std::string> needed = idle;
  std::erase_if(needed, [this](const std::string& name) {
    return roster_.find(name)->report.notice_seconds == 0 && !roster_.is_retiring(name);
  });
  for (const auto& [id, job] : jobs_) {
    needed.merge(job->needed_of_slow(job->attempt() != nullptr ? slow : idle, fleet, quick));
    if (needed.size() == slow.size()) break;
  }
  return needed;
}

}  // namespace troth::keeper
