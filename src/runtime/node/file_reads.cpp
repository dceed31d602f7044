#include "runtime/node/file_reads.hpp"

#include <pthread.h>

#include <atomic>
#include <cstdio>

#include "base/environment.hpp"
#include "runtime/node/replaced_calls.hpp"

// The C library's other name for fopen(), which a program that is wholly static has too.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" std::FILE* _IO_fopen(const char* path, const char* mode);

namespace troth::runtime {
namespace {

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

std::uint64_t changer_key(std::uint64_t name) { return ~name - 1; }
// That many outlines of the path have been noted.
std::uint64_t looker_key(std::uint64_t name, std::uint64_t count) { return name + count; }

void note_changed(const launch::ReadNotes& notes, const char* path) {
  const std::uint64_t name = key_of(path);
  if (!is_known(changer_key(name)) && is_known(looker_key(name, 1))) notes.note_change(path);
  remember(changer_key(name));
}

bool is_own(const char* path) {
  if (is_known(maker_key(key_of(path)))) return true;
  // mkstemp() and its kin were given this.
  constexpr std::string_view blanks = "XXXXXX";
  const std::string_view whole = path;
  launch::PathBuffer pattern;
  if (whole.size() < blanks.size() || whole.size() >= pattern.size()) return false;
  *fmt::format_to(pattern.data(), "{}{}", whole.substr(0, whole.size() - blanks.size()), blanks) = 0;
  return is_known(maker_key(key_of(pattern.data())));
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
  launch::PathBuffer start;
  if (*path == '/') return path;
  if (launch::join_path(room, launch::target_of(folder, start), path)) return room.data();
  notes.note_unknown();
  return "";
}

// Calls visit(notes, whole path), unless this process has made that path or it does not count.
void with_outside_path(int folder, const char* path, const auto& visit) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || path == nullptr || *path == 0) return;
  launch::PathBuffer whole;
  path = whole_path(*notes, folder, path, whole);
  // A link in the job's own folder may lead out of it. Those of the kernel lead to what is open already.
  const std::string_view text = path;
  if (!notes->counts(path) && !text.starts_with("/proc/") && !text.starts_with("/dev/"))
    path = launch::target_of(path, whole).data();
  if (notes->counts(path) && !is_known(key_of(path))) visit(*notes, path);
}

[[gnu::noinline]] void note_file(const launch::ReadNotes& notes, int descriptor, int folder, const char* path,
                                 int flags) {
  launch::PathBuffer whole;
  path = whole_path(notes, folder, path, whole);
  // A link in the job's own folder may lead out of it.
  if (!notes.counts(path) && descriptor >= 0) path = launch::target_of(descriptor, whole).data();
  if (!notes.counts(path)) return;
  const std::uint64_t name = key_of(path);
  if ((flags & (O_WRONLY | O_TRUNC | O_EXCL)) != 0 && descriptor >= 0) note_changed(notes, path);
  if ((flags & (O_TRUNC | O_EXCL)) != 0 && descriptor >= 0) remember(name);
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 || is_known(name)) return;
  struct stat file {};
  fstat(descriptor, &file);
  const std::array<std::int64_t, 4> marks{static_cast<std::int64_t>(file.st_ino), file.st_size,
                                          file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  const std::uint64_t version = XXH3_64bits_withSeed(marks.data(), sizeof marks, name);
  if (is_known(version)) return;
  notes.note_file(path, descriptor >= 0 ? launch::state_of(descriptor) : launch::absent_file,
                  origin_of(path, file));
  remember(version);
}

// Returns `descriptor`, which is negative if the file could not be opened.
int note_opened(int descriptor, int folder, const char* path, int flags) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || path == nullptr || *path == 0 || (flags & O_TMPFILE) == O_TMPFILE) return descriptor;
  const int before = errno;
  if ((flags & O_PATH) != 0) {
    note_look(folder, path);
  } else {
    note_file(*notes, descriptor, folder, path, flags);
  }
  errno = before;
  return descriptor;
}

std::FILE* note_opened(std::FILE* stream, const char* path, const char* mode) {
  const int access = *mode == 'r' || std::strchr(mode, '+') != nullptr ? O_RDONLY : O_WRONLY;
  note_opened(stream != nullptr ? fileno(stream) : -1, AT_FDCWD, path, access | (*mode == 'w' ? O_TRUNC : 0));
  return stream;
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

void note_look(int folder, const char* path) {
  with_outside_path(folder, path, [](const launch::ReadNotes& notes, const char* whole) {
    // No later job can match a file that keeps changing, so a few of its outlines are enough.
    constexpr std::uint64_t most_outlines = 4;
    const std::uint64_t name = key_of(whole);
    if (is_known(looker_key(name, most_outlines))) return;
    const launch::FileState outline = launch::outline_at(whole);
    if (is_known(name ^ (outline << 8))) return;
    struct stat file {};
    launch::stat_unseen(whole, file);
    notes.note_look(whole, outline, origin_of(whole, file));
    remember(name ^ (outline << 8));
    std::uint64_t count = 1;
    while (is_known(looker_key(name, count))) ++count;
    remember(looker_key(name, count));
    if (is_known(changer_key(name))) notes.note_change(whole);
  });
}

void note_making(int folder, const char* path) {
  with_outside_path(folder, path, [](const launch::ReadNotes& notes, const char* whole) {
    if (launch::outline_at(whole) != launch::absent_file) return;
    notes.withdraw_look(whole);
    remember(maker_key(key_of(whole)));
  });
}

void note_renaming(int old_folder, const char* old_path, int new_folder, const char* new_path) {
  bool is_from_outside = false;
  with_outside_path(old_folder, old_path, [&](const launch::ReadNotes& notes, const char* whole) {
    is_from_outside = !is_own(whole);
    struct stat file {};
    launch::stat_unseen(whole, file);
    if (is_from_outside) notes.note_file(whole, launch::state_at(whole), origin_of(whole, file));
  });
  if (!is_from_outside) note_making(new_folder, new_path);
  note_change(new_folder, new_path);
}

void note_change(int folder, const char* path) { with_outside_path(folder, path, note_changed); }

void note_reopening(const char* path, const char* mode) {
  if (*mode == 'w' || (*mode == 'a' && std::strchr(mode, '+') == nullptr)) return note_change(AT_FDCWD, path);
  with_outside_path(AT_FDCWD, path, [](const launch::ReadNotes& notes, const char* whole) {
    notes.note_file(whole, launch::state_at(whole), launch::Origin::outside);
  });
}

// A mode is passed in a register, so one that a caller leaves out is only a number that nothing uses.
int own_openat(int folder, const char* path, int flags, mode_t mode) TROTH_REPLACES("openat");
int own_openat(int folder, const char* path, int flags, mode_t mode) {
  const long descriptor = library_openat != nullptr
                              ? library_openat(folder, path, flags, mode)
                              : launch::call_unseen(SYS_openat, folder, path, flags, mode);
  return note_opened(static_cast<int>(descriptor), folder, path, flags);
}

int own_open(const char* path, int flags, mode_t mode) TROTH_REPLACES("open");
int own_open(const char* path, int flags, mode_t mode) {
  const long descriptor = library_open != nullptr
                              ? library_open(path, flags, mode)
                              : launch::call_unseen(SYS_openat, AT_FDCWD, path, flags, mode);
  return note_opened(static_cast<int>(descriptor), AT_FDCWD, path, flags);
}

std::FILE* own_fopen(const char* path, const char* mode) TROTH_REPLACES("fopen");
std::FILE* own_fopen(const char* path, const char* mode) {
  return note_opened((library_fopen != nullptr ? library_fopen : _IO_fopen)(path, mode), path, mode);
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
