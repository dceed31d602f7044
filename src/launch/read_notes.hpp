// A folder that lists what a job's programs have taken from their surroundings, so that a later job can tell
// whether their checkpoint is its own. Each note is made before the program has the answer.
//
//   NAME          an empty file: that variable was read
//   =STATE-HASH   a link to a path that was opened, whose FileState was STATE. HASH is of the path.
//   =STATE+HASH   the same, with another Origin
//   =STATE-HASH?  any of those, for a path that was only looked at, as by stat(). STATE is its outline.
//   =wrote-HASH   a link to a path that the job has both looked at and changed
//   =unwatched    a link whose text says how the job may have learnt more than these notes show
//   =all          removed if a note could not be made
//
// Like file_state.hpp, this takes no memory and no descriptor.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "launch/file_state.hpp"

namespace troth::launch {

// It names the folder. A program whose file lacks this word makes no notes.
inline constexpr const char* reads_variable = "TROTH_WATCH_READS";
inline constexpr const char* unwatched_note = "=unwatched";
inline constexpr const char* all_reads_noted = "=all";

// The start of the name of a folder whose keepers last for one command.
inline constexpr const char* temporary_prefix = "troth-run-";

// Returns false if it does not fit.
inline bool join_path(PathBuffer& into, std::string_view folder, std::string_view name) {
  if (folder.size() + 1 + name.size() >= into.size()) return false;
  *fmt::format_to(into.data(), "{}/{}", folder, name) = 0;
  return true;
}

// A scratch file need not be there for the next job.
enum class Origin : char {
  outside = '-',
  own = '+',     // the process that read it had made it
  recent = '~',  // it seems newer than the program, but the two times are by different clocks
};

class ReadNotes {
 public:
  // Requires: `folder` is ROOT/JOB/RUN/NAME, where JOB holds nothing but the job's checkpoints.
  explicit ReadNotes(std::string_view folder) : folder_(folder) {}

  void note_variable(std::string_view name) const {
    if (name.empty() || name.size() > NAME_MAX || name.find_first_of("/=") != std::string_view::npos) return;
    make(name,
         [](const char* note) { return call_unseen(SYS_mknod, note, S_IFREG | S_IRUSR | S_IWUSR, 0, 0); });
  }

  // Whether a path is outside the kernel's files and the cluster's own.
  [[nodiscard]] bool counts(std::string_view path) const {
    const auto parent = [](std::string_view child) { return child.substr(0, child.rfind('/')); };
    const std::string_view job = parent(parent(folder_));
    for (const std::string_view own : {job.substr(parent(job).size()), std::string_view(temporary_prefix)}) {
      if (path.find(own) != std::string_view::npos) return false;
    }
    const auto is_in = [&](std::string_view top) {
      return path.starts_with(top) && (path.size() == top.size() || path[top.size()] == '/');
    };
    return path.starts_with('/') &&
           (is_in("/dev/shm") || !(is_in("/proc") || is_in("/sys") || is_in("/dev")));
  }

  void note_file(const char* path, FileState state, Origin origin) const {
    link(name_of(path, state, origin, "").data(), path);
  }

  void note_look(const char* path, FileState outline, Origin origin) const {
    link(name_of(path, outline, origin, "?").data(), path);
  }

  // For a path that was missing only until the job itself made it.
  void withdraw_look(const char* path) const {
    remove(name_of(path, absent_file, Origin::outside, "?").data());
  }

  void note_change(const char* path) const { link(change_note(path).data(), path); }

  static std::array<char, 32> change_note(const char* path) {
    std::array<char, 32> name{};
    fmt::format_to(name.data(), "=wrote-{:016x}", XXH3_64bits(path, std::strlen(path)));
    return name;
  }

  // `deed` follows "its program".
  void note_unwatched(const char* deed) const { link(unwatched_note, deed); }

  void note_unknown() const { remove(all_reads_noted); }

  [[nodiscard]] static bool is_look(std::string_view name) { return name.ends_with('?'); }

  // Whether the note of that name was made of the file as it is now, or of a scratch file that has gone. A
  // job that `is_same` by name gets the benefit of a doubt about that.
  [[nodiscard]] static bool still_holds(std::string_view name, const char* path, bool is_same) {
    const FileState state = is_look(name) ? outline_at(path) : state_at(path);
    const auto origin = static_cast<Origin>(name.at(name.find_first_of("-+~")));
    if (state == absent_file && (origin == Origin::own || (origin == Origin::recent && is_same))) return true;
    return state != unknowable_file && name == name_of(path, state, origin, is_look(name) ? "?" : "").data();
  }

 private:
  static std::array<char, 64> name_of(const char* path, FileState state, Origin origin, const char* ending) {
    std::array<char, 64> name{};
    fmt::format_to(name.data(), "={:016x}{}{:016x}{}", state, static_cast<char>(origin),
                   XXH3_64bits(path, std::strlen(path)), ending);
    return name;
  }

  void link(std::string_view name, const char* text) const {
    make(name, [&](const char* note) { return call_unseen(SYS_symlink, text, note, 0, 0); });
  }

  void remove(std::string_view name) const {
    if (PathBuffer note; join_path(note, folder_, name)) call_unseen(SYS_unlink, note.data(), 0, 0, 0);
  }

  void make(std::string_view name, const auto& create) const {
    const int before = errno;
    if (PathBuffer note; !join_path(note, folder_, name) || (create(note.data()) != 0 && errno != EEXIST))
      note_unknown();
    errno = before;
  }

  std::string_view folder_;
};

}  // namespace troth::launch
