#include "folder/spent_inputs.hpp"

#include "folder/leftovers.hpp"

namespace troth::keeper {

void SpentInputs::note_deleted(const Lives& lives) {
  const std::lock_guard lock(mutex_);
  deleted_.add(lives);
}

void SpentInputs::drop(const fs::path& dir, BlobStore& blobs) {
  const std::lock_guard lock(mutex_);
  blobs.drop_cached_variables();
  std::vector<fs::path> files = blobs.kept_files();
  const std::set<std::string> owned = names_owned_by(dir, deleted_);
  std::erase_if(files, [&](const fs::path& file) { return !owned.contains(file.filename()); });
  (void)blobs.release(sort_kept(dir, files, {.listed = deleted_}).spent, {UINT64_MAX, 0},
                      std::bind_front(forget_owners, dir));
}

}  // namespace troth::keeper
