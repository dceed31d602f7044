#include "runtime/guest/tree_walks.hpp"

#include <fcntl.h>
#include <fts.h>
#include <ftw.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstddef>
#include <string_view>
#include <utility>

#include "runtime/guest/file_notebook.hpp"

namespace troth::runtime {
namespace {

// ftw() passes only the first three.
using Visitor = int(const char*, const struct stat*, int, void*);

// A visitor is given no pointer of the caller's, so each has a function to itself.
constinit std::array<std::atomic<std::uintptr_t>, 64> visitors{};

// With FTW_CHDIR, the walk is in that folder or in the one above.
void note_visit(const char* path, const struct stat& folder) {
  for (const char* name : {path, path + (std::string_view(path).rfind('/') + 1), "."}) {
    struct stat found {};
    if (syscall(SYS_stat, name, &found) == 0 && found.st_dev == folder.st_dev &&
        found.st_ino == folder.st_ino)
      return note_listing(AT_FDCWD, name);
  }
}

[[gnu::noinline]] __attribute__((no_sanitize("undefined"))) int visit(std::size_t index, const char* path,
                                                                      const struct stat* file, int kind,
                                                                      void* place) {
  const int before = errno;
  if (kind == FTW_D || kind == FTW_DP) note_visit(path, *file);
  errno = before;
  return reinterpret_cast<Visitor*>(visitors[index].load())(path, file, kind, place);
}

template <std::size_t Index>
int through_visitor(const char* path, const struct stat* file, int kind, void* place) {
  return visit(Index, path, file, kind, place);
}

template <std::size_t... Indices>
Visitor* way_through(std::size_t index, std::index_sequence<Indices...> /*all*/) {
  static constexpr std::array<Visitor*, sizeof...(Indices)> ways{through_visitor<Indices>...};
  return ways[index];
}

}  // namespace

std::uintptr_t watched_visitor(std::uintptr_t visitor) {
  for (std::size_t index = 0; index < visitors.size(); ++index) {
    std::uintptr_t held = 0;
    if (visitors[index].compare_exchange_strong(held, visitor) || held == visitor)
      return reinterpret_cast<std::uintptr_t>(
          way_through(index, std::make_index_sequence<visitors.size()>()));
  }
  return visitor;
}

void note_step_of_walk(const void* step) {
  const auto& found = *static_cast<const FTSENT*>(step);
  if (found.fts_info == FTS_D) note_listing(AT_FDCWD, found.fts_accpath);
  if (found.fts_info == FTS_NS && found.fts_errno == ENOENT) note_absence(AT_FDCWD, found.fts_accpath);
}

}  // namespace troth::runtime
