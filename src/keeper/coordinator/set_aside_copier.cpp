#include "keeper/coordinator/set_aside_copier.hpp"

#include <algorithm>

namespace troth::keeper {

namespace {

constexpr std::ptrdiff_t max_set_aside_repairs = 4;

}  // namespace

bool SetAsideCopier::lacks_a_copy(const KeptFile& file) const {
  const Roster& roster = leadership_.roster;
  std::set<std::string> holders;
  for (const Copy& copy : file.copies) {
    if (roster.is_up(copy.machine) && !roster.is_leaving(copy.machine)) holders.insert(copy.machine);
  }
  return holders.size() < 2 && roster.count_up() > 1;
}

void SetAsideCopier::take(const std::vector<SetAside>& entries) {
  std::map<std::string, Repair> repairs;
  for (const SetAside& entry : entries) {
    for (const KeptFile& file : entry.kept_files()) {
      if (!lacks_a_copy(file)) continue;
      const std::string name = kept_name(entry.id, file.blobs.front());
      if (repairs.insert(repairs_.extract(name)).inserted || repairs.contains(name)) continue;
      repairs[name].replicator = std::make_unique<BlobReplicator>(
          leadership_, BlobReplicator::Charge{entry.id, entry.life, file.blobs, true, file.copies});
    }
  }
  repairs_ = std::move(repairs);
}

bool SetAsideCopier::advance() {
  std::ptrdiff_t busy =
      std::ranges::count_if(repairs_, [](const auto& each) { return each.second.replicator->busy(); });
  bool any_secured = false;
  for (auto& [name, repair] : repairs_) {
    BlobReplicator& replicator = *repair.replicator;
    const bool was_busy = replicator.busy();
    if (was_busy || busy < max_set_aside_repairs) replicator.advance();
    if (!was_busy && replicator.busy()) ++busy;
    const bool is_secure = replicator.secure();
    if (!std::exchange(repair.was_secure, is_secure) && is_secure) any_secured = true;
  }
  return any_secured;
}

}  // namespace troth::keeper
