#include "keeper/coordinator/files/set_aside_copier.hpp"

#include <algorithm>

namespace troth::keeper {

bool SetAsideCopier::lacks_a_copy(const KeptFile& file) const {
  const Roster& roster = leadership_.roster;
  std::set<std::string> holders;
  for (const Copy& copy : file.copies) {
    if (roster.is_up(copy.machine) && !roster.is_leaving(copy.machine)) holders.insert(copy.machine);
  }
  return !file.lacking.empty() || (holders.size() < 2 && roster.count_up() > 1);
}

void SetAsideCopier::begin_repairs(const SetAside& entry, const std::vector<KeptFile>& files) {
  const auto is_input = [&](const Blob& blob) {
    return std::ranges::any_of(entry.inputs,
                               [&](const KeptFile& each) { return each.blobs.front().hash == blob.hash; });
  };
  const auto begin = [&](const KeptFile& batch) {
    const auto marked = std::make_shared<std::set<std::string>>();
    if (keeps_marks_) std::ranges::transform(batch.blobs, std::inserter(*marked, marked->end()), &Blob::hash);
    const BlobReplicator::Charge charge{.job = entry.id,
                                        .life = entry.life,
                                        .blobs = batch.blobs,
                                        .is_result = !is_input(batch.blobs.front()),
                                        .copies = batch.copies,
                                        .unrecorded = marked};
    const auto repair = std::make_shared<Repair>(
        Repair{std::make_unique<BlobReplicator>(leadership_, charge), batch.blobs.size()});
    for (const Blob& blob : batch.blobs) repair_by_name_[kept_name(entry.id, blob)] = repair;
    repairs_.push_back(repair);
  };
  std::map<std::pair<Names, bool>, KeptFile> batches;  // by their holders and kind
  for (const KeptFile& file : files) {
    const Blob& blob = file.blobs.front();
    if (repair_by_name_.contains(kept_name(entry.id, blob))) continue;
    if (!file.lacking.empty() || missed_.contains(blob.hash) || blob.bytes >= least_overlapped_bytes) {
      begin(file);
      continue;
    }
    const auto batch =
        batches.try_emplace({machines_of(file.copies), is_input(blob)}, KeptFile{.copies = file.copies})
            .first;
    batch->second.blobs.push_back(blob);
    if (batch->second.blobs.size() == max_letters_in_page) begin(batches.extract(batch).mapped());
  }
  for (const auto& [holders, batch] : batches) begin(batch);
  for (const KeptFile& file : files) {
    for (const Copy& copy : file.copies) repair_of(entry, file).replicator->hint(copy.machine);
  }
}

void SetAsideCopier::take(const std::vector<SetAside>& entries) {
  std::set<std::string> wanted;
  std::set<std::string> present;
  for (const SetAside& entry : entries) {
    std::vector<KeptFile> files = entry.kept_files();
    std::erase_if(files, [&](const KeptFile& file) {
      const auto known = repair_by_name_.find(*present.insert(kept_name(entry.id, file.blobs.front())).first);
      return (keeps_marks_ || !lacks_a_copy(file)) &&
             (known == repair_by_name_.end() || !known->second->is_in_account);
    });
    begin_repairs(entry, files);
    for (const KeptFile& file : files) wanted.insert(kept_name(entry.id, file.blobs.front()));
  }
  // A batch must not bring back a file that has been deleted.
  for (const auto& [name, repair] : repair_by_name_)
    repair->is_void = repair->is_void || !present.contains(name);
  std::erase_if(repair_by_name_,
                [&](const auto& each) { return each.second->is_void || !wanted.contains(each.first); });
}

void SetAsideCopier::list_needs(const std::vector<SetAside>& entries, const Names& unheard,
                                Account& account) {
  for (const SetAside& entry : entries) {
    std::vector<KeptFile> files = entry.kept_files();
    std::erase_if(files, [&](const KeptFile& file) {
      return !account.concerns(unheard) && !account.concerns(machines_of(file.copies));
    });
    begin_repairs(entry, files);
    std::set<std::pair<const Repair*, Names>> entered;
    for (const KeptFile& file : files) {
      Need need{keeps_marks_                ? Need::Kind::marked
                : entry.state == "unlisted" ? Need::Kind::letters
                                            : Need::Kind::set_aside,
                entry.name, machines_of(file.copies)};
      Repair& repair = repair_of(entry, file);
      if (!entered.emplace(&repair, need.holders).second) continue;
      std::ranges::copy(unheard, std::back_inserter(need.holders));
      repair.is_in_account = true;
      need.is_settled = true;
      repair.replicator->list_need(account, std::move(need));
    }
  }
}

bool SetAsideCopier::advance() {
  std::erase_if(repairs_, [](const auto& each) { return each.use_count() == 1; });
  std::vector<BlobReplicator*> sound;
  bool any_secured = false;
  for (const std::shared_ptr<Repair>& repair : repairs_) {
    BlobReplicator& replicator = *repair->replicator;
    if (repair->files > 1 && !replicator.missing().empty()) {
      missed_.insert(replicator.missing().begin(), replicator.missing().end());
      repair->is_void = true;
      continue;
    }
    sound.push_back(&replicator);
    const bool is_secure = replicator.secure();
    if (!std::exchange(repair->was_secure, is_secure) && is_secure) any_secured = true;
  }
  advance_some(sound);
  if (sound.size() < repairs_.size())
    std::erase_if(repair_by_name_, [](const auto& each) { return each.second->is_void; });
  return any_secured;
}

}  // namespace troth::keeper
