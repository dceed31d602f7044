#include "keeper/coordinator/files/kept_files.hpp"

#include <algorithm>

namespace troth::keeper {

BlobReplicator& KeptFiles::add(const KeptFile& file, Names hints, bool recorded) {
  return files_
      .try_emplace(file.blobs.front().hash, leadership_,
                   BlobReplicator::Charge{job_, life_, file.blobs, true, file.copies, std::move(hints),
                                          file.lacking, recorded, unrecorded_})
      .first->second;
}

bool KeptFiles::update(KeptFile& file) const {
  const BlobReplicator& replicator = files_.at(file.blobs.front().hash);
  const KeptFile before = file;
  std::vector<Copy> copies;
  for (const Copy& copy : replicator.copies()) copies.push_back({.machine = copy.machine});
  if (!replicator.secure() && copies != file.copies) return false;
  file.copies = std::move(copies);
  file.lacking = replicator.lacking();
  return file.copies != before.copies || file.lacking != before.lacking;
}

void KeptFiles::advance() {
  std::ptrdiff_t busy = std::ranges::count_if(files_, [](const auto& each) { return each.second.busy(); });
  for (auto& [hash, file] : files_) {
    const bool was_busy = file.busy();
    if (was_busy || busy < most_copied_at_once) file.advance();
    if (!was_busy && file.busy()) ++busy;
  }
}

void KeptFiles::note_recorded(const Action& then) {
  const auto left = std::make_shared<std::size_t>(files_.size());
  const auto last = std::make_shared<Action>(then);
  for (auto& [hash, file] : files_) {
    file.note_recorded([left, last] {
      if (--*left == 0) (*last)();
    });
  }
}

bool KeptFiles::any(const std::function<bool(const BlobReplicator&)>& holds) const {
  return std::ranges::any_of(files_, [&](const auto& each) { return holds(each.second); });
}

bool KeptFiles::secure() const { return !any(std::not_fn(&BlobReplicator::secure)); }
bool KeptFiles::busy() const { return any(&BlobReplicator::busy); }
bool KeptFiles::out_of_reach() const { return any(&BlobReplicator::out_of_reach); }

bool KeptFiles::is_lost() const {
  return any([](const BlobReplicator& file) { return !file.lost_hash().empty(); });
}

std::string KeptFiles::problem() const {
  for (const auto& [hash, file] : files_) {
    if (!file.problem().empty()) return file.problem();
  }
  return "";
}

void KeptFiles::list_needs(Account& account, Need::Kind kind, const std::vector<KeptFile>& recorded) {
  std::map<std::string_view, Names> holders;
  for (const KeptFile& file : recorded) holders[file.blobs.front().hash] = machines_of(file.copies);
  for (auto& [hash, file] : files_) file.list_need(account, {kind, job_, std::move(holders[hash])});
}

void KeptFiles::list_kept(const std::string& machine, Names& names) const {
  for (const auto& [hash, file] : files_) file.list_kept(machine, names);
}

}  // namespace troth::keeper
