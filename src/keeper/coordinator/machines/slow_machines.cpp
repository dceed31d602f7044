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

std::set<std::string> SlowMachines::needed_of(const std::set<std::string>& slow) const {
  const Fleet fleet = roster_.fleet();
  const auto quick = static_cast<std::size_t>(std::ranges::count_if(
      fleet, [](const Standing& machine) { return machine.up && !machine.slow && !machine.retiring; }));
  if (quick < 2) return slow;  // for the copies of new files
  std::set<std::string> needed;
  for (const auto& [id, job] : jobs_) {
    needed.merge(job->needed_of_slow(slow, fleet, quick));
    if (needed.size() == slow.size()) break;
  }
  return needed;
}

}  // namespace troth::keeper
