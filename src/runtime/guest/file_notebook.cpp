#include "runtime/guest/file_notebook.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <climits>
#include <cstring>
#include <utility>

#include "launch/file_notes.hpp"

namespace troth::runtime {
namespace {

using launch::FileNote;
using Kind = FileNote::Kind;

// Of a process that cannot write it, for its limits or its user. A domain does so before the next checkpoint.
struct LeftNote {
  enum class State : std::uint8_t { vacant, taken, ready };

  bool take(State from) { return state == from && state.compare_exchange_strong(from, State::taken); }

  std::atomic<State> state;
  FileNote note;
  std::array<char, 456> path;
};

// All of a host's processes map it from a file beside their notes.
struct Notebook {
  std::atomic<bool> has_gap;
  std::atomic<off_t> hashed_bytes;
  std::atomic<std::uint64_t> written;
  std::atomic<std::uint64_t> lasting;
  std::array<std::atomic<std::uint64_t>, 65536> recent;  // keys of notes that need not be repeated
  std::array<LeftNote, 2048> left;

  // The one that has the key, or else is to take it.
  std::atomic<std::uint64_t>& slot_of(std::uint64_t key) {
    constexpr std::size_t probes = 8;
    for (std::size_t probe = 0; probe < probes; ++probe) {
      std::atomic<std::uint64_t>& slot = recent[(key + probe) % recent.size()];
      if (slot == key || slot == 0) return slot;
    }
    return recent[(key + written % probes) % recent.size()];
  }
};

constexpr int most_links = 4;  // in a row, as the stack may be small
constexpr std::string_view wildcards = "*?[";
constexpr char zero = 0;
constexpr std::string_view separator(&zero, 1);

Notebook* notebook = nullptr;
constinit std::array<char, PATH_MAX> notes_file{};
constinit std::string_view run_folder;  // it has Troth's own files
std::int64_t run_began_at = 0;

// Zeros if there is no file. It may be null.
template <class Thing>
Thing* map_one(int file = -1) {
  const int kind = file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED;
  void* const pages = mmap(nullptr, sizeof(Thing), PROT_READ | PROT_WRITE, kind, file, 0);
  return pages != MAP_FAILED ? static_cast<Thing*>(pages) : nullptr;
}

// The C library's own would lead back here.
int open_unwatched(const char* path, int flags) {
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

bool stat_unwatched(int folder, const char* path, struct stat& file) {
  return syscall(SYS_newfstatat, folder, path, &file, AT_EMPTY_PATH) == 0;
}

// A write beyond `ulimit -f` kills the process.
bool may_write_up_to(off_t bytes) {
  rlimit limit{};
  return syscall(SYS_prlimit64, 0, RLIMIT_FSIZE, nullptr, &limit) != 0 ||
         limit.rlim_cur >= static_cast<rlim_t>(bytes);
}

// Its blocks are taken at once, or a full disk would kill the process.
Notebook* map_notebook(const char* path) {
  const int file = open_unwatched(path, O_RDWR | O_APPEND | O_CREAT);
  auto* const own = map_one<Notebook>();
  constexpr auto bytes = static_cast<ssize_t>(sizeof(Notebook));
  struct stat found {};
  const bool is_whole =
      own != nullptr && stat_unwatched(file, "", found) &&
      (found.st_size >= bytes || (may_write_up_to(2 * bytes) && write(file, own, bytes) == bytes));
  Notebook* const shared = is_whole ? map_one<Notebook>(file) : nullptr;
  close(file);
  if (shared == nullptr) return own;
  munmap(own, bytes);
  return shared;
}

// A task may read only a header from each of thousands.
bool is_worth_hashing(off_t bytes) {
  constexpr off_t mebibyte = 1 << 20;
  return bytes <= off_t{launch::hashing_step_bytes} ||
         (bytes <= 64 * mebibyte && (notebook->hashed_bytes += bytes) <= 256 * mebibyte);
}

bool append(const FileNote& note) {
  const int file = open_unwatched(notes_file.data(), O_WRONLY | O_APPEND | O_CREAT);
  if (file < 0) return false;
  const auto bytes = static_cast<ssize_t>(sizeof note + note.path_bytes);
  const bool is_written = TEMP_FAILURE_RETRY(write(file, &note, bytes)) == bytes &&
                          (note.kind != Kind::checkpoint || fsync(file) == 0);
  return close(file) == 0 && is_written;
}

bool append_or_leave(const FileNote& note, std::string_view path) {
  constexpr off_t room_for_others = 16 << 20;  // they append meanwhile
  struct stat notes {};
  if (!may_write_up_to(LONG_MAX)) stat_unwatched(AT_FDCWD, notes_file.data(), notes);
  if (may_write_up_to(notes.st_size + room_for_others) && append(note)) return true;
  for (LeftNote& left : notebook->left) {
    if (path.size() > left.path.size() || !left.take(LeftNote::State::vacant)) continue;
    left.note = note;
    std::ranges::copy(path, left.path.data());
    left.state = LeftNote::State::ready;
    return true;
  }
  return false;
}

void append_left_notes() {
  for (LeftNote& left : notebook->left) {
    if (!left.take(LeftNote::State::ready)) continue;
    if (!append(left.note)) notebook->has_gap = true;
    ++notebook->written;
    left.state = LeftNote::State::vacant;
  }
}

struct Entry {
  std::array<char, launch::hashing_step_bytes> room;  // first, so that it suits O_DIRECT
  FileNote note;
  std::array<char, 3 * PATH_MAX> path;
  std::size_t path_bytes;
  FileNote reading;  // so that a file with two paths is hashed once

  void add(std::string_view text) {
    path_bytes += text.copy(path.data() + path_bytes, path.size() - 1 - path_bytes);
    path[path_bytes] = 0;
  }

  void add_path_of(int descriptor) {
    const std::string_view start = descriptor == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/";
    std::array<char, 32> link{};
    char* const end = std::ranges::copy(start, link.data()).out;
    if (descriptor != AT_FDCWD) std::to_chars(end, link.end(), descriptor);
    path_bytes += std::max(syscall(SYS_readlink, link.data(), path.data() + path_bytes, PATH_MAX), 0L);
    add("");
  }

  void locate(int folder, std::string_view name) {
    if (!name.starts_with('/')) {
      add_path_of(folder);
      if (path_bytes > 1 && !name.empty()) add("/");
    }
    add(name);
  }

  // Puts the real path in place of its first bytes, if they lead to anything.
  bool follow(std::size_t bytes) {
    const std::size_t rest = std::string_view(path.data(), path_bytes).copy(room.data(), room.size(), bytes);
    const char next = std::exchange(path[bytes], '\0');
    const int found = open_unwatched(path.data(), O_PATH);
    path[bytes] = next;
    if (found < 0) return false;
    path_bytes = 0;
    add_path_of(found);
    close(found);
    add({room.data(), rest});
    return true;
  }

  // As far as they are there. Returns the path to the end of the next name.
  std::string_view follow_folders() {
    const std::string_view given(path.data(), path_bytes);
    for (std::size_t end = given.find_last_not_of('/') + 1, cut = 0; end > 0; end = cut) {
      cut = given.rfind('/', end - 1);
      if (cut == std::string_view::npos || cut == 0 || follow(cut))
        return {path.data(), path_bytes - (given.size() - end)};
    }
    return {};
  }

  // Returns false for Troth's own files, and those that describe a machine or process, which the next
  // allocation need not share.
  [[nodiscard]] bool counts() const {
    const auto is_in = [this](std::string_view top) {
      return std::string_view(path.data()).starts_with(top);
    };
    return !is_in(run_folder) &&
           std::ranges::none_of(std::array{"/proc/", "/sys/", "/etc/", "/run/", "/var/run/", "/dev/fd/",
                                           "/dev/std", "/lib64/ld-linux", "/tmp/hsperfdata_"},
                                is_in);
  }

  [[nodiscard]] std::uint64_t key_of(Kind kind) const {
    return XXH64(path.data(), path_bytes, static_cast<std::uint64_t>(kind));
  }
  [[nodiscard]] bool has_written(Kind kind) const { return notebook->slot_of(key_of(kind)) == key_of(kind); }

  void write_once(Kind kind, const auto& fill) {
    if (has_written(kind)) return;
    note = fill();
    note.kind = kind;
    note.path_bytes = static_cast<std::uint32_t>(path_bytes);
    if (!append_or_leave(note, {path.data(), path_bytes})) notebook->has_gap = true;
    ++notebook->written;
    notebook->slot_of(key_of(kind)) = key_of(kind);
  }
  void write_once(Kind kind) {
    write_once(kind, [] { return FileNote{}; });
  }

  void write_presence() {
    if (has_written(Kind::missing)) write_once(Kind::seen);
  }

  void write_reading(int descriptor, const struct stat& file) {
    if (has_written(Kind::changed) || has_written(Kind::replaced)) return;
    write_presence();
    write_once(launch::nanoseconds_of(file.st_ctim) <= run_began_at ? Kind::read : Kind::read_young, [&] {
      if (reading.changed_at == 0)
        reading = launch::note_of_reading(descriptor, file, room, is_worth_hashing(file.st_size));
      return reading;
    });
  }

  void write_means_to_write(const struct stat& file) {
    write_once(Kind::writable, [&] { return launch::note_of_reading(-1, file, room, false); });
  }

  void each_name(const auto& visit) {
    const int folder = open_unwatched(path.data(), O_RDONLY | O_DIRECTORY);
    if (folder < 0) return;
    for (long bytes = 0; (bytes = syscall(SYS_getdents64, folder, room.data(), room.size())) > 0;) {
      for (const char* at = room.data(); at < room.data() + bytes;) {
        const auto* const found = reinterpret_cast<const dirent64*>(at);
        at += found->d_reclen;
        visit(std::string_view(found->d_name));
      }
    }
    close(folder);
  }

  void write_libraries() {
    if (has_written(Kind::listed)) return;
    const std::size_t own_bytes = path_bytes;
    each_name([&](std::string_view name) {
      if (!launch::has_name_of_library(name)) return;
      add("/");
      add(name);
      write_once(Kind::seen);
      path_bytes = own_bytes;
    });
    add("");
    write_once(Kind::listed);
  }

  // The last note has no name, and shows that the list is whole.
  void write_names() {
    if (has_written(Kind::names)) return;
    const std::size_t own_bytes = path_bytes;
    const auto write_some = [&] {
      if (path_bytes > own_bytes) write_once(Kind::names);
      path_bytes = own_bytes;
    };
    each_name([&](std::string_view name) {
      if (path_bytes + name.size() >= sizeof(LeftNote::path)) write_some();
      add(separator);
      add(name);
    });
    write_some();
    write_once(Kind::names);
  }
};

void with_entry(int folder, std::string_view path, const auto& use) {
  Entry* const entry = map_one<Entry>();
  if (entry == nullptr) {
    notebook->has_gap = true;
    return;
  }
  entry->locate(folder, path);
  if (entry->counts()) use(*entry);
  munmap(entry, sizeof(Entry));
}

// By the path as it was given, and then by the file's own. A link may change or go, and so may its target.
void with_both_paths(int folder, const char* path, int descriptor, const auto& use) {
  with_entry(folder, path, [&](Entry& entry) {
    use(entry);
    entry.path_bytes = 0;
    entry.add_path_of(descriptor);
    if (entry.counts()) use(entry);
  });
}

// Calls use(path) with what the link says, if it is one.
void with_target_of(int folder, std::string_view link, const auto& use) {
  with_entry(folder, link, [&](Entry& entry) {
    const long bytes = syscall(SYS_readlink, entry.path.data(), entry.room.data(), PATH_MAX);
    if (bytes <= 0) return;
    entry.path_bytes = entry.room[0] == '/' ? 0 : std::string_view(entry.path.data()).rfind('/') + 1;
    entry.add({entry.room.data(), static_cast<std::size_t>(bytes)});
    use(entry.path.data());
  });
}

// By the path as it was given, and by one with no link before its end, since a link may go with the job.
void note_name(int folder, const char* path, Kind kind, int links = 0) {
  with_entry(folder, path, [&](Entry& entry) {
    entry.write_once(kind);
    const std::string_view first_unfollowed = entry.follow_folders();
    if (entry.counts()) entry.write_once(kind);
    if (kind != Kind::missing || links == most_links) return;
    // It may be a link that leads nowhere.
    with_target_of(AT_FDCWD, first_unfollowed,
                   [&](const char* target) { note_name(AT_FDCWD, target, kind, links + 1); });
  });
}

// To close any descriptor of that file would drop this process's lock.
bool holds_lock_on(int descriptor) {
  struct flock found {};
  found.l_type = F_WRLCK;
  return fcntl(descriptor, F_OFD_GETLK, &found) == 0 && found.l_pid == syscall(SYS_getpid);
}

// For a file that the job uses without opening it. Calls use(entry, file, descriptor) too.
void note_use(int folder, const char* path, const auto& use) {
  struct stat file {};
  if (!stat_unwatched(folder, path, file) && errno == ENOENT) note_absence(folder, path);
  if (!S_ISREG(file.st_mode)) return;
  const auto descriptor =
      static_cast<int>(syscall(SYS_openat, folder, path, O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (descriptor < 0) return;
  with_both_paths(folder, path, descriptor, [&](Entry& entry) {
    use(entry, file, descriptor);
    entry.write_reading(descriptor, file);
  });
  if (!holds_lock_on(descriptor)) close(descriptor);
}

// Python reads FOLDER/__pycache__/NAME.TAG.pyc in place of FOLDER/NAME.py, until that changes.
void note_source_of_cache(int folder, std::string_view path) {
  constexpr std::string_view cache = "__pycache__/";
  const std::size_t name = path.rfind('/') + 1;
  if (!path.ends_with(".pyc") || !path.substr(0, name).ends_with(cache)) return;
  with_entry(folder, path.substr(0, name), [&](Entry& source) {
    source.path_bytes -= cache.size();
    source.add(path.substr(name, path.find('.', name) - name));
    source.add(".py");
    note_read_unseen(source.path.data());
  });
}

// The job may have looked for it in vain, and then built it. The kernel opens a script's interpreter.
void note_code(const char* path, int scripts) {
  std::array<char, 257> line{};  // as much as the kernel reads
  note_use(AT_FDCWD, path, [&](Entry& entry, const struct stat&, int descriptor) {
    entry.write_once(Kind::seen);
    if (pread(descriptor, line.data(), line.size() - 1, 0) < 0) line[0] = 0;
  });
  const std::string_view text = line.data();
  const std::size_t start = text.find_first_not_of(" \t", 2);
  if (!text.starts_with("#!") || start == std::string_view::npos || scripts == most_links) return;
  line[std::min(text.find_first_of(" \t\n", start), text.size())] = 0;
  if (line[start] != 0) note_code(&line[start], scripts + 1);
}

// Goes where glob() has gone.
void note_matches_in(std::string_view folder, std::string_view pattern) {
  pattern.remove_prefix(std::min(pattern.find_first_not_of('/'), pattern.size()));
  const std::string_view part = pattern.substr(0, pattern.find('/'));
  const std::string_view rest = pattern.substr(part.size());
  if (part.empty() || part.size() > NAME_MAX) return;
  const auto enter = [&](std::string_view name) {
    with_entry(AT_FDCWD, folder, [&](Entry& inside) {
      if (!folder.ends_with('/')) inside.add("/");
      inside.add(name);
      struct stat file {};
      if (!stat_unwatched(AT_FDCWD, inside.path.data(), file))
        return errno == ENOENT ? note_absence(AT_FDCWD, inside.path.data()) : void();
      note_presence(AT_FDCWD, inside.path.data());
      if (S_ISDIR(file.st_mode)) note_matches_in(inside.path.data(), rest);
    });
  };
  if (part.find_first_of(wildcards) == std::string_view::npos) return enter(part);
  with_entry(AT_FDCWD, folder, [&](Entry& entry) {
    note_listing(AT_FDCWD, entry.path.data());
    if (rest.empty()) return;
    std::array<char, NAME_MAX + 1> wanted{};
    part.copy(wanted.data(), NAME_MAX);
    entry.each_name([&](std::string_view name) {
      if (fnmatch(wanted.data(), name.data(), FNM_PERIOD) == 0) enter(name);
    });
  });
}

std::string_view value_of(std::string_view name, char** environment, std::string_view otherwise = {}) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    const char* const entry = *environment;
    if (std::string_view(entry).starts_with(name) && entry[name.size()] == '=')
      return entry + name.size() + 1;
  }
  return otherwise;
}

}  // namespace

bool open_file_notebook(char** environment) {
  constexpr ssize_t id_bytes = 36;
  const std::string_view folder = value_of(launch::file_notes_variable, environment);
  if (folder.empty() || folder.size() > PATH_MAX - NAME_MAX) return false;
  char* const name = stpcpy(std::ranges::copy(folder, notes_file.data()).out, "/");
  run_folder = {notes_file.data(), folder.rfind('/') + 1};
  stpcpy(name, launch::start_of_run_file);
  struct stat start {};
  if (!stat_unwatched(AT_FDCWD, notes_file.data(), start)) return false;
  run_began_at = launch::nanoseconds_of(start.st_mtim);
  // Only under one kernel can processes append to one file, or share its pages.
  const int kernel = open_unwatched("/proc/sys/kernel/random/boot_id", O_RDONLY);
  const bool is_named = read(kernel, name, id_bytes) == id_bytes;
  close(kernel);
  if (!is_named) return false;
  stpcpy(name + id_bytes, ".shared");
  notebook = map_notebook(notes_file.data());
  name[id_bytes] = 0;
  return notebook != nullptr;
}

const char* file_of_notes() { return notes_file.data(); }

void note_opened_for_reading(int folder, const char* path, int descriptor) {
  struct stat file {};
  if (!stat_unwatched(descriptor, "", file)) return;
  if (S_ISDIR(file.st_mode)) {
    with_entry(folder, path, [](Entry& entry) { entry.write_libraries(); });
    note_where_it_leads(folder, path);
  }
  if (!S_ISREG(file.st_mode)) return;
  const bool can_write = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR;
  with_both_paths(folder, path, descriptor, [&](Entry& entry) {
    if (can_write) entry.write_means_to_write(file);
    entry.write_reading(descriptor, file);
  });
  note_source_of_cache(folder, path);
}

void note_opened_for_writing(int folder, const char* path, int descriptor) {
  struct stat file {};
  if (!stat_unwatched(descriptor, "", file) || !S_ISREG(file.st_mode)) return;
  with_both_paths(folder, path, descriptor, [&](Entry& entry) {
    if (file.st_size == 0) entry.write_once(Kind::changed);
    if (entry.has_written(Kind::changed)) return;
    // It may only want a lock.
    entry.write_means_to_write(file);
    entry.write_once(Kind::appendable);
  });
}

void note_read_unseen(const char* path) {
  note_use(AT_FDCWD, path, [](Entry&, const struct stat&, int) {});
}

void note_linked(int folder, const char* path) {
  note_use(folder, path,
           [](Entry& entry, const struct stat& file, int) { entry.write_means_to_write(file); });
}

void note_matches(const char* pattern) {
  const std::string_view text = pattern;
  const std::size_t start = text.rfind('/', text.find_first_of(wildcards)) + 1;
  with_entry(AT_FDCWD, text.substr(0, start), [&](Entry& entry) {
    note_listing(AT_FDCWD, entry.path.data());  // braces may name anything there
    note_matches_in(entry.path.data(), text.substr(start));
  });
}

void note_listing(int folder, const char* path) {
  with_entry(folder, path, [](Entry& entry) {
    const auto write = [&] {
      entry.write_libraries();
      entry.write_names();
    };
    write();
    note_where_it_leads(AT_FDCWD, entry.path.data());
    if (entry.follow(entry.path_bytes) && entry.counts()) write();
  });
}

void note_where_it_leads(int folder, const char* path) {
  const auto target = static_cast<int>(syscall(SYS_openat, folder, path, O_PATH | O_CLOEXEC));
  if (target < 0) return;
  with_entry(folder, path, [&](Entry& entry) {
    const std::string_view given(entry.path.data(), entry.path_bytes);
    entry.add(separator);
    entry.add_path_of(target);
    if (given != given.end() + 1) entry.write_once(Kind::alias);
  });
  close(target);
  note_presence(folder, path);
}

void note_new_link(int folder, const char* path) {
  note_replacement(folder, path);
  with_target_of(folder, path, [](const char* target) { note_where_it_leads(AT_FDCWD, target); });
}

void note_absence(int folder, const char* path) { note_name(folder, path, Kind::missing); }

void note_presence(int folder, const char* path) {
  with_entry(folder, path, [](Entry& entry) {
    entry.write_presence();
    if (entry.has_written(Kind::missing) && entry.follow(entry.path_bytes)) entry.write_presence();
  });
}

void note_change(int folder, const char* path) { note_name(folder, path, Kind::changed); }

void note_replacement(int folder, const char* path) { note_name(folder, path, Kind::replaced); }

void note_passing(int folder, const char* path) { note_name(folder, path, Kind::passing); }

void note_new_folder(int folder, const char* path) { note_name(folder, path, Kind::seen); }

void note_search_for_program(const char* name) {
  if (std::string_view(name).find('/') != std::string_view::npos) return note_loaded_code(name);
  std::string_view folders = value_of("PATH", __environ, "/bin:/usr/bin");
  for (bool goes_on = true; goes_on;) {
    const std::size_t end = folders.find(':');
    goes_on = end != std::string_view::npos;
    with_entry(AT_FDCWD, folders.substr(0, end), [&](Entry& entry) {
      if (!std::string_view(entry.path.data()).ends_with('/')) entry.add("/");
      entry.add(name);
      note_loaded_code(entry.path.data());
      struct stat file {};
      if (stat_unwatched(AT_FDCWD, entry.path.data(), file) && S_ISREG(file.st_mode) &&
          syscall(SYS_access, entry.path.data(), X_OK) == 0)
        goes_on = false;
    });
    folders.remove_prefix(end + 1);
  }
}

// A checkpoint lists a task's libraries too, but emitted files do not.
void note_loaded_code(const char* path) {
  if (notebook != nullptr) note_code(path, 0);
}

void make_file_notes_last() {
  if (notebook == nullptr) return;
  append_left_notes();
  const std::uint64_t written = notebook->written;
  if (notebook->has_gap) {
    if (append({Kind::gap}) && append({Kind::checkpoint})) notebook->has_gap = false;
  } else if (written != notebook->lasting && append({Kind::checkpoint})) {
    notebook->lasting = written;
  }
}

}  // namespace troth::runtime
