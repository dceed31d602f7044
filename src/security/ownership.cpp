#include "security/ownership.hpp"

#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <system_error>

namespace troth::security {

void require_own(const std::filesystem::path& path) {
  // With a slash at its end, the name of a link is that of its target.
  const std::filesystem::path name = path.has_filename() ? path : path.parent_path();
  struct stat state {};
  for (const auto examine : {::lstat, ::stat}) {
    if (examine(name.c_str(), &state) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot examine " + name.string());
    if (state.st_uid != ::geteuid() && state.st_uid != 0) {
      throw std::runtime_error(fmt::format("{} belongs to another account (user {}); use one of your own",
                                           name.string(), state.st_uid));
    }
  }
  if ((state.st_mode & (S_IWOTH | S_ISVTX)) == S_IWOTH)
    throw std::runtime_error(
        fmt::format("every account can write to {}; run chmod o-w on it", name.string()));
}

}  // namespace troth::security
