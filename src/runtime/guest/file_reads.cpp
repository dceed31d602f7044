#include "runtime/guest/file_reads.hpp"

#include <pthread.h>

#include <atomic>
#include <cstdio>
#include <limits>

#include "base/environment.hpp"
#include "runtime/guest/replaced_calls.hpp"
#include "runtime/guest/written_files.hpp"

// The C library's other name for fopen(), which a program that is wholly static has too.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" std::FILE* _IO_fopen(const char* path, const char* mode);

namespace troth::runtime {
namespace {

using launch::OwnChanges;
using launch::Sight;

// Hashes of the files that have been noted, and of the paths that this process has made. To forget one only
// costs a note.
constinit std::array<std::atomic<std::uint64_t>, 16384> known{};

constinit std::atomic<bool> is_paused{false};
constinit pthread_t paused_thread{};

constinit timespec program_began{std::numeric_limits<time_t>::max(), 0};

std::atomic<std::uint64_t>& slot_of(std::uint64_t key) { return known.at(key % known.size()); }

bool is_known(std::uint64_t key) { return slot_of(key).load() == key; }
void remember(std::uint64_t key) { slot_of(key).store(key); }
std::uint64_t key_of(const char* path) { return XXH3_64bits(path, std::strlen(path)); }

// For a path that this process has made, though it cannot tell what is in it.
std::uint64_t maker_key(std::uint64_t name) { return ~name; }

// For a folder whose time has been noted.
std::uint64_t timer_key(std::string_view path) { return ~OwnChanges::name_of(path) - 1; }
// That many states of the path have been noted.
std::uint64_t looker_key(std::uint64_t name, std::uint64_t count) { return name + count; }

bool is_own(const char* path) {
  launch::PathBuffer room;
  return is_known(maker_key(key_of(path))) || is_known(maker_key(key_of(launch::pattern_of(path, room))));
}

// Requires: there was nothing at the path.
void note_made(const launch::ReadNotes& notes, const char* path) {
  if (!is_known(maker_key(key_of(path)))) notes.note_made(path);
  remember(maker_key(key_of(path)));
}

// `file` is empty if there is none.
launch::Origin origin_of(const char* path, const struct stat& file) {
  if (is_own(path)) return launch::Origin::own;
  return std::pair(file.st_ctim.tv_sec, file.st_ctim.tv_nsec) >=
                 std::pair(program_began.tv_sec, program_began.tv_nsec)
             ? launch::Origin::recent
             : launch::Origin::outside;
}

// "" if it is too long.
const char* whole_path(const launch::ReadNotes& notes, int folder, const char* path,
                       launch::PathBuffer& room) {
  if (*path == '/') return path;
  launch::PathBuffer start;
  if (launch::join_path(room, launch::target_of(folder, start), path)) return room.data();
  notes.note_unknown();
  return "";
}

// Calls visit(notes, whole path), unless that does not count.
void with_counted_path(int folder, const char* path, const auto& visit) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || path == nullptr || *path == 0) return;
  launch::PathBuffer whole;
  path = whole_path(*notes, folder, path, whole);
  // A link in the job's own folder may lead out of it. Those of the kernel lead to what is open already.
  const std::string_view text = path;
  if (!notes->counts(path) && !text.starts_with("/proc/") && !text.starts_with("/dev/"))
    path = launch::target_of(path, whole).data();
  if (notes->counts(path)) visit(*notes, path);
}

// The same, unless this process has written the file from its start.
void with_outside_path(int folder, const char* path, const auto& visit) {
  with_counted_path(folder, path, [&](const launch::ReadNotes& notes, const char* whole) {
    if (!is_known(key_of(whole))) visit(notes, whole);
  });
}

// Before a call that will leave the path so.
void note_outcome(int folder, const char* path, launch::Version version) {
  with_counted_path(folder, path, [&](const launch::ReadNotes& notes, const char* whole) {
    const OwnChanges changes(notes);
    const OwnChanges::Change change = changes.begin(whole);
    changes.leave(change, version);
    changes.end(change);
  });
}

int descriptor_of(int descriptor) { return descriptor; }
int descriptor_of(std::FILE* stream) { return stream != nullptr ? fileno(stream) : -1; }

bool can_write(int flags) {
  return (flags & (O_ACCMODE | O_CREAT)) != 0 && (flags & O_TMPFILE) != O_TMPFILE && (flags & O_PATH) == 0;
}
bool can_write(const char* mode) { return *mode != 'r' || std::strchr(mode, '+') != nullptr; }

// Calls open_file(), which returns a descriptor that can write, or -1.
[[gnu::noinline]] void open_noted(const launch::ReadNotes& notes, const char* path, const auto& open_file) {
  const OwnChanges changes(notes);
  const bool is_new = launch::version_at(path) == launch::Version{};
  const std::string_view whole = path;
  const launch::PathBuffer parent;
  whole.copy(parent.data(), std::min(whole.rfind('/'), launch::PathBuffer::size() - 1));
  const OwnChanges::Change entry =
      is_new && is_known(timer_key(parent.data())) ? changes.begin(parent.data()) : OwnChanges::Change{};
  const OwnChanges::Change change = changes.begin(path);
  const int descriptor = open_file();
  changes.leave_written(entry, [&] { return launch::version_at(parent.data()); });
  changes.end(entry);
  changes.leave_written(change, [&] { return launch::version_at(path); });
  if (descriptor < 0) return changes.end(change);
  note_writer(changes, descriptor, change);
  if (is_new) notes.note_made(path);
}

// Returns open_file(), which is a descriptor or a stream.
template <class Open>
[[gnu::noinline]] auto open_to_write(int folder, const char* path, const Open& open_file) {
  std::optional<decltype(open_file())> opened;
  int cause = errno;
  with_counted_path(folder, path, [&](const launch::ReadNotes& notes, const char* whole) {
    open_noted(notes, whole, [&] {
      errno = cause;
      opened = open_file();
      cause = errno;
      return descriptor_of(*opened);
    });
  });
  errno = cause;
  return opened ? *opened : open_file();
}

// The same, at no cost to a job without notes.
auto open_to(bool writes, int folder, const char* path, const auto& open_file) {
  return writes && read_notes() ? open_to_write(folder, path, open_file) : open_file();
}

[[gnu::noinline]] void note_file(const launch::ReadNotes& notes, int descriptor, int folder, const char* path,
                                 int flags) {
  launch::PathBuffer whole;
  path = whole_path(notes, folder, path, whole);
  // A link in the job's own folder may lead out of it.
  if (!notes.counts(path) && descriptor >= 0) path = launch::target_of(descriptor, whole).data();
  if (!notes.counts(path)) return;
  const std::uint64_t name = key_of(path);
  if ((flags & (O_TRUNC | O_EXCL)) != 0 && descriptor >= 0) {
    remember(name);
    launch::PathBuffer target;  // by which fstat() is noted
    remember(key_of(launch::target_of(descriptor, target).data()));
  }
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 || is_known(name)) return;
  struct stat file {};
  launch::stat_unseen(descriptor, file);
  const std::array<std::int64_t, 4> marks{static_cast<std::int64_t>(file.st_ino), file.st_size,
                                          file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  const std::uint64_t version = XXH3_64bits_withSeed(marks.data(), sizeof marks, name);
  if (is_known(version)) return;
  notes.note_path(path, Sight::contents, descriptor >= 0 ? launch::state_of(descriptor) : launch::absent_file,
                  origin_of(path, file));
  remember(version);
}

// Returns `descriptor`, which is negative if the file could not be opened.
int note_opened(int descriptor, int folder, const char* path, int flags) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || path == nullptr || *path == 0 || (flags & O_TMPFILE) == O_TMPFILE) return descriptor;
  const int before = errno;
  if ((flags & O_PATH) != 0) {
    note_look(folder, path, false);
  } else {
    note_file(*notes, descriptor, folder, path, flags);
  }
  errno = before;
  return descriptor;
}

std::FILE* note_opened(std::FILE* stream, const char* path, const char* mode) {
  const int access = *mode == 'r' || std::strchr(mode, '+') != nullptr ? O_RDONLY : O_WRONLY;
  note_opened(descriptor_of(stream), AT_FDCWD, path, access | (*mode == 'w' ? O_TRUNC : 0));
  return stream;
}

// No later job can match a file that keeps changing, so a few of its states are enough.
void note_sight(const launch::ReadNotes& notes, const char* path, Sight sight) {
  constexpr std::uint64_t most_states = 4;
  const std::uint64_t name = key_of(path) ^ static_cast<std::uint64_t>(sight) << 32U;
  if (is_known(looker_key(name, most_states))) return;
  if (!is_known(looker_key(name, 1))) OwnChanges(notes).follow(path);
  const launch::FileState state = launch::state_at(path, sight);
  if (is_known(name ^ (state << 8))) return;
  struct stat file {};
  launch::stat_unseen(path, file);
  notes.note_path(path, sight, state, origin_of(path, file));
  remember(name ^ (state << 8));
  std::uint64_t count = 1;
  while (is_known(looker_key(name, count))) ++count;
  remember(looker_key(name, count));
}

// These are null until the program's constructors begin, and in a program that is wholly static.
int (*library_open)(const char*, int, ...) = nullptr;
int (*library_openat)(int, const char*, int, ...) = nullptr;
std::FILE* (*library_fopen)(const char*, const char*) = nullptr;
DIR* (*library_opendir)(const char*) = nullptr;

[[gnu::constructor(101)]] void prepare_to_note() {
  clock_gettime(CLOCK_REALTIME_COARSE, &program_began);  // the clock that stamps files
  library_open = replaced<int(const char*, int, ...)>("open");
  library_openat = replaced<int(int, const char*, int, ...)>("openat");
  library_fopen = replaced<std::FILE*(const char*, const char*)>("fopen");
  library_opendir = replaced<DIR*(const char*)>("opendir");
}

}  // namespace

std::optional<launch::ReadNotes> read_notes() {
  // The program may clear its environment.
  static constinit std::atomic<const char*> folder{nullptr};
  if (folder.load() == nullptr && environ != nullptr) {
    const char* const named = variable(launch::reads_variable);
    folder.store(named != nullptr ? named : "");
  }
  if (is_paused.load() && pthread_equal(paused_thread, pthread_self()) != 0) return std::nullopt;
  const char* const found = folder.load();
  return found != nullptr && *found != 0 ? std::optional(launch::ReadNotes(found)) : std::nullopt;
}

void without_notes(void (*work)()) {
  paused_thread = pthread_self();
  is_paused.store(true);
  work();
  is_paused.store(false);
}

void note_look(int folder, const char* path, bool tells_time) {
  with_outside_path(folder, path, [&](const launch::ReadNotes& notes, const char* whole) {
    note_sight(notes, whole, Sight::outline);
    begin_changes_of_writers(OwnChanges(notes), whole);
    if (!tells_time || launch::version_at(whole) == launch::Version{}) return;
    note_sight(notes, whole, Sight::size_and_time);
    if (launch::is_folder(whole)) remember(timer_key(whole));
  });
}

void note_look(int descriptor) {
  launch::PathBuffer room;
  const std::string_view path = launch::target_of(descriptor, room);
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (notes && notes->counts(path) && !is_own(path.data())) note_look(AT_FDCWD, path.data(), true);
}

// The size of a file that can be read has been noted with its contents.
void note_telling(int descriptor) {
  if ((fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_WRONLY) note_look(descriptor);
}

void note_making(int folder, const char* path) {
  with_outside_path(folder, path, [](const launch::ReadNotes& notes, const char* whole) {
    if (launch::outline_at(whole) != launch::absent_file) return;
    notes.withdraw_look(whole);
    note_made(notes, whole);
  });
}

void note_removal(int folder, const char* path) { note_outcome(folder, path, {}); }

void note_renaming(int old_folder, const char* old_path, int new_folder, const char* new_path, bool stays) {
  // What is read under a name that does not count is never noted.
  bool is_followed = false;
  with_counted_path(new_folder, new_path, [&](const launch::ReadNotes&, const char*) { is_followed = true; });
  struct stat file {};
  const bool exists = launch::call_unseen(SYS_newfstatat, old_folder, old_path, &file, 0) == 0;
  const bool is_moved = is_followed && !stays && !S_ISDIR(file.st_mode);
  if (is_moved && !exists) return note_look(old_folder, old_path, false);
  bool is_from_outside = false;
  with_outside_path(old_folder, old_path, [&](const launch::ReadNotes& notes, const char* whole) {
    is_from_outside = !is_own(whole);
    if (!is_from_outside) return;
    if (is_moved) OwnChanges(notes).follow(whole);
    begin_changes_of_writers(OwnChanges(notes), whole);
    notes.note_path(whole, is_moved ? Sight::moved : Sight::contents, launch::state_at(whole),
                    origin_of(whole, file));
  });
  if (!exists) return;
  with_outside_path(new_folder, new_path, [&](const launch::ReadNotes& notes, const char* whole) {
    if (!is_from_outside && launch::outline_at(whole) == launch::absent_file) note_made(notes, whole);
  });
  note_outcome(new_folder, new_path, launch::version_of(file));
  if (!stays) note_removal(old_folder, old_path);
}

void note_reopening(const char* path, const char* mode, std::FILE* stream) {
  if (*mode == 'r' || (*mode == 'a' && std::strchr(mode, '+') != nullptr)) {
    with_outside_path(AT_FDCWD, path, [](const launch::ReadNotes& notes, const char* whole) {
      notes.note_path(whole, Sight::contents, launch::state_at(whole), launch::Origin::outside);
    });
  }
  // The stream keeps its descriptor.
  with_counted_path(AT_FDCWD, path, [&](const launch::ReadNotes& notes, const char* whole) {
    const OwnChanges changes(notes);
    if (can_write(mode)) note_writer(changes, descriptor_of(stream), changes.begin(whole));
  });
}

// A mode is passed in a register, so one that a caller leaves out is only a number that nothing uses.
int own_openat(int folder, const char* path, int flags, mode_t mode) TROTH_REPLACES("openat");
int own_openat(int folder, const char* path, int flags, mode_t mode) {
  const int descriptor = open_to(can_write(flags), folder, path, [&] {
    return library_openat != nullptr
               ? library_openat(folder, path, flags, mode)
               : static_cast<int>(launch::call_unseen(SYS_openat, folder, path, flags, mode));
  });
  return note_opened(descriptor, folder, path, flags);
}

int own_open(const char* path, int flags, mode_t mode) TROTH_REPLACES("open");
int own_open(const char* path, int flags, mode_t mode) {
  const int descriptor = open_to(can_write(flags), AT_FDCWD, path, [&] {
    return library_open != nullptr
               ? library_open(path, flags, mode)
               : static_cast<int>(launch::call_unseen(SYS_openat, AT_FDCWD, path, flags, mode));
  });
  return note_opened(descriptor, AT_FDCWD, path, flags);
}

std::FILE* own_fopen(const char* path, const char* mode) TROTH_REPLACES("fopen");
std::FILE* own_fopen(const char* path, const char* mode) {
  const auto open_file = [&] { return (library_fopen != nullptr ? library_fopen : _IO_fopen)(path, mode); };
  return note_opened(open_to(can_write(mode), AT_FDCWD, path, open_file), path, mode);
}

DIR* own_opendir(const char* path) TROTH_REPLACES("opendir");
DIR* own_opendir(const char* path) {
  if (library_opendir == nullptr) {
    const int descriptor = own_open(path, O_RDONLY | O_DIRECTORY | O_CLOEXEC, 0);
    return descriptor >= 0 ? fdopendir(descriptor) : nullptr;
  }
  DIR* const folder = library_opendir(path);
  note_opened(folder != nullptr ? dirfd(folder) : -1, AT_FDCWD, path, O_RDONLY);
  return folder;
}

bool sees_opens_of_libraries() { return dlsym(RTLD_DEFAULT, "fopen") == reinterpret_cast<void*>(own_fopen); }

// The names for large files, and those of _FORTIFY_SOURCE.
int own_open64(const char*, int, mode_t) TROTH_ALSO_REPLACES("open64", "open");
int own_open_2(const char*, int, mode_t) TROTH_ALSO_REPLACES("__open_2", "open");
int own_open64_2(const char*, int, mode_t) TROTH_ALSO_REPLACES("__open64_2", "open");
int own_openat64(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("openat64", "openat");
int own_openat_2(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("__openat_2", "openat");
int own_openat64_2(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("__openat64_2", "openat");
std::FILE* own_fopen64(const char*, const char*) TROTH_ALSO_REPLACES("fopen64", "fopen");

}  // namespace troth::runtime
