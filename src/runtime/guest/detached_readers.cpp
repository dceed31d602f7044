#include "runtime/guest/detached_readers.hpp"

#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <sstream>

#include "base/whole_file.hpp"
#include "runtime/guest/children.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

bool may_have_outlived_child() {
  rusage ended{};
  struct sigaction action {};
  getrusage(RUSAGE_CHILDREN, &ended);
  sigaction(SIGCHLD, nullptr, &action);
  return ended.ru_minflt != 0 || action.sa_handler == SIG_IGN || (action.sa_flags & SA_NOCLDWAIT) != 0;
}

// The tick at which it started, and its id, which orders those of one tick.
std::pair<long, long> birth_of(const std::filesystem::path& process) {
  constexpr int fields_between_name_and_start = 19;
  const std::string line = read_whole_file(process / "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < fields_between_name_and_start; ++field) fields >> skipped;
  std::pair<long, long> birth;
  fields >> birth.first;
  std::istringstream(line) >> birth.second;
  return birth;
}

bool can_read(const std::filesystem::path& process, int input) {
  for (const std::filesystem::path& link : std::filesystem::directory_iterator(process / "fd")) {
    // A terminal is open for reading even where it is only printed to.
    if (link.filename() == "1" || link.filename() == "2") continue;
    struct stat opened {};
    struct stat file {};
    if (lstat(link.c_str(), &opened) == 0 && (opened.st_mode & S_IRUSR) != 0 &&
        stat(link.c_str(), &file) == 0 && file_of(input) == std::pair(file.st_dev, file.st_ino))
      return true;
  }
  return false;
}

}  // namespace

bool has_detached_reader(int input) {
  if (!may_have_outlived_child()) return false;
  const auto own = birth_of("/proc/self");
  for (const std::filesystem::path& process : std::filesystem::directory_iterator("/proc")) {
    if (process.filename().string().find_first_not_of("0123456789") != std::string::npos) continue;
    try {
      const auto birth = birth_of(process);
      if (birth > own && !is_inherited_child(static_cast<pid_t>(birth.second)) && can_read(process, input))
        return true;
    } catch (const std::system_error&) {
      continue;  // it has ended, or is another user's
    }
  }
  return false;
}

}  // namespace troth::runtime
