// A folder that lists what a job's programs have taken from their surroundings, so that a later job can tell
// whether their checkpoint is its own. Each note is made before the program has the answer.
//
//   NAME          an empty file: that variable was read
//   =STATE-HASH   a link to a path that was opened, whose FileState was STATE. HASH is of the path.
//   =STATE+HASH   the same, for a file that had changed since the program began, as a scratch file has
//   =all          removed if a note could not be made
//
// Like file_state.hpp, this takes no memory and no descriptor.
#pragma once

#include <fmt/format.h>

#include <cerrno>
#include <climits>
#include <string_view>

#include "launch/file_state.hpp"

namespace troth::launch {

inline constexpr const char* reads_variable = "TROTH_NOTE_READS";  // names the folder
inline constexpr const char* all_reads_noted = "=all";

// The start of the name of a folder whose keepers last for one command.
inline constexpr const char* temporary_prefix = "troth-run-";

using PathBuffer = std::array<char, PATH_MAX>;

// Returns false if it does not fit.
inline bool join_path(PathBuffer& into, std::string_view folder, std::string_view name) {
  if (folder.size() + 1 + name.size() >= into.size()) return false;
  *fmt::format_to(into.data(), "{}/{}", folder, name) = 0;
  return true;
}

class ReadNotes {
 public:
  // Requires: `folder` is ROOT/JOB/RUN/NAME, where JOB holds nothing but the job's checkpoints.
  explicit ReadNotes(std::string_view folder) : folder_(folder) {}

  void note_variable(std::string_view name) const {
    if (name.empty() || name.size() > NAME_MAX || name.find_first_of("/=") != std::string_view::npos) return;
    make(name, [](const char* note) { return ::syscall(SYS_mknod, note, S_IFREG | S_IRUSR | S_IWUSR, 0); });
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

  void note_file(const char* path, FileState state, bool is_new = false) const {
    std::array<char, 64> name{};
    fmt::format_to(name.data(), "{}{}{:016x}", mark_of(state).data(), is_new ? '+' : '-',
                   XXH3_64bits(path, std::strlen(path)));
    make(name.data(), [&](const char* note) { return ::syscall(SYS_symlink, path, note); });
  }

  // Whether the note of that name was made of the file as it is now, or of a scratch file that has gone.
  [[nodiscard]] static bool still_holds(std::string_view name, const char* path) {
    const FileState state = state_at(path);
    if (state == absent_file && name.find('+') != std::string_view::npos) return true;
    return state != unknowable_file && name.starts_with(mark_of(state).data());
  }

  void note_unknown() const {
    if (PathBuffer mark; join_path(mark, folder_, all_reads_noted)) ::syscall(SYS_unlink, mark.data());
  }

 private:
  static std::array<char, 24> mark_of(FileState state) {
    std::array<char, 24> mark{};
    fmt::format_to(mark.data(), "={:016x}", state);
    return mark;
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
