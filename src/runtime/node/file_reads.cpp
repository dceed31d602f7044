#include "runtime/node/file_reads.hpp"

#include <atomic>

#include "launch/named_reads.hpp"
#include "runtime/node/replaced_calls.hpp"

// The C library's other name for fopen(), which a program that is wholly static has too.
// NOLINTNEXTLINE(bugprone-reserved-identifier,cert-dcl37-c,cert-dcl51-cpp,readability-identifier-naming)
extern "C" std::FILE* _IO_fopen(const char* path, const char* mode);

namespace troth::runtime {
namespace {

// Hashes of the files that have been noted, and of the paths that this process has made. To forget one only
// costs a note.
constinit std::array<std::atomic<std::uint64_t>, 16384> known{};

constinit timespec program_began{std::numeric_limits<time_t>::max(), 0};

std::atomic<std::uint64_t>& slot_of(std::uint64_t key) { return known.at(key % known.size()); }

// The path that a descriptor was opened by, or "".
std::string_view target_of(int descriptor, launch::PathBuffer& room) {
  std::array<char, 32> link{"/proc/self/cwd"};
  if (descriptor != AT_FDCWD) *fmt::format_to(link.data(), "/proc/self/fd/{}", descriptor) = 0;
  room.at(std::max<ssize_t>(readlink(link.data(), room.data(), room.size() - 1), 0)) = 0;
  return room.data();
}

[[gnu::noinline]] void note_file(const launch::ReadNotes& notes, int descriptor, int folder, const char* path,
                                 int flags) {
  launch::PathBuffer start;
  launch::PathBuffer whole;
  if (*path != '/') {
    if (!launch::join_path(whole, target_of(folder, start), path)) return notes.note_unknown();
    path = whole.data();
  }
  // A link in the job's own folder may lead out of it.
  if (!notes.counts(path) && descriptor >= 0) path = target_of(descriptor, whole).data();
  if (!notes.counts(path)) return;
  const std::uint64_t name = XXH3_64bits(path, std::strlen(path));
  if ((flags & (O_TRUNC | O_EXCL)) != 0 && descriptor >= 0) slot_of(name).store(name);
  if ((flags & O_ACCMODE) == O_WRONLY || (flags & (O_TRUNC | O_EXCL)) != 0 || slot_of(name).load() == name)
    return;
  struct stat file {};
  fstat(descriptor, &file);
  const std::array<std::int64_t, 4> marks{static_cast<std::int64_t>(file.st_ino), file.st_size,
                                          file.st_ctim.tv_sec, file.st_ctim.tv_nsec};
  const std::uint64_t version = XXH3_64bits_withSeed(marks.data(), sizeof marks, name);
  if (slot_of(version).load() == version) return;
  const bool is_new = std::pair(file.st_ctim.tv_sec, file.st_ctim.tv_nsec) >=
                      std::pair(program_began.tv_sec, program_began.tv_nsec);
  notes.note_file(path, descriptor >= 0 ? launch::state_of(descriptor) : launch::absent_file, is_new);
  slot_of(version).store(version);
}

// Returns `descriptor`, which is negative if the file could not be opened.
int note_opened(int descriptor, int folder, const char* path, int flags) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || path == nullptr || *path == 0 || (flags & O_PATH) != 0 || (flags & O_TMPFILE) == O_TMPFILE)
    return descriptor;
  const int before = errno;
  note_file(*notes, descriptor, folder, path, flags);
  errno = before;
  return descriptor;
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
  const char* const found = folder.load();
  return found != nullptr && *found != 0 ? std::optional(launch::ReadNotes(found)) : std::nullopt;
}

std::FILE* note_opened(std::FILE* stream, const char* path, const char* mode) {
  const int access = *mode == 'r' || std::strchr(mode, '+') != nullptr ? O_RDONLY : O_WRONLY;
  note_opened(stream != nullptr ? fileno(stream) : -1, AT_FDCWD, path, access | (*mode == 'w' ? O_TRUNC : 0));
  return stream;
}

void note_command(const char* command, const char* const* arguments) noexcept {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes || command == nullptr) return;
  try {
    launch::NamedReads named(*notes);
    named.note(command);
    for (; arguments != nullptr && *arguments != nullptr; ++arguments) named.note(*arguments);
  } catch (const std::exception&) {
    notes->note_unknown();
  }
}

// A mode is passed in a register, so one that a caller leaves out is only a number that nothing uses.
int own_openat(int folder, const char* path, int flags, mode_t mode) TROTH_REPLACES("openat");
int own_openat(int folder, const char* path, int flags, mode_t mode) {
  const long descriptor = library_openat != nullptr ? library_openat(folder, path, flags, mode)
                                                    : syscall(SYS_openat, folder, path, flags, mode);
  return note_opened(static_cast<int>(descriptor), folder, path, flags);
}

int own_open(const char* path, int flags, mode_t mode) TROTH_REPLACES("open");
int own_open(const char* path, int flags, mode_t mode) {
  const long descriptor = library_open != nullptr ? library_open(path, flags, mode)
                                                  : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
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

// The names for large files, and those of _FORTIFY_SOURCE.
int own_open64(const char*, int, mode_t) TROTH_ALSO_REPLACES("open64", "open");
int own_open_2(const char*, int, mode_t) TROTH_ALSO_REPLACES("__open_2", "open");
int own_open64_2(const char*, int, mode_t) TROTH_ALSO_REPLACES("__open64_2", "open");
int own_openat64(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("openat64", "openat");
int own_openat_2(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("__openat_2", "openat");
int own_openat64_2(int, const char*, int, mode_t) TROTH_ALSO_REPLACES("__openat64_2", "openat");
std::FILE* own_fopen64(const char*, const char*) TROTH_ALSO_REPLACES("fopen64", "fopen");

}  // namespace troth::runtime
