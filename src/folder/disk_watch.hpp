// Notices that a machine's disk has hung or turned read-only, which its keeper would otherwise never show:
// the loop goes on answering, while whatever waits for the disk waits for ever.
#pragma once

#include <mutex>
#include <set>

#include "control/loop.hpp"

namespace troth::keeper {

// Thread-safe. It must live as long as the process.
class DiskWatch {
 public:
  // From now on, sets the time of each folder every second. That syncs nothing.
  void start(const std::vector<fs::path>& folders);

  // Counts the disk as hung while this lives past the time that syncing `bytes` could take.
  [[nodiscard]] std::shared_ptr<void> expect_sync(std::uint64_t bytes);

  // Call it every tick. Time is counted in these, so a pause of the keeper is not taken for the disk's.
  void tick();
  // "" or what is wrong.
  [[nodiscard]] std::string fault() const;

 private:
  [[nodiscard]] std::shared_ptr<void> expect_within(Duration patience);
  void probe(const fs::path& folder);

  mutable std::mutex mutex_;
  // These are guarded by mutex_.
  Duration ticked_{};
  std::multiset<Duration> deadlines_;  // of the operations under way
  std::map<fs::path, std::string> errors_;
};

}  // namespace troth::keeper
