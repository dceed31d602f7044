#include "folder/checkpoint_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

#include "catalog/reserve.hpp"
#include "control/loop.hpp"
#include "security/ownership.hpp"

namespace troth::keeper {

namespace {

bool lies_in_or_is(const fs::path& path, const fs::path& folder) {
  return *fs::relative(path, folder).begin() != "..";
}

// Adds to what is there.
void copy_synced(const fs::path& from, const fs::path& to) {
  if (fs::is_directory(fs::symlink_status(from))) {
    make_private_folder(to);
    for (const fs::path& entry : read_folder(from)) copy_synced(entry, to / entry.filename());
    return;
  }
  const OpenFile copy(to, O_WRONLY | O_CREAT | O_TRUNC);
  read_chunks(from, [&](std::string_view bytes) { copy.write_all(bytes); });
  copy.sync();
  sync_name(to);
}

// If the new folder lies in the old, other keepers' may too.
std::vector<fs::path> jobs_to_move(const fs::path& from, const fs::path& to) {
  std::vector<fs::path> jobs = read_folder(from);
  if (lies_in_or_is(to, from))
    std::erase_if(jobs,
                  [&](const fs::path& job) { return lies_in_or_is(to, job) || !fs::exists(job / "parts"); });
  return jobs;
}

bool is_own(const fs::path& path) {
  struct stat state {};
  return ::lstat(path.c_str(), &state) == 0 && state.st_uid == ::geteuid();
}

// Returns false if there is no room for all, and then deletes none of them.
bool move_jobs(const fs::path& from, const fs::path& to) {
  std::vector<fs::path> copied;
  std::vector<fs::path> made;
  for (const fs::path& job : jobs_to_move(from, to)) {
    const fs::path target = to / job.filename();
    if (::rename(job.c_str(), target.c_str()) == 0) {
      sync_name(target);
      continue;
    }
    if (!fs::exists(target)) made.push_back(target);
    bool has_room = true;
    run_logged([&] {
      has_room = catalog::fits([&] { copy_synced(job, target); });
      copied.push_back(job);
    });
    if (has_room) continue;
    for (const fs::path& each : made) discard(each);
    return false;
  }
  for (const fs::path& job : copied) discard(job);
  if (!fs::is_symlink(from) && !lies_in_or_is(to, from)) fs::remove(from);
  return true;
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
    bool has_room = true;
    try {
      if (!fs::exists(folder) || fs::equivalent(path_, folder)) continue;
      security::require_guarded(folder);
      has_room = move_jobs(folder, path_);
    } catch (const std::exception& error) {
      // A broken disk must not keep this keeper from starting, and nor must an account that took the name.
      const bool is_unguarded = dynamic_cast<const std::system_error*>(&error) == nullptr;
      if (is_unguarded && is_own(folder) && !list_folder(folder).empty()) {
        throw std::runtime_error(fmt::format("cannot trust the checkpoints in {}: {}, or delete them",
                                             folder.string(), error.what()));
      }
      log_line(fmt::format("going on without any checkpoints in {}: {}", folder.string(), error.what()));
    }
    if (has_room) continue;
    throw std::runtime_error(fmt::format(
        "{} has no room for the checkpoints in {}; give a larger --checkpoint-dir, or delete them",
        path_.parent_path().string(), folder.string()));
  }
}

}  // namespace troth::keeper
