// A folder that other accounts may be able to write to. They can take any name there first and, unless it is
// sticky, rename or replace whatever it has at any moment. So it is held open, and an entry is judged by the
// descriptor through which it is then used.
#pragma once

#include <sys/stat.h>

#include "control/files.hpp"

namespace troth::keeper {

struct ForeignLink : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class GuardedFolder {
 public:
  // Throws std::system_error, or ForeignLink if the way to it has a link that another account has put in a
  // folder not its own. Root's links are followed, and so are those of `partner`, on whose behalf this
  // process works.
  explicit GuardedFolder(const fs::path& path, std::optional<uid_t> partner = {});

  // It leads to this folder, whatever is renamed, but only in this process and while this object lasts.
  [[nodiscard]] const fs::path& path() const { return path_; }
  [[nodiscard]] const fs::path& name() const { return name_; }
  // For a message: puts name() in the place of path().
  [[nodiscard]] std::string reveal(std::string text) const;
  // Whether name() still leads to it.
  [[nodiscard]] bool is_in_place() const;

  [[nodiscard]] Names entries() const;
  // None unless that entry is a folder of this account's, and no link.
  [[nodiscard]] std::optional<GuardedFolder> own_folder(const std::string& entry) const;
  // The same, but it throws, and no other account may be able to write to it.
  [[nodiscard]] GuardedFolder private_folder(const std::string& entry) const;
  // None unless that entry is a regular file, and no link, of this account, root, the partner or this
  // folder's owner. It throws if that may not be read.
  [[nodiscard]] std::optional<Descriptor> trusted_file(const std::string& entry) const;

 private:
  GuardedFolder(Descriptor handle, fs::path name, std::optional<uid_t> partner);

  [[nodiscard]] std::optional<Descriptor> open_entry(const std::string& entry, mode_t type,
                                                     const std::function<bool(uid_t)>& suits) const;
  [[nodiscard]] bool is_own(uid_t owner) const;
  // Of a private file that this process makes here. A file server may give it another owner, or no mode.
  [[nodiscard]] const struct stat& new_file() const;

  Descriptor handle_;
  fs::path name_;
  fs::path path_;
  std::optional<uid_t> partner_;
  mutable std::optional<struct stat> new_file_;
};

// For a folder that need not exist yet.
void refuse_foreign_links(const fs::path& folder);

[[nodiscard]] struct stat state_of(const Descriptor& file);

}  // namespace troth::keeper
