// What takes the place of the C library's functions in a driver's program.
#include "runtime/driver/prologue_files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "runtime/driver/prologue_opens.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

using Filter = int (*)(const dirent*);
using Order = int (*)(const dirent**, const dirent**);

// The C library's own functions. A program that is wholly static loses them, and calls the kernel.
int (*library_openat)(int, const char*, int, ...) = nullptr;
std::FILE* (*library_fopen)(const char*, const char*) = nullptr;
std::FILE* (*library_freopen)(const char*, const char*, std::FILE*) = nullptr;
DIR* (*library_opendir)(const char*) = nullptr;
dirent* (*library_readdir)(DIR*) = nullptr;
int (*library_scandir)(const char*, dirent***, Filter, Order) = nullptr;
int (*library_faccessat)(int, const char*, int, int) = nullptr;
int (*library_system)(const char*) = nullptr;

int open_file(int folder, const char* path, int flags, mode_t mode) {
  const auto open = [&](const char* name, int dropped) {
    const int with = flags & ~dropped;
    return library_openat != nullptr ? library_openat(folder, name, with, mode)
                                     : static_cast<int>(syscall(SYS_openat, folder, name, with, mode));
  };
  return open_as_driver(folder, path, flags, library_readdir != nullptr, std::cref(open));
}

// On x86-64 the mode of a variadic call is where a plain one has it.
int open_here(const char* path, int flags, mode_t mode) { return open_file(AT_FDCWD, path, flags, mode); }
int open_with_no_mode(const char* path, int flags) { return open_here(path, flags, 0); }
int create_here(const char* path, mode_t mode) { return open_here(path, O_WRONLY | O_CREAT | O_TRUNC, mode); }

// With a `stream`, it is freopen().
std::FILE* open_stream(const char* path, const char* mode, std::FILE* stream) {
  const std::string_view letters = std::string_view(mode).substr(0, std::string_view(mode).find(','));
  const bool is_both = letters.find('+') != std::string_view::npos;
  const int access = *mode == 'r' ? O_RDONLY : O_WRONLY;
  const int flags =
      (is_both ? O_RDWR : access) | (*mode == 'w' ? O_TRUNC : 0) | (*mode == 'a' ? O_APPEND : 0);
  std::FILE* opened = nullptr;
  const auto open = [&](const char* name, int dropped) {
    std::string other = mode;
    if (dropped != 0 && letters.find('x') != std::string_view::npos) other.erase(letters.find('x'), 1);
    opened =
        stream != nullptr ? library_freopen(name, other.c_str(), stream) : library_fopen(name, other.c_str());
    return opened != nullptr ? fileno(opened) : -1;
  };
  open_as_driver(AT_FDCWD, path, flags, false, std::cref(open));
  return opened;
}

std::FILE* open_new_stream(const char* path, const char* mode) { return open_stream(path, mode, nullptr); }

template <bool RepeatsListing>
DIR* open_folder(const char* path) {
  DIR* opened = nullptr;
  const auto open = [&](const char* name, int /*dropped*/) {
    return (opened = library_opendir(name)) != nullptr ? dirfd(opened) : -1;
  };
  open_as_driver(AT_FDCWD, path, O_RDONLY | O_DIRECTORY, RepeatsListing, std::cref(open));
  return opened;
}

// As it was opened, if that was watched.
std::optional<std::string> path_of_folder(DIR* folder) {
  PrologueJournal* const journal = PrologueJournal::current.load();
  if (journal == nullptr || WatchedCall("", "").journal() == nullptr) return std::nullopt;
  const std::pair file = file_of(dirfd(folder));
  const std::lock_guard hold(journal->mutex);
  const auto found = journal->folders.find(dirfd(folder));
  if (found == journal->folders.end() || found->second.second != file) return std::nullopt;
  return found->second.first;
}

dirent* read_folder(DIR* folder) {
  const std::optional<std::string> path = path_of_folder(folder);
  const WatchedCall watch("readdir", path ? path->c_str() : nullptr);
  if (const std::optional<FileCall> call = watch.earlier()) {
    static auto* const entries = new std::map<DIR*, dirent>;
    const std::lock_guard hold(watch.journal()->mutex);
    dirent& entry = (*entries)[folder];
    call->bytes.copy(reinterpret_cast<char*>(&entry), sizeof entry);
    return call->bytes.empty() ? nullptr : &entry;
  }
  dirent* const entry = library_readdir(folder);
  watch.note(true, [entry](FileCall& made) {
    if (entry != nullptr) made.bytes.assign(reinterpret_cast<const char*>(entry), entry->d_reclen);
  });
  return entry;
}

int scan_folder(const char* path, dirent*** entries, Filter filter, Order order) {
  if (PrologueJournal::current.load() == nullptr) return library_scandir(path, entries, filter, order);
  DIR* const folder = open_folder<false>(path);
  if (folder == nullptr) return -1;
  const int count = library_scandir(path_of(dirfd(folder)).c_str(), entries, filter, order);
  closedir(folder);
  return count;
}

int look_at(int folder, const char* path, struct stat* status, int flags) {
  const WatchedCall watch(flags == 0 ? "stat" : "lstat", (flags & AT_EMPTY_PATH) != 0 ? nullptr : path);
  if (const std::optional<FileCall> call = watch.earlier()) {
    call->bytes.copy(reinterpret_cast<char*>(status), sizeof *status);
    return outcome_of(*call);
  }
  const auto outcome = static_cast<int>(syscall(SYS_newfstatat, folder, path, status, flags));
  watch.note(outcome == 0, [status](FileCall& made) {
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

int ask_rights(int folder, const char* path, int rights, int flags) {
  const WatchedCall watch("access", path);
  if (const std::optional<FileCall> call = watch.earlier()) return outcome_of(*call);
  const int outcome = flags != 0 ? library_faccessat(folder, path, rights, flags)
                                 : static_cast<int>(syscall(SYS_faccessat, folder, path, rights));
  watch.note(outcome == 0);
  return outcome;
}

int ask_rights_here(const char* path, int rights) { return ask_rights(AT_FDCWD, path, rights, 0); }

int enter_folder(const char* path) {
  const WatchedCall watch("chdir", path);
  const std::optional<FileCall> call = watch.earlier();
  if (call && outcome_of(*call) != 0) return -1;
  if (call) mkdir(watch.own_path(AT_FDCWD, path).c_str(), S_IRWXU);
  const auto outcome = static_cast<int>(syscall(SYS_chdir, path));
  if (!call) watch.note(outcome == 0);
  return call ? 0 : outcome;
}

// A system call that changes the files which its arguments at `Paths` name. `HasFolders` says that a folder's
// descriptor precedes each. Integers and addresses are passed alike, and the kernel ignores the rest.
template <long Number, bool HasFolders, std::size_t... Paths>
int change(long first, long second, long third, long fourth, long fifth) {
  const std::array words{first, second, third, fourth, fifth};
  const auto path_at = [&](std::size_t at) {
    return reinterpret_cast<const char*>(words.at(at));
  };  // NOLINT(*-to-ptr)
  static constexpr std::array<char, 3> function{'a' + Number / 26, 'a' + Number % 26, 0};
  const WatchedCall watch(function.data(), path_at(std::array{Paths...}.front()));
  const std::optional<FileCall> call = watch.earlier();
  const auto is_own = [&](std::size_t at) {
    return !watch.own_path(HasFolders ? static_cast<int>(words.at(at - 1)) : AT_FDCWD, path_at(at)).empty();
  };
  // Another machine may lack a folder, and making one harms nothing.
  const bool makes_folder = Number == SYS_mkdir || Number == SYS_mkdirat;
  if (call && !(is_own(Paths) && ...) && !(makes_folder && !watch.journal()->own_folder.empty()))
    return outcome_of(*call);
  const auto outcome = static_cast<int>(syscall(Number, first, second, third, fourth, fifth));
  if (!call) watch.note(outcome == 0);
  return call ? outcome_of(*call) : outcome;
}

int remove_path(const char* path) {
  const auto word = reinterpret_cast<long>(path);
  const int outcome = change<SYS_unlink, false, 0>(word, 0, 0, 0, 0);
  return outcome != 0 && errno == EISDIR ? change<SYS_rmdir, false, 0>(word, 0, 0, 0, 0) : outcome;
}

int make_pipe(const char* path, mode_t mode) {
  return change<SYS_mknod, false, 0>(reinterpret_cast<long>(path), mode | S_IFIFO, 0, 0, 0);
}

// On a cluster it may make files that tasks need in the job's own folder.
int run_shell(const char* command) {
  const WatchedCall watch("system", command);
  const std::optional<FileCall> call = watch.earlier();
  if (call && watch.own_path(AT_FDCWD, "any").empty()) return std::stoi(call->bytes);
  const int status = library_system(command);
  if (!call) watch.note(true, [status](FileCall& made) { made.bytes = std::to_string(status); });
  return call ? std::stoi(call->bytes) : status;
}

struct Replacement {
  std::string_view name;  // which may also have "64" in it
  void* replacement;
  void* own =
      nullptr;  // in a program that is wholly static, if the C library does not reach it through another
  void* kept = nullptr;  // the variable for the C library's
};

template <class Function>
void* address(Function* function) {
  return reinterpret_cast<void*>(function);
}

auto replacements() {
  return std::to_array<Replacement>({
      {"open", address(open_here), address(open)},
      {"openat", address(open_file), address(openat), &library_openat},
      {"__open_2", address(open_with_no_mode)},
      {"creat", address(create_here), address(creat)},
      {"fopen", address(open_new_stream), nullptr, &library_fopen},
      {"freopen", address(open_stream), nullptr, &library_freopen},
      {"opendir", address(open_folder<true>), nullptr, &library_opendir},
      {"readdir", address(read_folder), nullptr, &library_readdir},
      {"scandir", address(scan_folder), nullptr, &library_scandir},
      {"stat", address(look_here<0>), address(stat)},
      {"lstat", address(look_here<AT_SYMLINK_NOFOLLOW>), address(lstat)},
      {"fstatat", address(look_at)},
      {"__xstat", address(look_with_version<0>)},
      {"__lxstat", address(look_with_version<AT_SYMLINK_NOFOLLOW>)},
      {"access", address(ask_rights_here), address(access)},
      {"faccessat", address(ask_rights), nullptr, &library_faccessat},
      {"chdir", address(enter_folder), address(chdir)},
      {"system", address(run_shell), nullptr, &library_system},
      {"remove", address(remove_path)},
      {"mkfifo", address(make_pipe), address(mkfifo)},
      {"mkdir", address(change<SYS_mkdir, false, 0>), address(mkdir)},
      {"mkdirat", address(change<SYS_mkdirat, true, 1>), address(mkdirat)},
      {"rmdir", address(change<SYS_rmdir, false, 0>), address(rmdir)},
      {"unlink", address(change<SYS_unlink, false, 0>), address(unlink)},
      {"unlinkat", address(change<SYS_unlinkat, true, 1>), address(unlinkat)},
      {"truncate", address(change<SYS_truncate, false, 0>), address(truncate)},
      {"chmod", address(change<SYS_chmod, false, 0>), address(chmod)},
      {"rename", address(change<SYS_rename, false, 0, 1>), address(rename)},
      {"renameat", address(change<SYS_renameat, true, 1, 3>), address(renameat)},
      {"renameat2", address(change<SYS_renameat2, true, 1, 3>)},
      {"link", address(change<SYS_link, false, 1, 0>), address(link)},
      {"linkat", address(change<SYS_linkat, true, 3, 1>), address(linkat)},
      {"symlink", address(change<SYS_symlink, false, 1>), address(symlink)},
      {"symlinkat", address(change<SYS_symlinkat, true, 2>), address(symlinkat)},
  });
}

void begin_journal(PrologueJournal* made) {
  if (is_wholly_static()) {
    for (const Replacement& each : replacements()) {
      if (each.own != nullptr) overwrite_function(each.own, each.replacement);
    }
  }
  redirect_calls([](std::string_view full_name, void* function) -> void* {
    static const auto all = replacements();
    std::string name(full_name);
    if (const std::size_t at = name.find("64"); at != std::string::npos) name.erase(at, 2);
    const auto* const found = std::ranges::find(all, name, &Replacement::name);
    if (found == all.end()) return nullptr;
    if (found->kept != nullptr) std::memcpy(found->kept, &function, sizeof function);
    return found->replacement;
  });
  PrologueJournal::current.store(made);
}

}  // namespace

void record_file_calls() { begin_journal(new PrologueJournal); }

void repeat_file_calls(std::vector<FileCall> calls, bool is_on_cluster, Refuse refuse) {
  auto* const made = new PrologueJournal;
  made->refuse = refuse;
  if (is_on_cluster) made->own_folder = std::filesystem::current_path();
  for (FileCall& call : calls) {
    std::deque<FileCall>& alike = made->to_repeat[{call.function, call.path}];
    alike.push_back(std::move(call));
  }
  begin_journal(made);
}

std::vector<FileCall> end_file_calls() {
  static PrologueJournal* const ended = PrologueJournal::current.exchange(nullptr);
  if (ended == nullptr) return {};
  const std::lock_guard hold(ended->mutex);
  if (ended->refuse == nullptr) {
    locate_written_files(*ended);
  } else {
    require_same_reads(*ended);
    take_written_files(*ended);
  }
  ended->to_repeat.clear();
  ended->written.clear();
  return std::exchange(ended->made, {});
}

}  // namespace troth::runtime
