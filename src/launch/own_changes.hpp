// How a job has left the paths that it both looked at and changed, so that a later job can tell its changes
// from another's. These notes are beside those of read_notes.hpp, and HASH is of the path.
//
//   =left-HASH        a link whose text is the path's Version, as first seen or as the job last left it
//   =held-HASH        an empty file, with a second name for each change that is under way
//   =foreign-HASH     another had changed the path when the job came to change it
//
// A change that is missed, or a race between the job's own, leaves a note that does not match. That only
// costs a resume. Like file_state.hpp, this takes no memory.
#pragma once

#include <charconv>
#include <optional>

#include "launch/read_notes.hpp"

namespace troth::launch {

// Unlike an outline, it stays the same when a file is renamed.
struct Version {
  std::uint64_t hash = 0;  // both are 0 if there is no file
  std::uint64_t inode = 0;

  bool operator==(const Version&) const = default;
};

inline Version version_of(const struct stat& file) {
  const std::array<std::int64_t, 4> marks{file.st_mode, file.st_size, file.st_mtim.tv_sec,
                                          file.st_mtim.tv_nsec};
  return {XXH3_64bits_withSeed(marks.data(), sizeof marks, file.st_ino), file.st_ino};
}

inline Version version_of(int descriptor) {
  struct stat file {};
  return stat_unseen(descriptor, file) ? version_of(file) : Version{};
}

inline Version version_at(const char* path) {
  struct stat file {};
  return stat_unseen(path, file) || call_unseen(SYS_lstat, path, &file, 0, 0) == 0 ? version_of(file)
                                                                                   : Version{};
}

class OwnChanges {
 public:
  struct Change {
    std::uint64_t name = 0;
    std::uint64_t token = 0;  // 0 if the path is not followed
  };

  explicit OwnChanges(const ReadNotes& notes) : notes_(notes) {}

  // The same with or without a last slash.
  static std::uint64_t name_of(std::string_view path) {
    return XXH3_64bits(path.data(), path.find_last_not_of('/') + 1);
  }

  static bool is_note(std::string_view name) {
    return name.starts_with("=left-") || name.starts_with("=held-") || name.starts_with("=foreign-");
  }

  // Does nothing if the path is followed already.
  void follow(const char* path, bool is_changed = false) const {
    call_unseen(SYS_symlink, text_of({version_at(path), is_changed}).data(),
                note("left", name_of(path)).data(), 0, 0);
  }

  // Before the job writes, makes or removes what is at the path.
  [[nodiscard]] Change begin(const char* path) const {
    Change change{name_of(path)};
    if (!left(change.name)) return change;
    const Version found = version_at(path);
    if (is_foreign(change.name, path, found)) notes_.mark(file_name("foreign", change.name).data());
    call_unseen(SYS_getrandom, &change.token, sizeof change.token, 0, 0);
    notes_.mark(file_name("held", change.name).data());
    call_unseen(SYS_link, note("held", change.name).data(), note("held", change.name, change.token).data(), 0,
                0);
    if (found == Version{}) leave(change, {.inode = inode_to_come});
    return change;
  }

  void leave(const Change& change, Version version) const {
    if (change.token == 0) return;
    const PathBuffer draft = note("left", change.name, change.token);
    call_unseen(SYS_symlink, text_of({version, true}).data(), draft.data(), 0, 0);
    call_unseen(SYS_rename, draft.data(), note("left", change.name).data(), 0, 0);
  }

  // find() gives the version of the file that the job has written, which may have left the path since.
  void leave_written(const Change& change, const auto& find) const {
    // Another of the job's writers may have noted a later version just before.
    constexpr int most_tries = 64;
    for (int tries = 0; change.token != 0 && tries < most_tries; ++tries) {
      const Version version = find();
      const std::optional<Left> noted = left(change.name);
      if (!noted || noted->version == version || !is_same_file(noted->version, version)) return;
      // Whoever has written since this note was left will leave a later one.
      if (tries > 0 && find() != version) return;
      leave(change, version);
    }
  }

  void end(const Change& change) const {
    if (change.token != 0) call_unseen(SYS_unlink, note("held", change.name, change.token).data(), 0, 0, 0);
  }

  // For a file that the job may not have closed. Requires: its programs have only just ended.
  void settle(const char* path) const {
    if (is_held(name_of(path))) leave_written({name_of(path), 1}, [&] { return version_at(path); });
  }

  // Whether the job has changed the path, and nobody else has since the job first looked at it.
  [[nodiscard]] bool is_as_left(const char* path) const {
    const std::optional<Left> noted = left(name_of(path));
    struct stat mark {};
    return noted && noted->is_changed && noted->version.hash == version_at(path).hash &&
           !stat_unseen(note("foreign", name_of(path)).data(), mark) && errno == ENOENT;
  }

 private:
  struct Left {
    Version version;
    bool is_changed = false;
  };

  static constexpr std::uint64_t inode_to_come = ~std::uint64_t{0};

  static bool is_same_file(Version noted, Version found) {
    return noted.inode == found.inode || noted.inode == inode_to_come;
  }

  // A change of the job's may begin, end or do both while this looks, so it reads each thing twice. The first
  // of those that overlap has seen no other, and so has compared the whole version.
  [[nodiscard]] bool is_foreign(std::uint64_t name, const char* path, Version found) const {
    const auto noted = [&] { return left(name).value_or(Left{}).version; };
    const bool was_held = is_held(name);
    const Version expected = noted();
    if (expected == found || (is_same_file(expected, found) && (was_held || is_held(name)))) return false;
    return expected == noted() && found == version_at(path);
  }

  static std::array<char, 64> text_of(const Left& left) {
    std::array<char, 64> text{};
    put(put_hex(put_hex(text.data(), left.version.hash), left.version.inode), left.is_changed ? "1" : "0");
    return text;
  }

  static std::array<char, 64> file_name(std::string_view kind, std::uint64_t name, std::uint64_t token = 0) {
    std::array<char, 64> text{};
    char* const end = put_hex(put(put(put(text.data(), "="), kind), "-"), name);
    if (token != 0) put_hex(put(end, "-"), token);
    return text;
  }

  // "" if it is too long.
  [[nodiscard]] PathBuffer note(std::string_view kind, std::uint64_t name, std::uint64_t token = 0) const {
    PathBuffer path{};
    join_path(path, notes_.folder(), file_name(kind, name, token).data());
    return path;
  }

  [[nodiscard]] std::optional<Left> left(std::uint64_t name) const {
    constexpr std::ptrdiff_t digits = 16;
    std::array<char, 64> text{};
    if (call_unseen(SYS_readlink, note("left", name).data(), text.data(), text.size(), 0) != 2 * digits + 1)
      return std::nullopt;
    Left found{.version = {}, .is_changed = text[2 * digits] == '1'};
    std::from_chars(text.data(), text.data() + digits, found.version.hash, 16);
    std::from_chars(text.data() + digits, text.data() + 2 * digits, found.version.inode, 16);
    return found;
  }

  [[nodiscard]] bool is_held(std::uint64_t name) const {
    struct stat file {};
    return stat_unseen(note("held", name).data(), file) && file.st_nlink > 1;
  }

  ReadNotes notes_;
};

}  // namespace troth::launch
