#include "control/guarded_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <boost/algorithm/string/replace.hpp>
#include <climits>
#include <deque>

#include "security/credentials.hpp"

namespace troth::keeper {

namespace {

constexpr int most_links = 40;
constexpr mode_t others_write = S_IWGRP | S_IWOTH;

bool is_trusted(uid_t owner, const struct stat& folder, std::optional<uid_t> partner) {
  return owner == ::geteuid() || owner == 0 || owner == folder.st_uid || owner == partner;
}

Descriptor open_in(const Descriptor& folder, const fs::path& entry, int flags) {
  return Descriptor(::openat(folder.get(), entry.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

// As the kernel would, but one step at a time.
Descriptor walk_to(const fs::path& path, std::optional<uid_t> partner) {
  const fs::path full = fs::absolute(path);
  std::deque<fs::path> steps(full.begin(), full.end());
  Descriptor here(AT_FDCWD);
  for (int links = 0; !steps.empty();) {
    const fs::path step = steps.front();
    steps.pop_front();
    if (step.empty()) continue;
    if (Descriptor next = open_in(here, step, O_PATH | O_DIRECTORY); next.get() >= 0) {
      here = std::move(next);
      continue;
    }
    if (errno != ENOTDIR) throw_errno("cannot open " + full.string());
    const Descriptor link = open_in(here, step, O_PATH);
    std::string target(PATH_MAX, '\0');
    const ssize_t length = ::readlinkat(link.get(), "", target.data(), target.size());
    if (length < 0 || ++links > most_links)
      throw std::system_error(length < 0 ? ENOTDIR : ELOOP, std::generic_category(),
                              "cannot open " + full.string());
    const struct stat folder = state_of(here);
    if ((folder.st_mode & others_write) != 0 && !is_trusted(state_of(link).st_uid, folder, partner)) {
      throw ForeignLink(
          fmt::format("the way to {} has another account's link, {}; name the folder that it leads to",
                      full.string(), step.string()));
    }
    const fs::path further = target.substr(0, length);
    steps.insert(steps.begin(), further.begin(), further.end());
  }
  return here;
}

}  // namespace

struct stat state_of(const Descriptor& file) {
  struct stat state {};
  if (::fstat(file.get(), &state) != 0) throw_errno("cannot examine an open file");
  return state;
}

void refuse_foreign_links(const fs::path& folder) {
  try {
    walk_to(folder, std::nullopt);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): whoever makes or uses it will hear
  }
}

GuardedFolder::GuardedFolder(const fs::path& path, std::optional<uid_t> partner)
    : GuardedFolder(walk_to(path, partner), path, partner) {}

GuardedFolder::GuardedFolder(Descriptor handle, fs::path name, std::optional<uid_t> partner)
    : handle_(std::move(handle)),
      name_(std::move(name)),
      path_(fmt::format("/proc/self/fd/{}/.", handle_.get())),
      partner_(partner) {}

std::string GuardedFolder::reveal(std::string text) const {
  boost::replace_all(text, (path_ / "").string(), (name_ / "").string());
  boost::replace_all(text, path_.string(), name_.string());
  return text;
}

bool GuardedFolder::is_in_place() const {
  struct stat named {};
  struct stat held {};
  // A file server that fails for a moment says nothing against it.
  if (::stat(name_.c_str(), &named) != 0) return errno != ENOENT && errno != ENOTDIR;
  return ::fstat(handle_.get(), &held) == 0 && named.st_dev == held.st_dev && named.st_ino == held.st_ino;
}

Names GuardedFolder::entries() const {
  Names all;
  for (const fs::directory_entry& entry : fs::directory_iterator(path_))
    all.push_back(entry.path().filename());
  return all;
}

// Nothing is really opened until it has been judged, since to open a pipe or a device has effects.
std::optional<Descriptor> GuardedFolder::open_entry(const std::string& entry, mode_t type,
                                                    const std::function<bool(uid_t)>& suits) const {
  Descriptor found = open_in(handle_, plain_name(entry), O_PATH);
  if (found.get() < 0 && errno == ENOENT) return std::nullopt;
  if (found.get() < 0) throw_errno("cannot open " + (name_ / entry).string());
  const struct stat state = state_of(found);
  if ((state.st_mode & S_IFMT) != type || !suits(state.st_uid)) return std::nullopt;
  return found;
}

std::optional<GuardedFolder> GuardedFolder::own_folder(const std::string& entry) const {
  std::optional<Descriptor> found = open_entry(entry, S_IFDIR, [this](uid_t owner) { return is_own(owner); });
  if (!found) return std::nullopt;
  return GuardedFolder(std::move(*found), name_ / entry, partner_);
}

GuardedFolder GuardedFolder::private_folder(const std::string& entry) const {
  std::optional<GuardedFolder> found = own_folder(entry);
  if (!found ||
      ((state_of(found->handle_).st_mode & others_write) != 0 && (new_file().st_mode & others_write) == 0))
    throw std::system_error(EPERM, std::generic_category(),
                            (name_ / entry).string() + " is not private to this user");
  return std::move(*found);
}

std::optional<Descriptor> GuardedFolder::trusted_file(const std::string& entry) const {
  const std::optional<Descriptor> found = open_entry(entry, S_IFREG, [this](uid_t owner) {
    return is_trusted(owner, state_of(handle_), partner_) || is_own(owner);
  });
  if (!found) return std::nullopt;
  Descriptor file(::open(fmt::format("/proc/self/fd/{}", found->get()).c_str(), O_RDONLY | O_CLOEXEC));
  if (file.get() < 0) throw_errno("cannot open " + (name_ / entry).string());
  return file;
}

bool GuardedFolder::is_own(uid_t owner) const { return owner == ::geteuid() || owner == new_file().st_uid; }

const struct stat& GuardedFolder::new_file() const {
  if (new_file_) return *new_file_;
  const std::string entry = ".draft-" + security::random_hex(8);
  const Descriptor file = open_in(handle_, entry, O_WRONLY | O_CREAT | O_EXCL);
  if (file.get() < 0) throw_errno("cannot write to " + name_.string());
  const struct stat state = state_of(file);
  ::unlinkat(handle_.get(), entry.c_str(), 0);
  return new_file_.emplace(state);
}

}  // namespace troth::keeper
