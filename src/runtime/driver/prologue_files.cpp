#include "runtime/driver/prologue_files.hpp"

#include <dirent.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <xxhash.h>

#include <algorithm>
#include <cstdarg>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <optional>

#include "base/whole_file.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/seeks.hpp"
#include "runtime/task/process_domain.hpp"

namespace troth::runtime {
namespace {

using Source = FileCall::Source;

// Of all files together. With the rest of the record, they must fit in an input that each machine copies.
constexpr std::size_t most_copied_bytes = std::size_t{32} << 20;

struct Log {
  int descriptor;
  std::pair<dev_t, ino_t> stand_in;
  std::string path;
};

struct Journal {
  std::mutex mutex;
  std::vector<FileCall> recorded;
  std::size_t copied_bytes = 0;
  std::map<std::pair<std::string, std::string>, std::deque<FileCall>> to_repeat;
  std::vector<Log> logs;
  void (*refuse)(const std::string&) = nullptr;  // null in the driver
};

constinit std::atomic<Journal*> journal{nullptr};  // never destroyed, since another thread may be using it

// Each machine has its own of these.
bool describes_machine(std::string_view path) {
  const auto is_below = [path](std::initializer_list<std::string_view> folders) {
    return std::ranges::any_of(folders, [path](std::string_view each) { return path.starts_with(each); });
  };
  return is_below({"/proc/", "/sys/", "/dev/"}) &&
         !is_below({"/proc/self/fd/", "/dev/fd/", "/dev/shm/", "/dev/tty"});
}

// One call of the program's. The calls that are made on its behalf are not watched.
class Watch {
 public:
  Watch(const char* function, const char* path) : function_(function), path_(path) {
    if (journal.load(std::memory_order_relaxed) == nullptr || is_inside || path == nullptr) return;
    // A program may choose between a driver and troth::run.
    if (ProcessDomain::get() != nullptr) journal.store(nullptr);
    if (!describes_machine(path)) journal_ = journal.load();
    is_inside = journal_ != nullptr;
  }
  ~Watch() { is_inside = is_inside && journal_ == nullptr; }
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  // The driver's, in a process that repeats it.
  [[nodiscard]] std::optional<FileCall> earlier() const {
    if (journal_ == nullptr) return std::nullopt;
    const std::lock_guard hold(journal_->mutex);
    const auto found = journal_->to_repeat.find({function_, path_});
    if (found == journal_->to_repeat.end() || found->second.empty()) return std::nullopt;
    FileCall call = std::move(found->second.front());
    found->second.pop_front();
    return call;
  }

  // `describe` fills in the record of a call that has succeeded.
  template <class Describe>
  void note(bool has_succeeded, const Describe& describe) const {
    if (journal_ == nullptr || journal_->refuse != nullptr) return;
    const int cause = errno;
    FileCall call{function_, path_, has_succeeded ? 0 : cause};
    const std::lock_guard hold(journal_->mutex);
    if (has_succeeded) describe(call, *journal_);
    journal_->recorded.push_back(std::move(call));
    errno = cause;
  }

  void note_log(int descriptor) const {
    std::error_code removed;
    const std::lock_guard hold(journal_->mutex);
    journal_->logs.push_back({descriptor, file_of(descriptor), std::filesystem::absolute(path_, removed)});
  }

  [[noreturn]] void refuse(std::string_view why) const {
    journal_->refuse(
        fmt::format("the program opens '{}' before it makes its driver, and {}; open it later, and pass what "
                    "tasks need as "
                    "arguments",
                    path_, why));
    std::abort();
  }

 private:
  static inline thread_local bool is_inside = false;
  const char* function_;
  const char* path_;
  Journal* journal_ = nullptr;
};

int outcome_of(const FileCall& call) {
  if (call.error != 0) errno = call.error;
  return call.error != 0 ? -1 : 0;
}

// A file's size and time, or the names in a folder.
std::string stamp_of(const std::string& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return "";
  if (!S_ISDIR(status.st_mode))
    return fmt::format("{} {}.{}", status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  std::uint64_t sum = 0;
  std::error_code unread;
  for (std::filesystem::directory_iterator each(path, unread), end; each != end; each.increment(unread)) {
    const std::string name = each->path().filename();
    sum += XXH3_64bits(name.data(), name.size());
  }
  return std::to_string(sum);
}

void describe_open(FileCall& call, Journal& all, int descriptor, int flags) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0 || (flags & O_PATH) != 0 || (flags & O_TMPFILE) == O_TMPFILE) return;
  const bool reads = (flags & O_ACCMODE) != O_WRONLY;
  if (S_ISREG(status.st_mode) && !reads) {
    call.source = (flags & (O_APPEND | O_TRUNC | O_EXCL)) != 0 ? Source::log : Source::copy;
    return;
  }
  if (S_ISREG(status.st_mode) && all.copied_bytes + status.st_size <= most_copied_bytes) {
    call.bytes.resize(status.st_size);
    if (pread(descriptor, call.bytes.data(), call.bytes.size(), 0) == status.st_size) {
      all.copied_bytes += call.bytes.size();
      call.source = Source::copy;
      return;
    }
  }
  if (S_ISREG(status.st_mode) || (flags & O_DIRECTORY) != 0) {
    std::error_code unnamed;
    call.source = Source::in_place;
    call.bytes = std::filesystem::read_symlink(path_of(descriptor), unnamed);
    call.stamp = stamp_of(path_of(descriptor));
  } else if (reads && (S_ISFIFO(status.st_mode) || isatty(descriptor) != 0)) {
    call.source = Source::none;
  }
}

// `open(path, dropped_flags)` returns what the program is to get, or `failure`.
template <class Opened, class Open, class DescriptorOf>
Opened open_as_driver(const char* path, int flags, Opened failure, const Open& open,
                      const DescriptorOf& descriptor_of) {
  const Watch watch("open", path);
  const std::optional<FileCall> call = watch.earlier();
  if (!call || (call->error == 0 && call->source == Source::own)) {
    Opened opened = open(path, 0);
    watch.note(opened != failure,
               [&](FileCall& made, Journal& all) { describe_open(made, all, descriptor_of(opened), flags); });
    return opened;
  }
  if (outcome_of(*call) != 0) return failure;
  constexpr int of_new_files = O_TRUNC | O_EXCL | O_NOFOLLOW | O_DIRECT;
  if (call->source == Source::none) watch.refuse("only one process can read a pipe or a terminal");
  if (call->source == Source::in_place) {
    if (stamp_of(call->bytes) == call->stamp) return open(call->bytes.c_str(), of_new_files);
    watch.refuse(
        fmt::format("a process that runs tasks does not find {} as it was then (folders, and files "
                    "beyond {} MiB in all, are not sent)",
                    call->bytes, most_copied_bytes >> 20));
  }
  const int copy = memfd_create("prologue", MFD_CLOEXEC);
  const bool is_whole = write(copy, call->bytes.data(), call->bytes.size()) == std::ssize(call->bytes);
  Opened opened = is_whole ? open(path_of(copy).c_str(), of_new_files) : failure;
  if (opened == failure) watch.refuse("a process that runs tasks cannot make its copy");
  if (call->source == Source::log) watch.note_log(descriptor_of(opened));
  close(copy);
  return opened;
}

// The C library's own functions. A program that is wholly static loses them, and calls the kernel.
int (*library_openat)(int, const char*, int, ...) = nullptr;
std::FILE* (*library_fopen)(const char*, const char*) = nullptr;
std::FILE* (*library_freopen)(const char*, const char*, std::FILE*) = nullptr;
DIR* (*library_opendir)(const char*) = nullptr;

int open_file(int folder, const char* path, int flags, mode_t mode) {
  const auto open = [&](const char* name, int dropped) {
    const int with = flags & ~dropped;
    return library_openat != nullptr ? library_openat(folder, name, with, mode)
                                     : static_cast<int>(syscall(SYS_openat, folder, name, with, mode));
  };
  return open_as_driver(path, flags, -1, open, std::identity());
}

// On x86-64 the mode of a variadic call is where a plain one has it.
int open_here(const char* path, int flags, mode_t mode) { return open_file(AT_FDCWD, path, flags, mode); }
int open_with_no_mode(const char* path, int flags) { return open_here(path, flags, 0); }

// With a `stream`, it is freopen().
std::FILE* open_stream(const char* path, const char* mode, std::FILE* stream) {
  const std::string_view letters = std::string_view(mode).substr(0, std::string_view(mode).find(','));
  const bool is_both = letters.find('+') != std::string_view::npos;
  const int flags = (is_both        ? O_RDWR
                     : *mode == 'r' ? O_RDONLY
                                    : O_WRONLY) |
                    (*mode == 'w' ? O_TRUNC : 0) | (*mode == 'a' ? O_APPEND : 0);
  const auto open = [&](const char* name, int dropped) {
    std::string other = mode;
    if (dropped != 0 && letters.find('x') != std::string_view::npos) other.erase(letters.find('x'), 1);
    return stream != nullptr ? library_freopen(name, other.c_str(), stream)
                             : library_fopen(name, other.c_str());
  };
  return open_as_driver<std::FILE*>(path, flags, nullptr, open, fileno);
}

std::FILE* open_new_stream(const char* path, const char* mode) { return open_stream(path, mode, nullptr); }

DIR* open_folder(const char* path) {
  const auto open = [](const char* name, int) { return library_opendir(name); };
  return open_as_driver<DIR*>(path, O_RDONLY | O_DIRECTORY, nullptr, open, dirfd);
}

int look_at(int folder, const char* path, struct stat* status, int flags) {
  const Watch watch(flags == 0 ? "stat" : "lstat", (flags & AT_EMPTY_PATH) != 0 ? nullptr : path);
  if (const std::optional<FileCall> call = watch.earlier()) {
    call->bytes.copy(reinterpret_cast<char*>(status), sizeof *status);
    return outcome_of(*call);
  }
  const auto outcome = static_cast<int>(syscall(SYS_newfstatat, folder, path, status, flags));
  watch.note(outcome == 0, [&](FileCall& made, Journal&) {
    made.bytes.assign(reinterpret_cast<const char*>(status), sizeof *status);
  });
  return outcome;
}

template <int Flags>
int look_here(const char* path, struct stat* status) {
  return look_at(AT_FDCWD, path, status, Flags);
}

// Before version 2.33 of the C library.
template <int Flags>
int look_with_version(int /*version*/, const char* path, struct stat* status) {
  return look_here<Flags>(path, status);
}

// For a call that only succeeds or fails. What it removes was the driver's to remove.
template <long Number>
int try_path(const char* path, unsigned mode) {
  static constexpr std::array<char, 2> function{Number, 0};
  const Watch watch(function.data(), path);
  const std::optional<FileCall> call = watch.earlier();
  if (call && (call->error != 0 || Number == SYS_unlink)) return outcome_of(*call);
  const auto outcome = static_cast<int>(syscall(Number, path, mode));
  watch.note(outcome == 0, [](FileCall&, Journal&) {});
  return call ? 0 : outcome;
}

int remove_path(const char* path) {
  const int outcome = try_path<SYS_unlink>(path, 0);
  return outcome != 0 && errno == EISDIR ? rmdir(path) : outcome;
}

struct Replacement {
  std::string_view name;  // which may also have "64" in it
  void* replacement;
  void* own =
      nullptr;  // in a program that is wholly static, if the C library does not reach it through another
};

template <class Function>
void* address(Function* function) {
  return reinterpret_cast<void*>(function);
}

auto replacements() {
  return std::to_array<Replacement>({
      {"open", address(open_here), address(open)},
      {"openat", address(open_file), address(openat)},
      {"__open_2", address(open_with_no_mode)},
      {"fopen", address(open_new_stream)},
      {"freopen", address(open_stream)},
      {"opendir", address(open_folder)},
      {"stat", address(look_here<0>), address(stat)},
      {"lstat", address(look_here<AT_SYMLINK_NOFOLLOW>), address(lstat)},
      {"fstatat", address(look_at)},
      {"__xstat", address(look_with_version<0>)},
      {"__lxstat", address(look_with_version<AT_SYMLINK_NOFOLLOW>)},
      {"access", address(try_path<SYS_access>), address(access)},
      {"chdir", address(try_path<SYS_chdir>), address(chdir)},
      {"mkdir", address(try_path<SYS_mkdir>), address(mkdir)},
      {"unlink", address(try_path<SYS_unlink>), address(unlink)},
      {"remove", address(remove_path)},
  });
}

void begin_journal(Journal* made) {
  if (is_wholly_static()) {
    for (const Replacement& each : replacements()) {
      if (each.own != nullptr) overwrite_function(each.own, each.replacement);
    }
  }
  redirect_calls([](std::string_view full_name, void* function) -> void* {
    static const auto all = replacements();
    std::string name(full_name);
    if (const std::size_t at = name.find("64"); at != std::string::npos) name.erase(at, 2);
    if (name == "openat") library_openat = reinterpret_cast<decltype(library_openat)>(function);
    if (name == "fopen") library_fopen = reinterpret_cast<decltype(library_fopen)>(function);
    if (name == "freopen") library_freopen = reinterpret_cast<decltype(library_freopen)>(function);
    if (name == "opendir") library_opendir = reinterpret_cast<decltype(library_opendir)>(function);
    const auto* const found = std::ranges::find(all, name, &Replacement::name);
    return found != all.end() ? found->replacement : nullptr;
  });
  journal.store(made);
}

}  // namespace

void record_file_calls() { begin_journal(new Journal); }

void repeat_file_calls(std::vector<FileCall> calls, void (*refuse)(const std::string&)) {
  auto* const made = new Journal;
  made->refuse = refuse;
  for (FileCall& call : calls) {
    std::deque<FileCall>& alike = made->to_repeat[{call.function, call.path}];
    alike.push_back(std::move(call));
  }
  begin_journal(made);
}

std::vector<FileCall> end_file_calls() {
  static Journal* const ended = journal.exchange(nullptr);
  if (ended == nullptr) return {};
  const std::lock_guard hold(ended->mutex);
  ended->to_repeat.clear();
  if (!ended->logs.empty()) (void)std::fflush(nullptr);
  for (const auto& [descriptor, stand_in, path] : ended->logs) {
    const int file =
        file_of(descriptor) == stand_in ? open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC) : -1;
    if (file >= 0) copy_over(file, descriptor);
    close(file);
  }
  return std::exchange(ended->recorded, {});
}

}  // namespace troth::runtime
