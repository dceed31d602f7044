#include "folder/spent_variables.hpp"

#include "control/variables_file.hpp"
#include "folder/config.hpp"
#include "folder/leftovers.hpp"

namespace troth::keeper {

void drop_spent_variables(const fs::path& dir, BlobStore& blobs) {
  blobs.drop_cached_variables();
  std::vector<fs::path> files = blobs.kept_files();
  // Results and letters may be very many, and have no note of their owner.
  const std::set<std::string> owned = owned_names(dir);
  std::erase_if(files, [&](const fs::path& file) {
    return !owned.contains(file.filename()) || !is_variables_file(file);
  });
  const Evidence evidence{.listed = read_deletions(dir / deletions_file).lives};
  (void)blobs.release(sort_kept(dir, files, evidence).spent, {UINT64_MAX, 0},
                      std::bind_front(forget_owners, dir));
}

}  // namespace troth::keeper
