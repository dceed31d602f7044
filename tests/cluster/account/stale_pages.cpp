// For LD_PRELOAD. A keeper that syncs its part of a draft of `submit --out` also undoes another's, as a
// client of NFS may. If the file $STALE_PAGES exists, only one keeper does, which is neither the one named
// there nor the one that made the draft. It stops itself first.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>

namespace {

std::atomic<bool> makes_drafts = false;

bool is_draft(const std::string& path) { return path.find("/.troth-") != std::string::npos; }

bool undoes() {
  const std::string orders = std::getenv("STALE_PAGES");
  pid_t spared = 0;
  if (!(std::ifstream(orders) >> spared)) return true;
  if (makes_drafts || spared == getpid() ||
      symlink(std::to_string(getpid()).c_str(), (orders + ".stopped").c_str()) != 0)
    return false;
  return raise(SIGSTOP) == 0;
}

}  // namespace

int noting_mkdir(const char* path, mode_t mode) __asm__("mkdir");
int undoing_fsync(int file) __asm__("fsync");

int noting_mkdir(const char* path, mode_t mode) {
  if (is_draft(path)) makes_drafts = true;
  return static_cast<int>(syscall(SYS_mkdirat, AT_FDCWD, path, mode));
}

int undoing_fsync(int file) {
  if ((fcntl(file, F_GETFL) & O_ACCMODE) == O_WRONLY &&
      is_draft(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file))) && undoes()) {
    const std::array<char, 8> stale{};
    if (pwrite(file, stale.data(), stale.size(), 4096) > 0)
      std::ofstream(std::getenv("STALE_PAGES") + std::string(".undone")).flush();
  }
  return static_cast<int>(syscall(SYS_fsync, file));
}
