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
  return files_.at(file.blobs.front().hash).update(file.copies, file.lacking, false);
}

void KeptFiles::advance() {
  std::vector<BlobReplicator*> all;
  for (auto& [hash, file] : files_) all.push_back(&file);
  advance_some(all);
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

}  // namespace troth::keeper
