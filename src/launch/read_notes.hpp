// A folder that lists what a job's programs have taken from their surroundings, so that a later job can tell
// whether their checkpoint is its own. Each note is made before the program has the answer.
//
//   NAME          an empty file: that variable was read
//   =STATE-HASH   a link to a path that was opened, whose FileState was STATE. HASH is of the path.
//   =STATE+HASH   the same, with another Origin
//   =STATE-HASHK  any of those, for a path that was not opened. K is its Sight.
//   =made-HASH    an empty file: the job made that path, where there was nothing
//   =unwatched    a link whose text says how the job may have learnt more than these notes show
//   =all          removed if a note could not be made
//
// Like file_state.hpp, this takes no memory and no descriptor.
#pragma once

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
  if (folder.size() + 1 + name.size() >= PathBuffer::size()) return false;
  *put(put(put(into.data(), folder), "/"), name) = 0;
  return true;
}

// A scratch file need not be there for the next job.
enum class Origin : char {
  outside = '-',
  own = '+',     // the process that read it had made it
  recent = '~',  // it seems newer than the program, but the two times are by different clocks
};

// What the job has learnt of a path, and so what STATE is of.
enum class Sight : char {
  contents = 0,
  outline = '?',        // as by access() or stat()
  size_and_time = '@',  // as by stat()
  moved = '>',          // it renamed the file, whose contents count only if it opened the like
};

inline FileState state_at(const char* path, Sight sight) {
  if (sight == Sight::size_and_time) return size_and_time_at(path);
  return sight == Sight::outline ? outline_at(path) : state_at(path);
}

// What mkstemp() or its kin would have been given to make the path. "" if there is nothing.
inline const char* pattern_of(std::string_view path, PathBuffer& room) {
  constexpr std::string_view blanks = "XXXXXX";
  if (path.size() < blanks.size() || path.size() >= PathBuffer::size()) return "";
  *put(put(room.data(), path.substr(0, path.size() - blanks.size())), blanks) = 0;
  return room.data();
}

class ReadNotes {
 public:
  // Requires: `folder` is ROOT/JOB/RUN/NAME, where JOB holds nothing but the job's checkpoints.
  explicit ReadNotes(std::string_view folder) : folder_(folder) {}

  void note_variable(std::string_view name) const {
    if (name.empty() || name.size() > NAME_MAX || name.find_first_of("/=") != std::string_view::npos) return;
    mark(name);
  }

  // Makes an empty file.
  void mark(std::string_view name) const {
    make(name,
         [](const char* note) { return call_unseen(SYS_mknod, note, S_IFREG | S_IRUSR | S_IWUSR, 0, 0); });
  }

  [[nodiscard]] std::string_view folder() const { return folder_; }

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

  void note_path(const char* path, Sight sight, FileState state, Origin origin) const {
    link(name_of(path, sight, state, origin).data(), path);
  }

  // For a folder that was missing only until the job itself made it.
  void withdraw_look(const char* path) const {
    remove(name_of(path, Sight::outline, absent_file, Origin::outside).data());
  }

  void note_made(const char* path) const { mark(made_note(path).data()); }

  // `deed` follows "its program".
  void note_unwatched(const char* deed) const { link(unwatched_note, deed); }

  void note_unknown() const { remove(all_reads_noted); }

  // These take the name of a path's note.
  [[nodiscard]] static Sight sight_of(std::string_view name) {
    return name.size() > 2 + 2 * digits ? static_cast<Sight>(name.back()) : Sight::contents;
  }
  [[nodiscard]] static std::string_view state_in(std::string_view name) { return name.substr(1, digits); }

  // Whether the note of that name was made of the file as it is now, or of a scratch file that has gone. A
  // job that `is_same` by name gets the benefit of a doubt about that.
  [[nodiscard]] bool still_holds(std::string_view name, const char* path, bool is_same) const {
    const Sight sight = sight_of(name);
    const FileState state = state_at(path, sight);
    const auto origin = static_cast<Origin>(name.at(1 + digits));
    // The time of a folder that the job made is its own affair.
    if (state == absent_file || (sight == Sight::size_and_time && is_folder(path))) {
      if (origin == Origin::own || (origin == Origin::recent && (is_same || has_made(path)))) return true;
    }
    return state != unknowable_file && name == name_of(path, sight, state, origin).data();
  }

 private:
  static constexpr std::size_t digits = 16;

  static std::array<char, 64> name_of(const char* path, Sight sight, FileState state, Origin origin) {
    std::array<char, 64> name{};
    char* const middle = put_hex(put(name.data(), "="), state);
    *middle = static_cast<char>(origin);
    *put_hex(middle + 1, XXH3_64bits(path, std::strlen(path))) = static_cast<char>(sight);
    return name;
  }

  static std::array<char, 32> made_note(const char* path) {
    std::array<char, 32> name{};
    put_hex(put(name.data(), "=made-"), XXH3_64bits(path, std::strlen(path)));
    return name;
  }

  [[nodiscard]] bool has_made(const char* path) const {
    PathBuffer room;
    return std::ranges::any_of(std::array{path, pattern_of(path, room)}, [&](const char* made) {
      PathBuffer note;
      struct stat file {};
      return join_path(note, folder_, made_note(made).data()) && stat_unseen(note.data(), file);
    });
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
