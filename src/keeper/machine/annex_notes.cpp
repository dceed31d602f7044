#include "keeper/machine/annex_notes.hpp"

#include "folder/leftovers.hpp"

namespace troth::keeper {

void AnnexNotes::add(const std::string& job, const std::string& life, const std::string& hash,
                     const fs::path& copy) {
  const std::lock_guard lock(mutex_);
  if (unwritten_.empty()) writer_.post([this] { write(); });
  Unwritten& own = unwritten_[{job, life}];
  own.hashes.push_back(hash);
  own.last_copy = copy;
}

// A job's notes are written whole, and it may have 100,000, so the writer rests for most of the time.
void AnnexNotes::write() {
  const Instant began = now();
  std::unique_lock lock(mutex_);
  const auto all = std::exchange(unwritten_, {});
  lock.unlock();
  for (const auto& [owner, own] : all) {
    note_owner(dir_, owner.first, '~' + owner.second, own.hashes);
    if (!fs::exists(own.last_copy)) forget_owners(dir_, {own.last_copy.filename()});
  }
  std::this_thread::sleep_for(10 * (now() - began));
}

}  // namespace troth::keeper
