#include "runtime/guest/file_notebook.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <climits>
#include <cstring>

#include "launch/file_notes.hpp"

namespace troth::runtime {
namespace {

using launch::FileNote;
using Kind = FileNote::Kind;

// All of a host's processes map it from a file beside their notes.
struct Notebook {
  std::atomic<bool> has_gap;
  std::atomic<off_t> hashed_bytes;
  std::atomic<std::uint64_t> written;
  std::atomic<std::uint64_t> lasting;
  std::array<std::atomic<std::uint64_t>, 65536> recent;  // keys of notes that need not be repeated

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

// Its blocks are taken at once, or a full disk would kill the process.
Notebook* map_notebook(const char* path) {
  const int file = open_unwatched(path, O_RDWR | O_APPEND | O_CREAT);
  auto* const own = map_one<Notebook>();
  constexpr auto bytes = static_cast<ssize_t>(sizeof(Notebook));
  struct stat found {};
  const bool is_whole = own != nullptr && stat_unwatched(file, "", found) &&
                        (found.st_size >= bytes || write(file, own, bytes) == bytes);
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

struct Entry {
  std::array<char, launch::hashing_step_bytes> room;  // first, so that it suits O_DIRECT
  FileNote note;
  std::array<char, 3 * PATH_MAX> path;
  std::size_t path_bytes;

  void add(std::string_view text) {
    path_bytes += text.copy(path.data() + path_bytes, path.size() - 1 - path_bytes);
    path[path_bytes] = 0;
  }

  // Returns false for Troth's own files, and those that describe a machine or process, which the next
  // allocation need not share.
  bool locate(int folder, std::string_view name) {
    if (!name.starts_with('/')) {
      char* const end = stpcpy(room.data(), folder == AT_FDCWD ? "/proc/self/cwd" : "/proc/self/fd/");
      if (folder != AT_FDCWD) std::to_chars(end, room.end(), folder);
      path_bytes = std::max<ssize_t>(readlink(room.data(), path.data(), PATH_MAX), 0);
      if (path_bytes > 1) add("/");
    }
    add(name);
    const auto is_in = [this](std::string_view top) {
      return std::string_view(path.data()).starts_with(top);
    };
    return !is_in(run_folder) &&
           std::ranges::none_of(
               std::array{"/proc/", "/sys/", "/etc/", "/run/", "/var/run/", "/dev/fd/", "/dev/std"}, is_in);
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
    if (!append(note)) notebook->has_gap = true;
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
    if (has_written(Kind::changed)) return;
    write_presence();
    write_once(launch::nanoseconds_of(file.st_ctim) <= run_began_at ? Kind::read : Kind::read_young, [&] {
      return launch::note_of_reading(descriptor, file, room, is_worth_hashing(file.st_size));
    });
  }

  void write_listing() {
    if (has_written(Kind::listed)) return;
    const int folder = open_unwatched(path.data(), O_RDONLY | O_DIRECTORY);
    if (folder < 0) return;
    const std::size_t own_bytes = path_bytes;
    for (long bytes = 0; (bytes = syscall(SYS_getdents64, folder, room.data(), room.size())) > 0;) {
      for (const char* at = room.data(); at < room.data() + bytes; path_bytes = own_bytes) {
        const auto* const found = reinterpret_cast<const dirent64*>(at);
        at += found->d_reclen;
        if (!launch::has_name_of_library(found->d_name)) continue;
        add("/");
        add(found->d_name);
        write_once(Kind::seen);
      }
    }
    close(folder);
    write_once(Kind::listed);
  }
};

void with_entry(int folder, std::string_view path, const auto& use) {
  Entry* const entry = map_one<Entry>();
  if (entry == nullptr) {
    notebook->has_gap = true;
    return;
  }
  if (entry->locate(folder, path)) use(*entry);
  munmap(entry, sizeof(Entry));
}

std::string_view folder_of_notes(char** environment) {
  const std::string_view name = launch::file_notes_variable;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    const char* const entry = *environment;
    if (std::string_view(entry).starts_with(name) && entry[name.size()] == '=')
      return entry + name.size() + 1;
  }
  return {};
}

}  // namespace

bool open_file_notebook(char** environment) {
  constexpr ssize_t id_bytes = 36;
  const std::string_view folder = folder_of_notes(environment);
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
  if (S_ISDIR(file.st_mode)) with_entry(folder, path, [](Entry& entry) { entry.write_listing(); });
  if (!S_ISREG(file.st_mode)) return;
  with_entry(folder, path, [&](Entry& entry) {
    if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR)
      entry.write_once(Kind::writable,
                       [&] { return launch::note_of_reading(descriptor, file, entry.room, false); });
    entry.write_reading(descriptor, file);
  });
}

void note_listing(const char* path, bool is_pattern) {
  std::string_view text = path;
  if (is_pattern) text = {path, text.rfind('/') + 1};
  with_entry(AT_FDCWD, text, [](Entry& entry) { entry.write_listing(); });
}

void note_absence(int folder, const char* path) {
  with_entry(folder, path, [](Entry& entry) { entry.write_once(Kind::missing); });
}

void note_presence(int folder, const char* path) {
  with_entry(folder, path, [](Entry& entry) { entry.write_presence(); });
}

void note_coming_change(int folder, const char* path) {
  with_entry(folder, path, [](Entry& entry) { entry.write_once(Kind::changed); });
}

// The job may have looked for it in vain, and then built it. A checkpoint lists a task's libraries too, but
// emitted files do not.
void note_loaded_code(const char* path) {
  if (notebook == nullptr) return;
  with_entry(AT_FDCWD, path, [&](Entry& entry) {
    const int code = open_unwatched(path, O_RDONLY | O_NONBLOCK);
    if (struct stat file{}; stat_unwatched(code, "", file) && S_ISREG(file.st_mode)) {
      entry.write_once(Kind::seen);
      entry.write_reading(code, file);
    }
    close(code);
  });
}

void make_file_notes_last() {
  if (notebook == nullptr) return;
  const std::uint64_t written = notebook->written;
  if (notebook->has_gap) {
    if (append({Kind::gap}) && append({Kind::checkpoint})) notebook->has_gap = false;
  } else if (written != notebook->lasting && append({Kind::checkpoint})) {
    notebook->lasting = written;
  }
}

}  // namespace troth::runtime
