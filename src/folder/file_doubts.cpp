#include "folder/file_doubts.hpp"

#include <functional>
#include <numeric>

namespace troth::keeper {

void FileDoubts::sync(const std::string& job, const fs::path& file) {
  const OpenFile opened(file, O_RDONLY);
  const Fingerprint identity = fingerprint(file).value_or(Fingerprint());
  const std::int64_t mixed =
      std::accumulate(identity.begin(), identity.end(), std::int64_t{0}, std::bit_xor());
  const std::lock_guard turn(turns_.at(static_cast<std::size_t>(mixed) % turns_.size()));
  if (has_failed_sync(job, file))
    throw DamagedFile("checkpoint file " + file.filename().string() + " did not reach the disk");
  try {
    opened.sync();
  } catch (const std::system_error&) {
    const std::lock_guard lock(mutex_);
    failed_syncs_[job].insert(identity);
    throw;
  }
}

bool FileDoubts::has_failed_syncs(const std::string& job) const {
  const std::lock_guard lock(mutex_);
  return failed_syncs_.contains(job);
}

bool FileDoubts::has_failed_sync(const std::string& job, const fs::path& file) const {
  if (!has_failed_syncs(job)) return false;
  const std::optional<Fingerprint> identity = fingerprint(file);
  const std::lock_guard lock(mutex_);
  return identity && failed_syncs_.contains(job) && failed_syncs_.at(job).contains(*identity);
}

void FileDoubts::forget_failed_syncs(const std::string& job) {
  const std::lock_guard lock(mutex_);
  failed_syncs_.erase(job);
}

void FileDoubts::note_unreadable(const std::string& job, const std::string& name, Unreadable doubt) {
  const std::lock_guard lock(mutex_);
  Unreadable& known = unreadable_[job][name];
  known = {std::move(doubt.why), std::max(known.until, doubt.until)};
}

FileDoubts::UnreadableFiles FileDoubts::unreadable(const std::string& job) const {
  const std::lock_guard lock(mutex_);
  return unreadable_.contains(job) ? unreadable_.at(job) : UnreadableFiles();
}

void FileDoubts::note_read(const std::string& job, const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (!unreadable_.contains(job)) return;
  std::erase_if(unreadable_.at(job),
                [&](const auto& each) { return each.first == name && each.second.until <= now(); });
}

void FileDoubts::forget(const std::string& job, const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (unreadable_.contains(job)) unreadable_.at(job).erase(name);
}

void FileDoubts::forget(const std::string& job) {
  const std::lock_guard lock(mutex_);
  failed_syncs_.erase(job);
  unreadable_.erase(job);
}

}  // namespace troth::keeper
