// These run before the C library has started, in signal handlers and in forked children, so they take no
// memory.
#include "runtime/guest/watched_calls.hpp"

#include <arpa/inet.h>
#include <dlfcn.h>
#include <fmt/format.h>
#include <openssl/ssl.h>

#include <atomic>

#include "base/environment.hpp"
#include "runtime/guest/file_reads.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/timeless_callers.hpp"
#include "runtime/guest/written_files.hpp"

namespace troth::runtime {
namespace {

// A call's first arguments, as they are in its registers, and what lies above those on the stack.
struct Arguments {
  std::array<std::uintptr_t, 7> words;
  const void* caller;

  [[nodiscard]] int number(std::size_t index) const { return static_cast<int>(words.at(index)); }
  [[nodiscard]] const char* text(std::size_t index) const {
    return reinterpret_cast<const char*>(words.at(index));
  }
  [[nodiscard]] std::FILE* stream(std::size_t index) const {
    return reinterpret_cast<std::FILE*>(words.at(index));
  }
};

// Returns false if what the call learns cannot be noted.
using Watcher = bool(const Arguments&);

constinit const std::vector<std::string>* peers = nullptr;  // null until troth::run, and never destroyed
constinit bool is_watching = false;

bool look(const Arguments& given) {
  note_look(AT_FDCWD, given.text(0), false);
  return true;
}

bool look_in(const Arguments& given) {
  note_look(given.number(0), given.text(1), false);
  return true;
}

template <std::size_t Path>
bool examine(const Arguments& given) {
  note_look(AT_FDCWD, given.text(Path), !is_timeless_caller(given.caller));
  return true;
}

template <std::size_t Descriptor>
bool examine_open(const Arguments& given) {
  note_look(given.number(Descriptor));
  return true;
}

template <std::size_t Folder>
bool examine_in(const Arguments& given) {
  const char* const path = given.text(Folder + 1);
  if (path == nullptr || *path == 0) return examine_open<Folder>(given);
  note_look(given.number(Folder), path, true);
  return true;
}

bool seek(const Arguments& given) {
  note_telling(given.number(0));
  return true;
}

bool tell(const Arguments& given) {
  note_telling(fileno(given.stream(0)));
  return true;
}

bool close_file(const Arguments& given) {
  if (const auto notes = read_notes()) note_closing(launch::OwnChanges(*notes), given.number(0));
  return true;
}

int (*library_fclose)(std::FILE*) = nullptr;

// This alone must be seen once it has returned.
int close_stream(std::FILE* stream) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  return notes ? close_noted(launch::OwnChanges(*notes), stream, library_fclose) : library_fclose(stream);
}

bool make(const Arguments& given) {
  note_making(AT_FDCWD, given.text(0));
  return true;
}

bool make_in(const Arguments& given) {
  note_making(given.number(0), given.text(1));
  return true;
}

template <bool Stays>
bool move(const Arguments& given) {
  note_renaming(AT_FDCWD, given.text(0), AT_FDCWD, given.text(1), Stays);
  return true;
}

template <bool Stays>
bool move_in(const Arguments& given) {
  note_renaming(given.number(0), given.text(1), given.number(2), given.text(3), Stays);
  return true;
}

bool erase(const Arguments& given) {
  note_removal(AT_FDCWD, given.text(0));
  return true;
}

bool erase_in(const Arguments& given) {
  note_removal(given.number(0), given.text(1));
  return true;
}

bool reopen(const Arguments& given) {
  note_reopening(given.text(0), given.text(1), given.stream(2));
  return true;
}

// One that is open at troth::run is part of the checkpoint's identity, with all that it needs.
bool open_library(const Arguments& given) {
  const char* const name = given.text(0);
  if (name == nullptr || (given.number(1) & RTLD_NOLOAD) != 0) return true;
  return peers == nullptr && std::strchr(name, '/') != nullptr && (given.number(1) & RTLD_DEEPBIND) == 0 &&
         examine<0>(given);
}

bool connect_to(const Arguments& given) {
  const auto* const address = reinterpret_cast<const sockaddr_in*>(given.words[1]);
  if (peers == nullptr || address == nullptr || address->sin_family != AF_INET) return false;
  std::array<char, INET_ADDRSTRLEN> host{};
  std::array<char, 32> whole{};
  inet_ntop(AF_INET, &address->sin_addr, host.data(), host.size());
  fmt::format_to(whole.data(), "{}:{}", host.data(), ntohs(address->sin_port));
  return std::ranges::count(*peers, std::string_view(whole.data())) != 0;
}

// Those that are known to learn nothing of files or of other programs.
bool call_kernel(const Arguments& given) {
  constexpr int pidfd_open_call = 434;
  constexpr int close_range_call = 436;
  constexpr std::array harmless{SYS_futex,
                                SYS_gettid,
                                SYS_getpid,
                                SYS_getcpu,
                                SYS_getrandom,
                                SYS_exit_group,
                                SYS_tgkill,
                                SYS_wait4,
                                SYS_waitid,
                                SYS_getdents64,
                                SYS_lseek,
                                SYS_read,
                                SYS_write,
                                SYS_close,
                                SYS_mmap,
                                SYS_munmap,
                                SYS_mbind,
                                SYS_membarrier,
                                SYS_get_mempolicy,
                                SYS_set_mempolicy,
                                SYS_move_pages,
                                SYS_arch_prctl,
                                SYS_clock_gettime,
                                SYS_sched_getaffinity,
                                SYS_sched_setaffinity,
                                SYS_rt_sigprocmask,
                                SYS_perf_event_open,
                                pidfd_open_call,
                                close_range_call};
  return std::ranges::count(harmless, given.number(0)) != 0;
}

bool unknowable(const Arguments& /*given*/) { return false; }

struct Kind {
  Watcher* watcher;
  std::string_view names;  // with a space on each side of each
};

constexpr std::array kinds{
    Kind{look,
         " access eaccess euidaccess readlink __readlink_chk realpath __realpath_chk canonicalize_file_name "
         "chdir statfs statfs64 statvfs statvfs64 "},
    Kind{look_in, " faccessat readlinkat __readlinkat_chk "},
    Kind{examine<0>, " stat stat64 lstat lstat64 "},
    Kind{examine<1>, " __xstat __xstat64 __lxstat __lxstat64 "},
    Kind{examine_in<0>, " fstatat fstatat64 statx "},
    Kind{examine_in<1>, " __fxstatat __fxstatat64 "},
    Kind{examine_open<0>, " fstat fstat64 "},
    Kind{examine_open<1>, " __fxstat __fxstat64 "},
    Kind{seek, " lseek lseek64 "},
    Kind{tell, " ftell ftello ftello64 fgetpos fgetpos64 "},
    Kind{close_file, " close "},
    Kind{make, " mkdir mkdtemp mkstemp mkstemp64 mkostemp mkostemp64 "},
    Kind{make_in, " mkdirat "},
    Kind{move<false>, " rename "},
    Kind{move<true>, " link "},
    Kind{move_in<false>, " renameat renameat2 "},
    Kind{move_in<true>, " linkat "},
    Kind{erase, " remove unlink rmdir "},
    Kind{erase_in, " unlinkat "},
    Kind{reopen, " freopen freopen64 "},
    Kind{open_library, " dlopen "},
    Kind{connect_to, " connect "},
    Kind{call_kernel, " syscall "},
    Kind{unknowable,
         " system popen wordexp posix_spawn posix_spawnp pidfd_spawn pidfd_spawnp execl execle execlp execv "
         "execve execveat execvp execvpe fexecve glob glob64 ftw ftw64 nftw nftw64 fts_open fts64_open "
         "scandir "
         "scandir64 scandirat scandirat64 getxattr lgetxattr fgetxattr listxattr llistxattr flistxattr "
         "inotify_add_watch name_to_handle_at dlmopen shm_open shmat msgrcv mq_open bind sendto getaddrinfo "
         "gethostbyname gethostbyname_r "}};

struct Detour {
  const char* name;
  Watcher* watcher;
  void* original;
};
constinit std::array<Detour, most_redirections> detours{};
constinit std::size_t detour_count = 0;

}  // namespace

extern "C" [[gnu::used, gnu::visibility("hidden")]] void* troth_before_call(std::uint32_t index,
                                                                            const void* registers) {
  const auto& given = *static_cast<const Arguments*>(registers);
  static constinit std::atomic<bool> is_marked{false};
  const Detour& detour = detours.at(index);
  const int before = errno;
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes) note_probed_caller(given.caller);
  if (notes && !detour.watcher(given) && !is_marked.load()) {
    std::array<char, 64> deed{};
    fmt::format_to(deed.data(), "called {}()", detour.name);
    notes->note_unwatched(deed.data());
    is_marked.store(true);
  }
  errno = before;
  return detour.original;
}

// Entry N calls troth_before_call(N), and jumps to what that returns. The arguments and the caller's address
// stay as they were, whatever the function's type.
constexpr std::size_t entry_bytes = 16;
static_assert(most_redirections == 192, "as many as there are entries");
asm(R"(
  .pushsection .text
  .balign 16
  .hidden troth_detours
  .globl troth_detours
troth_detours:
  .cfi_startproc
  .set .Lentry, 0
  .rept 192
  .balign 16
  endbr64
  mov $.Lentry, %r11d
  jmp 1f
  .set .Lentry, .Lentry + 1
  .endr
1:
  .irp saved, rax, r9, r8, rcx, rdx, rsi, rdi
  push %\saved
  .cfi_adjust_cfa_offset 8
  .endr
  mov %r11d, %edi
  mov %rsp, %rsi
  call troth_before_call
  mov %rax, %r11
  .irp saved, rdi, rsi, rdx, rcx, r8, r9, rax
  pop %\saved
  .cfi_adjust_cfa_offset -8
  .endr
  jmp *%r11
  .cfi_endproc
  .popsection
)");

[[gnu::visibility("hidden")]] extern std::array<std::byte, most_redirections * entry_bytes> entries asm(
    "troth_detours");

namespace {

void* detour_for(std::string_view name, void* original) {
  if (name == "fclose") {
    library_fclose = reinterpret_cast<decltype(library_fclose)>(original);
    return reinterpret_cast<void*>(close_stream);
  }
  std::array<char, 32> word{};
  if (name.size() + 2 >= word.size()) return nullptr;
  fmt::format_to(word.data(), " {} ", name);
  for (const Kind& kind : kinds) {
    if (kind.names.find(word.data()) == std::string_view::npos) continue;
    detours.at(detour_count) = {name.data(), kind.watcher, original};
    return &entries.at(entry_bytes * detour_count++);
  }
  return nullptr;
}

}  // namespace

void note_start_of_job(const launch::Launch& launch) {
  const std::optional<launch::ReadNotes> notes = read_notes();
  if (!notes) return;
  if (!is_watching || !sees_opens_of_libraries())
    notes->note_unwatched("was linked in a way that hides its calls, as with -static");
  if (!sees_looks()) notes->note_unwatched("hides its calls of stat(), as under a sanitizer");
  // The transport's OpenSSL reads each node's own settings.
  without_notes([] { OPENSSL_init_ssl(OPENSSL_INIT_LOAD_CONFIG, nullptr); });
  auto* const addresses = new std::vector<std::string>;
  for (const launch::Domain& domain : launch.domains) addresses->push_back(domain.address);
  peers = addresses;
}

}  // namespace troth::runtime

// See runtime/start.cpp.
extern "C" void troth_watch_calls(char** environment) {
  using namespace troth;
  if (variable(launch::reads_variable, environment) != nullptr)
    runtime::is_watching = runtime::redirect_calls(runtime::detour_for);
}
