// The shared libraries that tasks have opened, as nodes and keepers compare them. A keeper asks a domain for
// {libraries: true}, and the answer has {libraries: [LibraryCopy]}.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

namespace troth::launch {

struct LibraryCopy {
  std::string path;
  std::string build;          // copies that have the same round alike
  std::string machine;        // one of those that opened it
  bool has_namesake = false;  // on one machine, which makes them two libraries and not two copies of one

  bool operator==(const LibraryCopy&) const = default;
  [[nodiscard]] std::string name() const { return path.substr(path.rfind('/') + 1); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LibraryCopy, path, build, machine, has_namesake)

using LibraryCopies = std::vector<LibraryCopy>;

inline void add_libraries(LibraryCopies& all, const LibraryCopies& more) {
  for (const LibraryCopy& copy : more) {
    const auto known = std::ranges::find_if(
        all, [&](const LibraryCopy& each) { return each.path == copy.path && each.build == copy.build; });
    (known == all.end() ? all.emplace_back(copy) : *known).has_namesake |= copy.has_namesake;
  }
}

// The job's error if two copies of a library differ, or else "".
[[nodiscard]] inline std::string library_conflict(const LibraryCopies& copies) {
  std::set<std::string> ambiguous;
  for (const LibraryCopy& copy : copies) {
    if (copy.has_namesake) ambiguous.insert(copy.name());
  }
  std::map<std::string, const LibraryCopy*> first;
  for (const LibraryCopy& copy : copies) {
    const std::string name = copy.name();
    const LibraryCopy& other =
        *first.try_emplace(ambiguous.contains(name) ? copy.path : name, &copy).first->second;
    if (other.build == copy.build) continue;
    return fmt::format(
        "the root's promise cannot be set: tasks opened copies of {} that may round differently: {} has {} "
        "({}), and {} has {} ({})",
        name, other.machine, other.path, other.build, copy.machine, copy.path, copy.build);
  }
  return "";
}

}  // namespace troth::launch
