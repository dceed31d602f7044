#include "folder/checkpoint_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include "control/loop.hpp"
#include "security/ownership.hpp"

namespace troth::keeper {

namespace {

bool lies_in_or_is(const fs::path& path, const fs::path& folder) {
  return *fs::relative(path, folder).begin() != "..";
}

// Adds to what is there. The two may be on different file systems.
void move_tree(const fs::path& from, const fs::path& to) {
  if (::rename(from.c_str(), to.c_str()) == 0) return sync_name(to);
  if (fs::is_directory(fs::symlink_status(from))) {
    make_private_folder(to);
    for (const fs::path& entry : read_folder(from)) move_tree(entry, to / entry.filename());
  } else {
    fs::copy_file(from, to, fs::copy_options::overwrite_existing);
    OpenFile(to, O_RDONLY).sync();
    sync_name(to);
  }
  fs::remove(from);
}

}  // namespace

CheckpointFolder::CheckpointFolder(const fs::path& dir, const Config& config,
                                   const security::Credentials& credentials) {
  const std::string name = fmt::format("troth-{}-{}", credentials.cluster_id(), config.name);
  // Clusters may share credentials, names and a --checkpoint-dir, but never a keeper's own folder.
  const auto folder_in = [&](const fs::path& root, const std::string& keepers) {
    if (root.empty()) return dir / "checkpoints";
    Checksum place;
    place.add(keepers + config.copy);
    return root / fmt::format("{}-{:.8}", name, place.blob().hash);
  };
  path_ = folder_in(config.checkpoint_dir, fs::canonical(dir));
  if (!config.leaves_checkpoints) {
    for (const std::string& root : {config.last_checkpoint_dir, config.checkpoint_dir})
      earlier_.push_back(folder_in(root, config.last_dir));
  }
  // Earlier versions named it so.
  if (!config.checkpoint_dir.empty() && !config.last_address.empty() && !fs::exists(path_))
    earlier_.push_back(fs::path(config.checkpoint_dir) / name);
  make_private_folder(path_);
}

void CheckpointFolder::bring_along() const {
  for (const fs::path& folder : earlier_) {
    run_logged([&] {
      if (!fs::exists(folder) || lies_in_or_is(path_, folder)) return;
      security::require_guarded(folder);
      for (const fs::path& job : read_folder(folder)) move_tree(job, path_ / job.filename());
      if (!fs::is_symlink(folder)) fs::remove(folder);
    });
  }
}

}  // namespace troth::keeper
