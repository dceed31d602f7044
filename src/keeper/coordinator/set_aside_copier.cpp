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
  return !file.lacking.empty() || (holders.size() < 2 && roster.count_up() > 1);
}

SetAsideCopier::Repair& SetAsideCopier::repair_of(const SetAside& entry, const KeptFile& file) {
  Repair& repair = repairs_[kept_name(entry.id, file.blobs.front())];
  if (!repair.replicator) {
    repair.replicator = std::make_unique<BlobReplicator>(
        leadership_, BlobReplicator::Charge{entry.id, entry.life, file.blobs, true, file.copies});
  }
  for (const Copy& copy : file.copies) repair.replicator->hint(copy.machine);
  return repair;
}

void SetAsideCopier::take(const std::vector<SetAside>& entries) {
  std::set<std::string> wanted;
  for (const SetAside& entry : entries) {
    for (const KeptFile& file : entry.kept_files()) {
      const std::string name = kept_name(entry.id, file.blobs.front());
      const auto known = repairs_.find(name);
      if (!lacks_a_copy(file) && (known == repairs_.end() || !known->second.is_in_account)) continue;
      repair_of(entry, file);
      wanted.insert(name);
    }
  }
  std::erase_if(repairs_, [&](const auto& each) { return !wanted.contains(each.first); });
}

void SetAsideCopier::list_needs(const std::vector<SetAside>& entries, const Names& unheard,
                                Account& account) {
  for (const SetAside& entry : entries) {
    for (const KeptFile& file : entry.kept_files()) {
      Need need{entry.state == "unlisted" ? Need::Kind::letters : Need::Kind::set_aside, entry.name,
                machines_of(file.copies)};
      std::ranges::copy(unheard, std::back_inserter(need.holders));
      if (!account.concerns(need.holders)) continue;
      Repair& repair = repair_of(entry, file);
      repair.is_in_account = true;
      need.is_settled = true;
      repair.replicator->list_need(account, std::move(need));
    }
  }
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
