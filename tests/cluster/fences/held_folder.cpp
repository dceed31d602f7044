// For LD_PRELOAD. It acts on the drafts of `submit --out` as the files in $HELD_FOLDER say:
//   mkdir, rename  the next such call renames that file to "held", waits until that goes, and makes "passed"
//   full           no folder can be made
//   hung           every look at the folder waits until that file goes
//   plain          the file system has no extended attributes
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

std::string order(const char* name) { return std::string(std::getenv("HELD_FOLDER")) + "/" + name; }

long move_file(const char* from, const char* to) {
  return syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
long make_folder(const char* path, mode_t mode) { return syscall(SYS_mkdirat, AT_FDCWD, path, mode); }

// A keeper reaches them through a descriptor.
bool is_among_drafts(const std::filesystem::path& path) {
  std::error_code gone;
  return (canonical(path.parent_path(), gone) / path.filename()).string().find("/.troth-") !=
         std::string::npos;
}

template <class Call>
int hold(const char* name, const char* path, Call call) {
  const bool is_draft = is_among_drafts(path);
  if (is_draft && access(order("full").c_str(), F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  if (!is_draft || move_file(order(name).c_str(), order("held").c_str()) != 0)
    return static_cast<int>(call());
  while (access(order("held").c_str(), F_OK) == 0) usleep(5000);
  const long outcome = call();
  const int cause = errno;
  make_folder(order("passed").c_str(), 0700);
  errno = cause;
  return static_cast<int>(outcome);
}

}  // namespace

int held_openat(int folder, const char* path, int flags, mode_t mode) __asm__("openat");
int held_mkdir(const char* path, mode_t mode) __asm__("mkdir");
int held_rename(const char* from, const char* to) __asm__("rename");
long held_lgetxattr(const char* path, const char* name, void* value, std::size_t size) __asm__("lgetxattr");

long held_lgetxattr(const char* path, const char* name, void* value, std::size_t size) {
  if (access(order("plain").c_str(), F_OK) != 0) return syscall(SYS_lgetxattr, path, name, value, size);
  errno = ENOTSUP;
  return -1;
}

int held_openat(int folder, const char* path, int flags, mode_t mode) {
  while ((flags & O_PATH) != 0 && access(order("hung").c_str(), F_OK) == 0) usleep(5000);
  return static_cast<int>(syscall(SYS_openat, folder, path, flags, mode));
}

int held_mkdir(const char* path, mode_t mode) {
  return hold("mkdir", path, [=] { return make_folder(path, mode); });
}

int held_rename(const char* from, const char* to) {
  return hold("rename", from, [=] { return move_file(from, to); });
}
