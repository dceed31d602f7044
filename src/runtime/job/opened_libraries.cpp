#include "runtime/job/opened_libraries.hpp"

#include <fmt/format.h>

#include <set>

namespace troth::runtime {
namespace {

constexpr const char* input_key = "<standard input>";

std::string file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

void OpenedLibraries::add(const std::string& path, const std::string& build, const std::string& machine) {
  uses_.try_emplace({path, build}, Use{machine});
}

void OpenedLibraries::add_reader_of_input(const std::string& process) { add(input_key, process, ""); }

void OpenedLibraries::forget_readers_of_input() {
  std::erase_if(uses_, [](const auto& use) { return use.first.first == input_key; });
}

void OpenedLibraries::merge(const OpenedLibraries& more) {
  for (const auto& [copy, use] : more.uses_)
    uses_.try_emplace(copy, use).first->second.has_namesake |= use.has_namesake;
}

void OpenedLibraries::mark_namesakes() {
  std::map<std::string, std::set<std::string>> paths;
  for (const auto& [copy, use] : uses_) paths[file_name(copy.first)].insert(copy.first);
  for (auto& [copy, use] : uses_) use.has_namesake = paths[file_name(copy.first)].size() > 1;
}

std::string OpenedLibraries::conflict() const {
  std::set<std::string> ambiguous;
  for (const auto& [copy, use] : uses_) {
    if (use.has_namesake) ambiguous.insert(file_name(copy.first));
  }
  std::map<std::string, std::pair<std::string, std::string>> first;  // a build, and where it was found
  for (const auto& [copy, use] : uses_) {
    const auto& [path, build] = copy;
    const std::string name = file_name(path);
    const bool is_variable = path.starts_with('$');
    const std::string place = is_variable ? fmt::format("{} on {}", build, use.machine)
                                          : fmt::format("{} has {} ({})", use.machine, path, build);
    const auto& other = first.try_emplace(ambiguous.contains(name) ? path : name, build, place).first->second;
    if (other.first == build) continue;
    if (path == input_key) {
      return fmt::format(
          "tasks read the standard input in {} and in {}, and each has its own place in it; read it in "
          "main() or in the root",
          other.first, build);
    }
    if (is_variable) {
      return fmt::format("results may differ, since {} is {}, and {}; give it one value with --env", name,
                         other.second, place);
    }
    return fmt::format("tasks opened copies of {} that may round differently: {}, and {}", name, other.second,
                       place);
  }
  return "";
}

void OpenedLibraries::encode(ByteWriter& out) const {
  for (const auto& [copy, use] : uses_) {
    out.put_all(copy.first);
    out.put_all(copy.second);
    out.put_all(use.machine);
    out.put(static_cast<std::uint8_t>(use.has_namesake));
  }
}

OpenedLibraries OpenedLibraries::decode(ByteReader& in) {
  OpenedLibraries libraries;
  while (!in.rest().empty()) {
    const auto path = in.get_all<std::string>();
    const auto build = in.get_all<std::string>();
    Use& use = libraries.uses_[{path, build}];
    use.machine = in.get_all<std::string>();
    use.has_namesake = in.get<std::uint8_t>() != 0;
  }
  return libraries;
}

}  // namespace troth::runtime
