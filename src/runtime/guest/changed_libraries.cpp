#include "runtime/guest/changed_libraries.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/environment.hpp"
#include "launch/resuming.hpp"
#include "runtime/guest/libraries.hpp"
#include "runtime/guest/library_requests.hpp"
#include "runtime/guest/loaded_files.hpp"

namespace troth::runtime {
namespace {

using Copy = std::pair<std::string, std::string>;  // a path and a build

bool is_build(std::uint64_t hash, const Copy& copy) {
  return copy.second.find(fmt::format("{:016x}", hash)) != std::string::npos;
}

bool have_one_name(const std::filesystem::path& one, const std::filesystem::path& other) {
  return one.filename() == other.filename();
}

// Whether the tasks had another file than `path`, or none. `is_opened` if a request would now open it.
bool is_newcomer(const std::string& path, bool is_opened, const std::vector<Copy>& copies) {
  if (!is_watched_library(path) || std::ranges::count(copies, path, &Copy::first) > 0) return false;
  std::vector<Copy> namesakes = copies;
  std::erase_if(namesakes, [&](const Copy& copy) { return !have_one_name(copy.first, path); });
  if (namesakes.empty() && !is_opened) return false;
  const auto is_same = [hash = hash_of_library_file(path).value_or(0)](const Copy& copy) {
    return is_build(hash, copy);
  };
  if (!namesakes.empty()) return !std::ranges::all_of(namesakes, is_same);
  // It may be another name for one that was loaded already.
  return std::ranges::none_of(copies, is_same) && std::ranges::none_of(libraries_at_start(), is_same);
}

// The path of a library that differs, or "".
std::string changed_library(const OpenedLibraries& earlier) {
  const std::vector<Copy> copies = earlier.copies();
  for (const Copy& copy : copies) {
    // One that has gone, as from the earlier job's own folder, is compared if a task opens it again.
    const std::optional<std::uint64_t> hash = hash_of_library_file(copy.first);
    if (hash && !is_build(*hash, copy)) return copy.first;
  }
  // Each part of a checkpoint repeats them, and each costs a process.
  thread_local std::map<LibraryRequest, FoundFiles> known;
  for (const LibraryRequest& request : earlier.requests()) {
    if (!known.contains(request)) known[request] = files_found_for(request);
    const FoundFiles& found = known[request];
    for (const std::string& path : found.paths) {
      if (is_newcomer(path, found.can_load && have_one_name(path, request.name), copies)) return path;
    }
  }
  return "";
}

}  // namespace

std::string error_if_changed(const OpenedLibraries& earlier) try {
  const std::string path = variable(launch::resumed_variable) != nullptr ? changed_library(earlier) : "";
  return path.empty() ? "" : launch::changed_code_error(path);
} catch (const std::runtime_error& error) {
  return fmt::format(
      "the libraries of the checkpoint that --resume names cannot be compared: {}. To start afresh, give "
      "another name",
      error.what());
}

}  // namespace troth::runtime
