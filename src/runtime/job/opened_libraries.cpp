#include "runtime/job/opened_libraries.hpp"

#include <set>
#include <utility>

#include "launch/library_copies.hpp"

namespace troth::runtime {
namespace {

enum class LibraryEntry : std::uint8_t { copy, request };

std::string file_name(const std::string& path) { return launch::LibraryCopy{path, {}, {}}.name(); }

}  // namespace

void OpenedLibraries::add(const std::string& path, const std::string& build, const std::string& machine) {
  uses_.try_emplace({path, build}, Use{machine});
}

void OpenedLibraries::merge(const OpenedLibraries& more) {
  for (const auto& [copy, use] : more.uses_)
    uses_.try_emplace(copy, use).first->second.has_namesake |= use.has_namesake;
  requests_.insert(more.requests_.begin(), more.requests_.end());
}

void OpenedLibraries::mark_namesakes() {
  std::map<std::string, std::set<std::string>> paths;
  for (const auto& [copy, use] : uses_) paths[file_name(copy.first)].insert(copy.first);
  for (auto& [copy, use] : uses_) use.has_namesake = paths[file_name(copy.first)].size() > 1;
}

launch::LibraryCopies OpenedLibraries::list() const {
  launch::LibraryCopies all;
  for (const auto& [copy, use] : uses_)
    all.push_back({copy.first, copy.second, use.machine, use.has_namesake});
  return all;
}

std::string OpenedLibraries::conflict() const { return launch::library_conflict(list()); }

std::vector<std::pair<std::string, std::string>> OpenedLibraries::copies() const {
  std::vector<std::pair<std::string, std::string>> all;
  for (const auto& [copy, use] : uses_) all.push_back(copy);
  return all;
}

void OpenedLibraries::encode(ByteWriter& out) const {
  for (const auto& [name, opener] : requests_) {
    out.put(LibraryEntry::request);
    out.put_all(name);
    out.put_all(opener);
  }
  for (const auto& [copy, use] : uses_) {
    out.put(LibraryEntry::copy);
    out.put_all(copy.first);
    out.put_all(copy.second);
    out.put_all(use.machine);
    out.put(static_cast<std::uint8_t>(use.has_namesake));
  }
}

OpenedLibraries OpenedLibraries::decode(ByteReader& in) {
  OpenedLibraries libraries;
  while (!in.rest().empty()) {
    if (in.get<LibraryEntry>() == LibraryEntry::request) {
      libraries.add(LibraryRequest{in.get_all<std::string>(), in.get_all<std::string>()});
      continue;
    }
    const auto path = in.get_all<std::string>();
    const auto build = in.get_all<std::string>();
    Use& use = libraries.uses_[{path, build}];
    use.machine = in.get_all<std::string>();
    use.has_namesake = in.get<std::uint8_t>() != 0;
  }
  return libraries;
}

}  // namespace troth::runtime
