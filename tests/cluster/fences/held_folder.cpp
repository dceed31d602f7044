// For LD_PRELOAD. It acts on the drafts of `submit --out` as the files in $HELD_FOLDER say:
//   mkdir, rename  the next such call renames that file to "held", waits until that goes, and makes "passed"
//   full           no folder can be made
//   hung           every look at a draft waits until that file goes
//   plain          the file system has no extended attributes
//   nfs            it is NFS 4.2, which lists no attributes of a file that may not be read
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <cstring>
#include <string>

namespace {

std::string order(const char* name) { return std::string(std::getenv("HELD_FOLDER")) + "/" + name; }

long move_file(const char* from, const char* to) {
  return syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
long make_folder(const char* path, mode_t mode) { return syscall(SYS_mkdirat, AT_FDCWD, path, mode); }

template <class Call>
int hold(const char* name, const char* path, Call call) {
  const bool is_draft = std::strstr(path, "/.troth-") != nullptr;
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

int held_stat(const char* path, void* status) __asm__("stat");
int held_mkdir(const char* path, mode_t mode) __asm__("mkdir");
int held_rename(const char* from, const char* to) __asm__("rename");
int held_setxattr(const char* path, const char* name, const void* value, std::size_t size,
                  int flags) __asm__("setxattr");
long held_lgetxattr(const char* path, const char* name, void* value, std::size_t size) __asm__("lgetxattr");
long held_llistxattr(const char* path, char* names, std::size_t size) __asm__("llistxattr");
int held_statfs(const char* path, struct statfs* system) __asm__("statfs");

int held_setxattr(const char* path, const char* name, const void* value, std::size_t size, int flags) {
  if (access(order("plain").c_str(), F_OK) != 0)
    return static_cast<int>(syscall(SYS_setxattr, path, name, value, size, flags));
  errno = ENOTSUP;
  return -1;
}

long held_lgetxattr(const char* path, const char* name, void* value, std::size_t size) {
  if (access(order("plain").c_str(), F_OK) != 0) return syscall(SYS_lgetxattr, path, name, value, size);
  errno = ENOTSUP;
  return -1;
}

long held_llistxattr(const char* path, char* names, std::size_t size) {
  if (access(order("nfs").c_str(), F_OK) == 0 && access(path, R_OK) != 0) return 0;
  return syscall(SYS_llistxattr, path, names, size);
}

int held_statfs(const char* path, struct statfs* system) {
  const int outcome = static_cast<int>(syscall(SYS_statfs, path, system));
  if (access(order("nfs").c_str(), F_OK) == 0) system->f_type = NFS_SUPER_MAGIC;
  return outcome;
}

int held_stat(const char* path, void* status) {
  while (std::strstr(path, "/.troth-") != nullptr && access(order("hung").c_str(), F_OK) == 0) usleep(5000);
  return static_cast<int>(syscall(SYS_newfstatat, AT_FDCWD, path, status, 0));
}

int held_mkdir(const char* path, mode_t mode) {
  return hold("mkdir", path, [=] { return make_folder(path, mode); });
}

int held_rename(const char* from, const char* to) {
  return hold("rename", from, [=] { return move_file(from, to); });
}
