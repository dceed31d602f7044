#include "keeper/machine/written_names.hpp"

#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/xattr.h>

#include <sstream>

namespace troth::keeper {

namespace {

std::string hash_of_list(std::string_view names) {
  Checksum checksum;
  checksum.add(names);
  return checksum.blob().hash;
}

// None if this machine cannot tell.
std::optional<bool> has_mark(const fs::path& file, const std::string& mark) {
  if (::lgetxattr(file.c_str(), mark.c_str(), nullptr, 0) >= 0) return true;
  if (errno == ENODATA || errno == ENOENT) return false;
  // A file that may not be read still shows its attributes' names, but NFS says that it has none.
  struct statfs system {};
  if (errno != EACCES || ::statfs(file.c_str(), &system) != 0 || system.f_type == NFS_SUPER_MAGIC) return {};
  std::string names(XATTR_LIST_MAX, '\0');
  if (::llistxattr(file.c_str(), names.data(), names.size()) < 0) return {};
  return names.find(mark + '\0') != std::string::npos;
}

}  // namespace

WrittenNames::WrittenNames(const fs::path& folder, const std::string& life, bool lists, Staging& staging)
    : folder_(folder),
      list_(folder / plain_name(".troth-" + life + ".names")),
      lists_(lists),
      staging_(staging) {
  staging.announce = std::bind_front(&WrittenNames::announce, this);
  staging.mark = "user.troth." + life;
  staging.takes_marks = !lists && ::setxattr(staging.drafts.c_str(), staging.mark.c_str(), "", 0, 0) == 0;
  // Each name ends in a zero, and their hash follows.
  const std::string text = read_if_present(list_).value_or(hash_of_list(""));
  const std::string names = text.substr(0, text.rfind('\0') + 1);
  if (text != names + hash_of_list(names)) listed_.insert(list_);  // it stands for those that it has lost
  std::istringstream stream(names);
  for (std::string name; std::getline(stream, name, '\0');) listed_.insert(folder / name);
}

void WrittenNames::announce(std::span<const fs::path> files) {
  announced_.insert(files.begin(), files.end());
  const std::size_t before = listed_.size();
  if (!staging_.takes_marks) listed_.insert(files.begin(), files.end());
  if (listed_.size() == before) return;
  std::string names;
  for (const fs::path& file : listed_) names += file.lexically_relative(folder_).string() + '\0';
  Draft draft(staging_.drafts);
  draft.append(names + hash_of_list(names));
  OpenFile(draft.path(), O_RDONLY).sync();
  staging_.release(draft.path());
  draft.publish(list_);
  sync_name(list_);
}

Strangers WrittenNames::strangers() const {
  std::set<fs::path> files = listed_;
  if (!lists_) files.insert(fs::directory_iterator(folder_), fs::directory_iterator{});
  Strangers found;
  for (const fs::path& file : files) {
    if (announced_.contains(file)) continue;
    std::optional<bool> is_own;
    if (listed_.contains(file)) {
      is_own = true;
    } else if (file == list_) {
      is_own = false;
    } else if (staging_.takes_marks) {
      is_own = has_mark(file, staging_.mark);
    }
    if (is_own.value_or(true) && fs::is_regular_file(file))
      (is_own.has_value() ? found.known : found.possible).push_back(file);
  }
  return found;
}

}  // namespace troth::keeper
