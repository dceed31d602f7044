#include "runtime/guest/variable_reads.hpp"

#include <sys/auxv.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "base/environment.hpp"
#include "launch/launch.hpp"
#include "runtime/guest/file_reads.hpp"

namespace troth::runtime {
namespace {

// Allocators read variables before any constructor has run, so this takes no memory and no lock.
struct Read {
  std::atomic<const void*> caller;  // set last
  std::array<char, 120> name;
};
constinit std::array<Read, 1024> reads{};
constinit std::atomic<std::size_t> read_count{0};
constinit std::atomic<bool> has_missed{false};

void note_read(const void* caller, std::string_view name) {
  const std::size_t count = std::min(read_count.load(), reads.size());
  for (std::size_t i = 0; i < count; ++i) {
    if (reads.at(i).caller.load() == caller && name == reads.at(i).name.data()) return;
  }
  if (const std::optional<launch::ReadNotes> notes = read_notes()) notes->note_variable(name);
  const std::size_t index =
      count < reads.size() && name.size() < sizeof(Read::name) ? read_count++ : reads.size();
  if (index >= reads.size()) return has_missed.store(true);
  name.copy(reads.at(index).name.data(), name.size());
  reads.at(index).caller.store(caller);
}

// Shared libraries ask how many threads to use before any of the program's code can set that.
char* variable_or_default(std::string_view name) {
  static std::array<char, 2> one{"1"};
  char* const value = variable(name);
  return value == nullptr && std::ranges::count(launch::thread_count_variables, name) != 0 ? one.data()
                                                                                           : value;
}

}  // namespace

void each_variable_read(const std::function<void(const void*, const char*)>& visit) {
  for (const Read& read : reads) {
    if (const void* const caller = read.caller.load()) visit(caller, read.name.data());
  }
}

bool has_unlisted_reads() { return has_missed.load(); }

}  // namespace troth::runtime

// They are weak, for a program that is wholly static or has its own.
extern "C" [[gnu::weak, gnu::visibility("default")]] char* getenv(const char* name) noexcept {
  troth::runtime::note_read(__builtin_return_address(0), name);
  return troth::runtime::variable_or_default(name);
}

extern "C" [[gnu::weak, gnu::visibility("default")]] char* secure_getenv(const char* name) noexcept {
  troth::runtime::note_read(__builtin_return_address(0), name);
  return getauxval(AT_SECURE) != 0 ? nullptr : troth::runtime::variable_or_default(name);
}
