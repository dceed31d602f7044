#include "runtime/guest/changed_libraries.hpp"

#include <fmt/format.h>

#include "base/environment.hpp"
#include "launch/resuming.hpp"
#include "runtime/guest/loaded_files.hpp"

namespace troth::runtime {

std::string error_if_changed(const OpenedLibraries& earlier) {
  if (variable(launch::resumed_variable) == nullptr) return "";
  for (const auto& [path, build] : earlier.copies()) {
    // One that has gone, as from the earlier job's own folder, is compared if a task opens it again.
    const std::optional<std::uint64_t> hash = hash_of_library_file(path);
    if (hash && build.find(fmt::format("{:016x}", *hash)) == std::string::npos)
      return launch::changed_code_error(path);
  }
  return "";
}

}  // namespace troth::runtime
