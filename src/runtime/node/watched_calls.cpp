// These run before the C library has started, in signal handlers and in forked children, so they take no
// memory.
#include "runtime/node/watched_calls.hpp"

#include <arpa/inet.h>
#include <dlfcn.h>
#include <openssl/ssl.h>

#include <atomic>

#include "base/environment.hpp"
#include "runtime/node/file_reads.hpp"
#include "runtime/node/imports.hpp"

namespace troth::runtime {
namespace {

// A call's first arguments, as they are in its registers.
struct Arguments {
  std::array<std::uintptr_t, 6> words;

  [[nodiscard]] int number(std::size_t index) const { return static_cast<int>(words.at(index)); }
  [[nodiscard]] const char* text(std::size_t index) const {
    return reinterpret_cast<const char*>(words.at(index));
  }
};

// Returns false if what the call learns cannot be noted.
using Watcher = bool(const Arguments&);

constinit const std::vector<std::string>* peers = nullptr;  // null until troth::run, and never destroyed
constinit bool is_watching = false;

template <std::size_t Path>
bool look(const Arguments& given) {
  note_look(AT_FDCWD, given.text(Path));
  return true;
}

template <std::size_t Folder>
bool look_in(const Arguments& given) {
  note_look(given.number(Folder), given.text(Folder + 1));
  return true;
}

bool make(const Arguments& given) {
  note_making(AT_FDCWD, given.text(0));
  return true;
}

bool make_in(const Arguments& given) {
  note_making(given.number(0), given.text(1));
  return true;
}

bool move(const Arguments& given) {
  note_renaming(AT_FDCWD, given.text(0), AT_FDCWD, given.text(1));
  return true;
}

bool move_in(const Arguments& given) {
  note_renaming(given.number(0), given.text(1), given.number(2), given.text(3));
  return true;
}

bool erase(const Arguments& given) {
  note_change(AT_FDCWD, given.text(0));
  return true;
}

bool erase_in(const Arguments& given) {
  note_change(given.number(0), given.text(1));
  return true;
}

bool reopen(const Arguments& given) {
  note_reopening(given.text(0), given.text(1));
  return true;
}

// One that is open at troth::run is part of the checkpoint's identity, with all that it needs.
bool open_library(const Arguments& given) {
  const char* const name = given.text(0);
  if (name == nullptr || (given.number(1) & RTLD_NOLOAD) != 0) return true;
  return peers == nullptr && std::strchr(name, '/') != nullptr && (given.number(1) & RTLD_DEEPBIND) == 0 &&
         look<0>(given);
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
    Kind{look<0>,
         " stat stat64 lstat lstat64 access eaccess euidaccess readlink __readlink_chk realpath "
         "__realpath_chk "
         "canonicalize_file_name chdir statfs statfs64 statvfs statvfs64 "},
    Kind{look<1>, " __xstat __xstat64 __lxstat __lxstat64 "},
    Kind{look_in<0>, " fstatat fstatat64 statx faccessat readlinkat __readlinkat_chk "},
    Kind{look_in<1>, " __fxstatat __fxstatat64 "},
    Kind{make, " mkdir mkdtemp mkstemp mkstemp64 mkostemp mkostemp64 "},
    Kind{make_in, " mkdirat "},
    Kind{move, " rename link "},
    Kind{move_in, " renameat renameat2 linkat "},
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
