#include "runtime/guest/open_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "base/whole_file.hpp"
#include "runtime/guest/seeks.hpp"

namespace troth::runtime {
namespace {

enum class Use : std::uint8_t { shared, read, written, indivisible };

constinit int own_descriptor = -1;

// To open the file and close it would drop this process's locks on it.
bool can_open_again(int descriptor, int mode) {
  const int rights = (mode != O_WRONLY ? R_OK : 0) | (mode != O_RDONLY ? W_OK : 0);
  return faccessat(AT_FDCWD, path_of(descriptor).c_str(), rights, AT_EACCESS) == 0;
}

Use use_of(int descriptor) {
  const int flags = fcntl(descriptor, F_GETFL);
  const int mode = flags & O_ACCMODE;
  struct stat file {};
  if (flags < 0 || (flags & O_PATH) != 0 || fstat(descriptor, &file) != 0) return Use::shared;
  // It is about to lead to the decoy, which all nodes must share.
  if (mode == O_RDONLY && file_of(descriptor) == file_of(STDIN_FILENO)) return Use::shared;
  if (S_ISREG(file.st_mode) || S_ISDIR(file.st_mode) || S_ISBLK(file.st_mode)) {
    const bool appends = (flags & O_APPEND) != 0;
    if (mode == O_WRONLY && appends) return Use::shared;
    if (!can_open_again(descriptor, mode)) return Use::indivisible;
    if (mode == O_RDONLY || appends) return Use::read;
    // Not every seek can be seen, and one that was missed in a file that is also read would change a result.
    return mode == O_WRONLY ? Use::written : Use::indivisible;
  }
  constexpr unsigned memory_devices = 1;  // such as /dev/null and /dev/urandom
  const bool is_standard =
      std::ranges::any_of(std::array{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO},
                          [&](int stream) { return file_of(stream) == file_of(descriptor); });
  const bool has_no_state = S_ISCHR(file.st_mode) && major(file.st_rdev) == memory_devices;
  return mode == O_WRONLY || is_standard || has_no_state ? Use::shared : Use::indivisible;
}

}  // namespace

void note_own_descriptor(int descriptor) { own_descriptor = descriptor; }

OpenFiles::OpenFiles(const launch::Launch& launch) {
  for (const int descriptor : open_descriptors()) {
    if (descriptor <= STDERR_FILENO || descriptor == launch.control_fd || descriptor == launch.listener_fd ||
        descriptor == own_descriptor)
      continue;
    const Use use = use_of(descriptor);
    if (use == Use::read) read_.push_back(descriptor);
    if (use == Use::written) written_.push_back(descriptor);
    if (use == Use::indivisible) indivisible_ = descriptor;
  }
  if (!written_.empty()) prepare_to_share_places();
}

void OpenFiles::separate_first() const {
  std::vector<int> unlocked = written_;
  std::erase_if(unlocked, [](int descriptor) {
    return read_whole_file("/proc/self/fdinfo/" + std::to_string(descriptor)).find("lock:") !=
           std::string::npos;
  });
  open_again_at_first_seek(unlocked);
}

void OpenFiles::separate() const {
  for (const int descriptor : read_) {
    if (open_again(descriptor)) continue;
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(),
                            "a node cannot open " + path_of(descriptor) + " again");
  }
  open_again_at_first_seek(written_);
}

}  // namespace troth::runtime
