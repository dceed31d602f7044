#include "security/ownership.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>
#include <system_error>

namespace troth::security {
namespace {

namespace fs = std::filesystem;

struct stat state_of(const fs::path& path, decltype(&::stat) examine) {
  struct stat state {};
  if (examine(path.c_str(), &state) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot examine " + path.string());
  return state;
}

bool is_trusted(uid_t owner) { return owner == ::geteuid() || owner == 0; }

void require_owner(const fs::path& path) {
  for (const auto examine : {::lstat, ::stat}) {
    if (const uid_t owner = state_of(path, examine).st_uid; !is_trusted(owner)) {
      throw std::runtime_error(
          fmt::format("{} belongs to another account (user {}); use one of your own", path.string(), owner));
    }
  }
}

void refuse_if_open_to_all(const fs::path& path, const struct stat& state) {
  if ((state.st_mode & (S_IWOTH | S_ISVTX)) == S_IWOTH)
    throw std::runtime_error(
        fmt::format("every account can write to {}; run chmod o-w on it", path.string()));
}

// Requires: `folder` is absolute.
void require_guarded_way(const fs::path& folder) {
  fs::path here = folder.root_path();
  struct stat state = state_of(here, ::stat);
  bool is_mounted = true;
  std::optional<uid_t> landlord;  // of a folder like /tmp, in which any account can be first to take a name
  for (const fs::path& step : folder.relative_path()) {
    if (step.empty() || step == ".") continue;
    if ((state.st_mode & (S_IXGRP | S_IXOTH)) == 0) return;  // nobody else gets further
    // A container's volumes are mounted open to all, and its user cannot change that.
    if (!is_mounted) refuse_if_open_to_all(here, state);
    if (!landlord && (state.st_mode & (S_IWOTH | S_ISVTX)) == (S_IWOTH | S_ISVTX)) landlord = state.st_uid;
    here /= step;
    const dev_t above = state.st_dev;
    state = state_of(here, ::stat);
    is_mounted = state.st_dev != above;
    // In a user namespace, root has another number.
    if (landlord && step != ".." && !is_mounted && state_of(here, ::lstat).st_uid != landlord)
      require_owner(here);
    if (step == "..") landlord.reset();
  }
}

bool holds_anothers(const fs::path& folder) {
  for (const fs::path& entry : fs::directory_iterator(folder)) {
    if (struct stat state{}; ::lstat(entry.c_str(), &state) == 0 && !is_trusted(state.st_uid)) return true;
  }
  return false;
}

bool lies_in_private_folder(const fs::path& folder) {
  for (fs::path here = fs::canonical(folder); here.has_relative_path();) {
    here = here.parent_path();
    const struct stat state = state_of(here, ::stat);
    if (is_trusted(state.st_uid) && (state.st_mode & (S_IXGRP | S_IXOTH)) == 0) return true;
  }
  return false;
}

// A keeper obeys the files in its folder, so others may not even add to it. A folder that is sticky, or in
// which colleagues work, is meant to be shared, and its mode is left alone.
void keep_from_others(const fs::path& folder) {
  const struct stat state = state_of(folder, ::stat);
  if ((state.st_mode & (S_IWGRP | S_IWOTH)) == 0) return;
  if (state.st_uid != ::geteuid() || (state.st_mode & S_ISVTX) != 0 || holds_anothers(folder)) {
    if (lies_in_private_folder(folder)) return;
    throw std::runtime_error(fmt::format(
        "other accounts can add files to {}; name a new folder in it, such as {}, or run chmod go-w on it",
        folder.string(), (folder / "troth").string()));
  }
  (void)::chmod(folder.c_str(), state.st_mode & ~mode_t{S_IWGRP});  // some file systems have no modes
}

}  // namespace

void require_own(const fs::path& path) {
  // With a slash at its end, the name of a link is that of its target.
  const fs::path name = path.has_filename() ? path : path.parent_path();
  require_owner(name);
  refuse_if_open_to_all(name, state_of(name, ::stat));
}

void require_guarded(const fs::path& folder) {
  require_own(folder);
  require_guarded_way(fs::absolute(folder));
  require_guarded_way(fs::canonical(folder));
  keep_from_others(folder);
}

}  // namespace troth::security
