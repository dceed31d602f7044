#include "runtime/guest/file_calls.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <utility>

#include "runtime/guest/file_notebook.hpp"
#include "runtime/guest/imports.hpp"
#include "runtime/guest/tree_walks.hpp"

namespace troth::runtime {
namespace {

enum class Act : std::uint8_t {
  opens,
  opens_stream,
  opens_for_child,
  creates,
  asks,
  lists,
  lists_descriptor,
  matches,
  walks,
  steps,
  follows,
  resolves,
  runs,
  searches,
  truncates,
  makes_folder,
  makes_unique_folder,
  makes_link,
  lets_pass,
  replaces,
  links,
  renames
};

struct Call {
  std::string_view name;
  Act act = Act::asks;
  std::size_t path = 0;     // its place among the arguments
  bool has_folder = false;  // a descriptor, just before each path
};

constexpr std::array watched_calls{Call{"open", Act::opens},
                                   Call{"openat", Act::opens, 1, true},
                                   Call{"fopen", Act::opens_stream},
                                   Call{"freopen", Act::opens_stream},
                                   Call{"stat"},
                                   Call{"lstat"},
                                   Call{"xstat", Act::asks, 1},
                                   Call{"lxstat", Act::asks, 1},
                                   Call{"fstatat", Act::asks, 1, true},
                                   Call{"statx", Act::asks, 1, true},
                                   Call{"access"},
                                   Call{"eaccess"},
                                   Call{"euidaccess"},
                                   Call{"faccessat", Act::asks, 1, true},
                                   Call{"opendir", Act::lists},
                                   Call{"scandir", Act::lists},
                                   Call{"scandirat", Act::lists, 1, true},
                                   Call{"fdopendir", Act::lists_descriptor},
                                   Call{"glob", Act::matches},
                                   Call{"ftw", Act::walks},
                                   Call{"nftw", Act::walks},
                                   Call{"fts_read", Act::steps},
                                   Call{"fts64_read", Act::steps},
                                   Call{"chdir", Act::follows},
                                   Call{"readlink", Act::follows},
                                   Call{"readlinkat", Act::follows, 1, true},
                                   Call{"realpath", Act::resolves},
                                   Call{"canonicalize_file_name", Act::resolves},
                                   Call{"execve", Act::runs},
                                   Call{"execv", Act::runs},
                                   Call{"posix_spawn", Act::runs, 1},
                                   Call{"execvp", Act::searches},
                                   Call{"execvpe", Act::searches},
                                   Call{"posix_spawnp", Act::searches, 1},
                                   Call{"posix_spawn_file_actions_addopen", Act::opens_for_child, 2},
                                   Call{"creat", Act::creates},
                                   Call{"mkstemp", Act::creates},
                                   Call{"mkstemps", Act::creates},
                                   Call{"mkostemp", Act::creates},
                                   Call{"mkostemps", Act::creates},
                                   Call{"mkdir", Act::makes_folder},
                                   Call{"mkdirat", Act::makes_folder, 1, true},
                                   Call{"mkdtemp", Act::makes_unique_folder},
                                   Call{"link", Act::links},
                                   Call{"linkat", Act::links, 1, true},
                                   Call{"symlink", Act::makes_link, 1},
                                   Call{"symlinkat", Act::makes_link, 2, true},
                                   Call{"truncate", Act::truncates},
                                   Call{"remove", Act::replaces},
                                   Call{"rmdir", Act::lets_pass},
                                   Call{"mkfifo", Act::lets_pass},
                                   Call{"mkfifoat", Act::lets_pass, 1, true},
                                   Call{"unlink", Act::replaces},
                                   Call{"unlinkat", Act::replaces, 1, true},
                                   Call{"rename", Act::renames},
                                   Call{"renameat", Act::renames, 1, true},
                                   Call{"renameat2", Act::renames, 1, true}};

// "open" for "__open64_2".
std::string_view plain_name(std::string_view name) {
  if (name.starts_with("__")) name.remove_prefix(2);
  for (const std::string_view ending : {"_2", "_chk", "64"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  return name;
}

// None has more arguments, and all of them go in the same registers.
using Word = std::uintptr_t;
using Function = Word(Word, Word, Word, Word, Word, Word);
using Words = std::array<Word, 6>;

// One for each name and version.
struct Slot {
  Call call;
  Function* function = nullptr;
  long system_call = 0;  // if there is no function
};
constinit std::array<Slot, 128> slots;
std::size_t used_slots = 0;

struct Arguments {
  const Call& call;
  const Words& words;

  [[nodiscard]] const char* text(std::size_t place) const {
    return reinterpret_cast<const char*>(words[place]);
  }
  [[nodiscard]] int folder_of(std::size_t place) const {
    return call.has_folder ? static_cast<int>(words[place - 1]) : AT_FDCWD;
  }
  // As open() takes them.
  [[nodiscard]] Word flags() const {
    if (call.act == Act::opens_stream) return *text(1) == 'r' ? O_RDONLY : O_APPEND;
    return call.act == Act::creates ? O_TRUNC : words[call.path + 1];
  }
};

void note_opening(int folder, const char* path, Word flags, int descriptor) {
  if ((flags & O_PATH) != 0) return note_where_it_leads(folder, path);
  if ((flags & O_TMPFILE) == O_TMPFILE) return;
  if ((flags & (O_WRONLY | O_TRUNC | O_APPEND | O_EXCL)) != 0) {
    note_opened_for_writing(folder, path, descriptor);
    if ((fcntl(descriptor, F_GETFL) & O_WRONLY) != 0) return;
  }
  note_opened_for_reading(folder, path, descriptor);
}

// A call that has failed has changed nothing.
void note_outcome(const Arguments& given, Word result, int error) {
  const Act act = given.call.act;
  const char* const path = given.text(given.call.path);
  const int folder = given.folder_of(given.call.path);
  const std::size_t target = 2 * given.call.path + 1;
  int number = static_cast<int>(result);
  if (act == Act::opens_stream) number = result != 0 ? reinterpret_cast<std::FILE*>(result)->_fileno : -1;
  switch (act) {
    case Act::opens:
    case Act::opens_stream:
    case Act::creates:
    case Act::asks:
      if (number >= 0)
        return act == Act::asks ? note_presence(folder, path)
                                : note_opening(folder, path, given.flags(), number);
      if (error == ENOENT) note_absence(folder, path);
      return;
    case Act::follows:
    case Act::resolves:
    case Act::walks:
      if (error == ENOENT && (act == Act::resolves ? result == 0 : number < 0)) note_absence(folder, path);
      return;
    case Act::opens_for_child:
      return (given.flags() & O_ACCMODE) == O_RDONLY ? note_read_unseen(path) : note_change(folder, path);
    case Act::lists:
      return note_listing(folder, path);
    case Act::matches:
      return note_matches(path);
    case Act::truncates:
      if (number == 0) note_change(folder, path);
      return;
    case Act::makes_folder:
    case Act::makes_unique_folder:
      if (act == Act::makes_folder ? number == 0 : result != 0) note_new_folder(folder, path);
      return;
    case Act::lets_pass:
      if (number == 0) note_passing(folder, path);
      return;
    case Act::makes_link:
      if (number == 0) note_new_link(folder, path);
      return;
    case Act::replaces:
    case Act::links:
    case Act::renames:
      if (number != 0) return;
      act == Act::links ? note_linked(folder, path) : note_replacement(folder, path);
      if (act != Act::replaces) note_replacement(given.folder_of(target), given.text(target));
      return;
    default:
      return;
  }
}

[[gnu::noinline]] __attribute__((no_sanitize("undefined"))) Word make_call(const Slot& slot, Words words) {
  const Call& call = slot.call;
  const Arguments given{call, words};
  const char* const path =
      call.act != Act::lists_descriptor && call.act != Act::steps ? given.text(call.path) : nullptr;
  const bool has_path = path != nullptr && *path != 0;
  int error = errno;
  if (call.act == Act::lists_descriptor) note_listing(static_cast<int>(words[0]), "");
  if (has_path && call.act == Act::runs) note_loaded_code(path);
  if (has_path && call.act == Act::searches) note_search_for_program(path);
  if (has_path && (call.act == Act::follows || call.act == Act::resolves || call.act == Act::walks))
    note_where_it_leads(given.folder_of(call.path), path);
  if (call.act == Act::walks) words[1] = watched_visitor(words[1]);
  errno = error;
  const Word result = slot.function != nullptr
                          ? slot.function(words[0], words[1], words[2], words[3], words[4], words[5])
                          : static_cast<Word>(syscall(slot.system_call, words[0], words[1], words[2],
                                                      words[3], words[4], words[5]));
  error = errno;
  if (call.act == Act::steps && result != 0) note_step_of_walk(reinterpret_cast<const void*>(result));
  if (has_path) note_outcome(given, result, error);
  errno = error;
  return result;
}

template <std::size_t Index>
Word through_slot(Word first, Word second, Word third, Word fourth, Word fifth, Word sixth) {
  return make_call(slots[Index], {first, second, third, fourth, fifth, sixth});
}

template <std::size_t... Indices>
constexpr std::array<Function*, sizeof...(Indices)> ways_through(std::index_sequence<Indices...> /*all*/) {
  return {through_slot<Indices>...};
}

void* replacement_for(std::string_view name, void* function, long system_call) {
  const auto* const call = std::ranges::find(watched_calls, plain_name(name), &Call::name);
  if (call == watched_calls.end() || used_slots == slots.size()) return nullptr;
  slots[used_slots] = {*call, reinterpret_cast<Function*>(function), system_call};
  return reinterpret_cast<void*>(ways_through(std::make_index_sequence<slots.size()>())[used_slots++]);
}

}  // namespace

void watch_file_calls() {
  redirect_calls([](std::string_view name, void* function) { return replacement_for(name, function, 0); });
}

void watch_static_call(std::string_view name, void* function, long system_call) {
  overwrite_function(function, replacement_for(name, nullptr, system_call));
}

}  // namespace troth::runtime
