#include "keeper/node/files_in_memory.hpp"

#include <sys/stat.h>

#include "base/limits.hpp"

namespace troth::keeper {

std::uint64_t bytes_of_files_in_memory(Machine& machine, const std::string& job) {
  std::vector<fs::path> left;
  if (lies_in_memory(machine.dir())) left = {machine.dir() / kept_folder, machine.dir() / "cache"};
  for (const std::string& store :
       lies_in_memory(machine.checkpoints.root()) ? machine.checkpoints.jobs() : Names()) {
    if (job_of(store) != job_of(job)) left.push_back(machine.checkpoints.root() / store);
  }
  std::uint64_t bytes = 0;
  std::set<std::pair<dev_t, ino_t>> counted;
  while (!left.empty()) {
    const fs::path path = std::move(left.back());
    left.pop_back();
    struct stat status {};
    if (::lstat(path.c_str(), &status) != 0 || !counted.emplace(status.st_dev, status.st_ino).second)
      continue;
    bytes += static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    if (S_ISDIR(status.st_mode)) std::ranges::move(list_folder(path), std::back_inserter(left));
  }
  return bytes;
}

}  // namespace troth::keeper
