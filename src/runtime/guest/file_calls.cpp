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

namespace troth::runtime {
namespace {

enum class Act : std::uint8_t { opens, opens_stream, asks, lists, matches, runs, changes, renames };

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
                                   Call{"glob", Act::matches},
                                   Call{"execve", Act::runs},
                                   Call{"execv", Act::runs},
                                   Call{"creat", Act::changes},
                                   Call{"link", Act::changes, 1},
                                   Call{"linkat", Act::changes, 3, true},
                                   Call{"symlink", Act::changes, 1},
                                   Call{"symlinkat", Act::changes, 2, true},
                                   Call{"truncate", Act::changes},
                                   Call{"remove", Act::changes},
                                   Call{"unlink", Act::changes},
                                   Call{"unlinkat", Act::changes, 1, true},
                                   Call{"rename", Act::renames},
                                   Call{"renameat", Act::renames, 1, true},
                                   Call{"renameat2", Act::renames, 1, true}};

// "open" for "__open64_2".
std::string_view plain_name(std::string_view name) {
  if (name.starts_with("__")) name.remove_prefix(2);
  for (const std::string_view ending : {"_2", "64"}) {
    if (name.ends_with(ending)) name.remove_suffix(ending.size());
  }
  return name;
}

// None has more arguments, and all of them go in the same registers.
using Word = std::uintptr_t;
using Function = Word(Word, Word, Word, Word, Word);

// One for each name and version.
struct Slot {
  Call call;
  Function* function = nullptr;
  long system_call = 0;  // if there is no function
};
constinit std::array<Slot, 96> slots;
std::size_t used_slots = 0;

[[gnu::noinline]] __attribute__((no_sanitize("undefined"))) Word make_call(const Slot& slot,
                                                                           const std::array<Word, 5>& words) {
  const Call& call = slot.call;
  const auto text = [&](std::size_t place) { return reinterpret_cast<const char*>(words[place]); };
  const auto folder_of = [&](std::size_t place) {
    return call.has_folder ? static_cast<int>(words[place - 1]) : AT_FDCWD;
  };
  const char* const path = text(call.path);
  const int folder = folder_of(call.path);
  const Word flags = call.act == Act::opens ? words[call.path + 1] : 0;
  const auto pass_on = [&] {
    return slot.function != nullptr ? slot.function(words[0], words[1], words[2], words[3], words[4])
                                    : static_cast<Word>(syscall(slot.system_call, words[0], words[1],
                                                                words[2], words[3], words[4]));
  };
  if (path == nullptr || *path == 0) return pass_on();
  const bool changes = call.act >= Act::changes || (flags & (O_WRONLY | O_TRUNC | O_APPEND | O_EXCL)) != 0 ||
                       (call.act == Act::opens_stream && *text(1) != 'r');
  int error = errno;
  if (call.act == Act::runs) note_loaded_code(path);
  if (changes) note_coming_change(folder, path);
  if (const std::size_t target = 2 * call.path + 1; call.act == Act::renames && words[target] != 0)
    note_coming_change(folder_of(target), text(target));
  errno = error;
  const Word result = pass_on();
  if (changes) return result;

  error = errno;
  auto* const stream = reinterpret_cast<std::FILE*>(result);
  const int number = call.act != Act::opens_stream ? static_cast<int>(result)
                     : stream != nullptr           ? fileno(stream)
                                                   : -1;
  if (call.act == Act::lists || call.act == Act::matches) {
    note_listing(path, call.act == Act::matches);
  } else if (number < 0) {
    if (error == ENOENT) note_absence(folder, path);
  } else if (call.act != Act::asks && (flags & O_PATH) == 0) {
    note_opened_for_reading(folder, path, number);
  } else {
    note_presence(folder, path);
  }
  errno = error;
  return result;
}

template <std::size_t Index>
Word through_slot(Word first, Word second, Word third, Word fourth, Word fifth) {
  return make_call(slots[Index], {first, second, third, fourth, fifth});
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
