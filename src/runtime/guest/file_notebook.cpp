#include "runtime/guest/file_notebook.hpp"

#include <dirent.h>
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <climits>
#include <cstring>
#include <random>
#include <string>

#include "base/environment.hpp"
#include "launch/file_notes.hpp"

namespace troth::runtime {
namespace {

using launch::FileNote;
using Kind = FileNote::Kind;

// It is shared with the processes that this one forks.
struct Notebook {
  std::array<char, PATH_MAX> file;
  std::int64_t began_at;
  long earlier_faults;  // of the children of a script that became this program
  std::atomic<bool> has_gap;
  std::atomic<off_t> hashed_bytes;
  std::atomic<std::uint64_t> written;
  std::atomic<std::uint64_t> lasting;
  std::array<std::atomic<std::uint64_t>, 16384> recent;  // keys of notes that need not be repeated
};

Notebook* notebook = nullptr;

// Zeros, or null.
template <class Thing>
Thing* map_one(int sharing) {
  void* const pages = mmap(nullptr, sizeof(Thing), PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  return pages != MAP_FAILED ? static_cast<Thing*>(pages) : nullptr;
}

// The C library's own would lead back here.
int open_unwatched(const char* path, int flags) {
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags | O_CLOEXEC, S_IRUSR | S_IWUSR));
}

bool stat_unwatched(int folder, const char* path, struct stat& file) {
  return syscall(SYS_newfstatat, folder, path, &file, 0) == 0;
}

// A younger one may be the work of a task's child, which nothing here sees.
bool is_older_than_run(const struct stat& file) {
  return launch::nanoseconds_of(file.st_ctim) <= notebook->began_at;
}

// A task may read only a header from each of thousands.
bool is_worth_hashing(off_t bytes) {
  constexpr off_t mebibyte = 1 << 20;
  return bytes <= off_t{launch::hashing_step_bytes} ||
         (bytes <= 64 * mebibyte && (notebook->hashed_bytes += bytes) <= 256 * mebibyte);
}

// Each child that has been waited for adds to it.
long faults_of_children() {
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  return usage.ru_minflt;
}

bool append(const FileNote& note) {
  const int file = open_unwatched(notebook->file.data(), O_WRONLY | O_APPEND | O_CREAT);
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

  // Returns false for the files that describe a machine, which the next allocation need not share.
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
    return std::ranges::none_of(std::array{"/proc/", "/sys/", "/etc/", "/run/"}, is_in);
  }

  [[nodiscard]] std::uint64_t key_of(Kind kind) const {
    return XXH64(path.data(), path_bytes, static_cast<std::uint64_t>(kind));
  }
  static std::atomic<std::uint64_t>& slot_of(std::uint64_t key) {
    return notebook->recent[key % notebook->recent.size()];
  }

  void write_once(Kind kind, const auto& fill) {
    const std::uint64_t key = key_of(kind);
    std::atomic<std::uint64_t>& slot = slot_of(key);
    if (slot == key) return;
    note = fill();
    note.kind = kind;
    note.path_bytes = static_cast<std::uint32_t>(path_bytes);
    if (!append(note)) notebook->has_gap = true;
    ++notebook->written;
    slot = key;
  }
  void write_once(Kind kind) {
    write_once(kind, [] { return FileNote{}; });
  }

  void write_reading(int descriptor, const struct stat& file) {
    write_once(Kind::read, [&] {
      return launch::note_of_reading(descriptor, file, room, is_worth_hashing(file.st_size));
    });
  }

  void write_listing() {
    if (slot_of(key_of(Kind::listed)) == key_of(Kind::listed)) return;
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
        write_once(Kind::seen_library);
      }
    }
    close(folder);
    write_once(Kind::listed);
  }
};

void with_entry(int folder, std::string_view path, const auto& use) {
  Entry* const entry = map_one<Entry>(MAP_PRIVATE);
  if (entry == nullptr) {
    notebook->has_gap = true;
    return;
  }
  if (entry->locate(folder, path)) use(*entry);
  munmap(entry, sizeof(Entry));
}

// Those have a comparison of their own.
bool is_code(int descriptor) {
  std::array<char, SELFMAG> mark{};
  return pread(descriptor, mark.data(), mark.size(), 0) > 0 &&
         std::string_view(mark.data(), SELFMAG) == ELFMAG;
}

}  // namespace

bool open_file_notebook() {
  const char* const named = variable(launch::file_notes_variable);
  if (named == nullptr) return false;
  const std::string folder = std::string(named) + '/';
  struct stat start {};
  if (!stat_unwatched(AT_FDCWD, (folder + launch::start_of_run_file).c_str(), start)) return false;
  notebook = map_one<Notebook>(MAP_SHARED);
  if (notebook == nullptr) return false;
  std::random_device dice;
  (folder + std::to_string(std::uniform_int_distribution<std::uint64_t>()(dice)))
      .copy(notebook->file.data(), PATH_MAX - 1);
  notebook->began_at = launch::nanoseconds_of(start.st_mtim);
  notebook->earlier_faults = faults_of_children();
  return true;
}

void note_opened_for_reading(int folder, const char* path, int descriptor) {
  struct stat file {};
  if (fstat(descriptor, &file) != 0) return;
  if (S_ISDIR(file.st_mode)) with_entry(folder, path, [](Entry& entry) { entry.write_listing(); });
  if (!S_ISREG(file.st_mode) || !is_older_than_run(file) || is_code(descriptor)) return;
  with_entry(folder, path, [&](Entry& entry) {
    if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDWR) entry.write_once(Kind::writable);
    entry.write_reading(descriptor, file);
  });
}

void note_listing(const char* path, bool is_pattern) {
  const std::string_view text = path;
  with_entry(AT_FDCWD, is_pattern ? text.substr(0, text.rfind('/') + 1) : text,
             [](Entry& entry) { entry.write_listing(); });
}

void note_absence(int folder, const char* path) {
  if (launch::has_name_of_library(path))
    with_entry(folder, path, [](Entry& entry) { entry.write_once(Kind::no_library); });
}

void note_coming_change(int folder, const char* path) {
  if (struct stat file{}; stat_unwatched(folder, path, file) && is_older_than_run(file))
    with_entry(folder, path, [](Entry& entry) { entry.write_once(Kind::changed); });
}

// The job may have looked for it in vain, and then built it. A checkpoint lists it too, but emitted files do
// not.
void note_loaded_library(const char* path) {
  if (notebook == nullptr) return;
  with_entry(AT_FDCWD, path, [&](Entry& entry) {
    entry.write_once(Kind::seen_library);
    const int library = open_unwatched(path, O_RDONLY);
    if (library < 0) return;
    if (struct stat file{}; fstat(library, &file) == 0 && is_older_than_run(file))
      entry.write_reading(library, file);
    close(library);
  });
}

void note_children() {
  if (notebook == nullptr) return;
  if (const long faults = faults_of_children(); faults != 0 && faults != notebook->earlier_faults)
    with_entry(AT_FDCWD, "/", [](Entry& entry) { entry.write_once(Kind::had_child); });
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
