#include "runtime/job/opened_libraries.hpp"

#include <fmt/format.h>

#include <optional>
#include <set>
#include <sstream>
#include <utility>

namespace troth::runtime {
namespace {

constexpr const char* input_key = "<standard input>";
constexpr const char* earlier_input_key = "<standard input, earlier>";
constexpr const char* input_advice = "read it in main() or in the root";

std::string file_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

}  // namespace

void OpenedLibraries::add(const std::string& path, const std::string& build, const std::string& machine) {
  uses_.try_emplace({path, build}, Use{machine});
}

void OpenedLibraries::add_reader_of_input(const std::string& process, const InputReading& reading) {
  add(input_key, process,
      fmt::format("{:d} {} {}", reading.only_root, reading.after_replays, reading.by_cut));
}

void OpenedLibraries::mark_readers_as_earlier() {
  for (const auto& [copy, use] : std::exchange(uses_, {}))
    uses_.try_emplace({copy.first == input_key ? earlier_input_key : copy.first, copy.second}, use);
}

// The root reads everything again if it runs again. Other tasks may have ended, and their reads with them.
bool OpenedLibraries::has_lost_place_in_input() const {
  bool only_root = true;
  std::int64_t left_at = 0;
  std::optional<std::int64_t> resumed_at;
  for (const auto& [copy, use] : uses_) {
    if (copy.first != input_key && copy.first != earlier_input_key) continue;
    InputReading reading;
    std::istringstream(use.machine) >> reading.only_root >> reading.after_replays >> reading.by_cut;
    only_root = only_root && reading.only_root;
    if (copy.first == input_key) resumed_at = reading.after_replays;
    if (copy.first == earlier_input_key) left_at = std::max(left_at, reading.by_cut);
  }
  return !only_root && resumed_at && *resumed_at < left_at;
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
  const std::string cause = cause_of_conflict();
  return cause.empty() ? "" : "the root's promise cannot be set: " + cause;
}

std::string OpenedLibraries::cause_of_conflict() const {
  if (has_lost_place_in_input()) {
    return fmt::format(
        "tasks read the standard input before and after a recovery, which lost their place in it; {}",
        input_advice);
  }
  std::set<std::string> ambiguous;
  for (const auto& [copy, use] : uses_) {
    if (use.has_namesake) ambiguous.insert(file_name(copy.first));
  }
  std::map<std::string, std::pair<std::string, std::string>> first;  // a build, and where it was found
  for (const auto& [copy, use] : uses_) {
    const auto& [path, build] = copy;
    if (path == earlier_input_key) continue;
    const std::string name = file_name(path);
    const std::string place = fmt::format("{} has {} ({})", use.machine, path, build);
    const auto& other = first.try_emplace(ambiguous.contains(name) ? path : name, build, place).first->second;
    if (other.first == build) continue;
    if (path == input_key) {
      return fmt::format(
          "tasks read the standard input in {} and in {}, and each has its own place in it; {}", other.first,
          build, input_advice);
    }
    return fmt::format("tasks opened copies of {} that may round differently: {}, and {}", name, other.second,
                       place);
  }
  return "";
}

std::vector<std::pair<std::string, std::string>> OpenedLibraries::copies() const {
  std::vector<std::pair<std::string, std::string>> all;
  for (const auto& [copy, use] : uses_) all.push_back(copy);
  return all;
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
