#include "folder/spent_inputs.hpp"

#include "folder/leftovers.hpp"

namespace troth::keeper {

void SpentInputs::enter(std::uint64_t term) {
  if (term <= term_) return;
  term_ = term;
  of_this_term_ = {};
}

void SpentInputs::note_present(const std::string& life, std::uint64_t term) {
  const std::lock_guard lock(mutex_);
  enter(term);
  if (!of_this_term_.contains(life)) deleted_.lives.remove(life);
}

void SpentInputs::note_deleted(const Deletions& deleted, std::uint64_t term) {
  const std::lock_guard lock(mutex_);
  if (term < term_) return;
  enter(term);
  of_this_term_.add(deleted.lives);
  deleted_.lives.add(deleted.lives);
  deleted_.latest_ids.insert(deleted_.latest_ids.end(), deleted.latest_ids.begin(), deleted.latest_ids.end());
  deleted_.trim();
}

bool SpentInputs::is_deleted(const std::string& life) {
  const std::lock_guard lock(mutex_);
  return of_this_term_.contains(life);
}

void SpentInputs::note_released(Lives lives) {
  const std::lock_guard lock(mutex_);
  released_ = std::move(lives);
}

void SpentInputs::drop(const fs::path& dir, BlobStore& blobs) {
  const std::lock_guard lock(mutex_);
  blobs.drop_cached_variables();
  std::vector<fs::path> files = blobs.kept_files();
  const std::set<std::string> owned = names_owned_by(dir, deleted_.lives);
  const std::set<std::string> wanted = names_owned_by(dir, released_);
  std::erase_if(files, [&](const fs::path& file) {
    return wanted.contains(file.filename()) ||
           (!owned.contains(file.filename()) && !deleted_.has_had_id(file.stem()));
  });
  (void)blobs.release(
      sort_kept(dir, files, {.lists_all = false, .listed = deleted_.lives, .settled = deleted_.lives}).spent,
      {UINT64_MAX, 0}, std::bind_front(forget_owners, dir));
}

}  // namespace troth::keeper
