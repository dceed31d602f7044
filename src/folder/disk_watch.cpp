#include "folder/disk_watch.hpp"

#include "control/policy.hpp"

namespace troth::keeper {

using namespace std::chrono_literals;

namespace {

constexpr Duration probe_period = 1s;
// A busy disk holds up a write for seconds, and a sync for as long as all that was written before it takes.
constexpr Duration write_patience = 12s;
constexpr Duration sync_patience = 40s;
constexpr std::uint64_t least_bytes_a_second = 5 << 20;

}  // namespace

void DiskWatch::start(const std::vector<fs::path>& folders) {
  in_background([this, folders] {
    for (;; std::this_thread::sleep_for(probe_period)) {
      for (const fs::path& folder : folders) probe(folder);
    }
  });
}

void DiskWatch::probe(const fs::path& folder) {
  std::string error;
  try {
    const std::shared_ptr<void> pending = expect_within(write_patience);
    // Unlike a write to a file, this needs no room and leaves nothing behind.
    fs::last_write_time(folder, fs::file_time_type::clock::now());
  } catch (const std::system_error& failure) {
    // A full disk, or a lack of descriptors, has its own remedies.
    if (failure.code() == std::errc::read_only_file_system || failure.code() == std::errc::io_error)
      error = failure.what();
  }
  const std::lock_guard lock(mutex_);
  errors_[folder] = error;
}

std::shared_ptr<void> DiskWatch::expect_sync(std::uint64_t bytes) {
  return expect_within(sync_patience + std::chrono::seconds(bytes / least_bytes_a_second));
}

std::shared_ptr<void> DiskWatch::expect_within(Duration patience) {
  const std::lock_guard lock(mutex_);
  return {nullptr, [this, entry = deadlines_.insert(ticked_ + patience)](void*) {
            const std::lock_guard again(mutex_);
            deadlines_.erase(entry);
          }};
}

void DiskWatch::tick() {
  const std::lock_guard lock(mutex_);
  ticked_ += tick_period;
}

std::string DiskWatch::fault() const {
  const std::lock_guard lock(mutex_);
  if (!deadlines_.empty() && *deadlines_.begin() < ticked_) return "its disk does not answer";
  for (const auto& [folder, error] : errors_) {
    if (!error.empty()) return "its disk has failed: " + error;
  }
  return "";
}

}  // namespace troth::keeper
