#include "runtime/process/local_disk.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace troth::runtime {
namespace {

class OpenFile {
 public:
  OpenFile(const std::filesystem::path& path, int flags) : path_(path), fd_(open(path.c_str(), flags | O_CLOEXEC, 0600)) {
    check(fd_ >= 0);
  }
  ~OpenFile() { close(fd_); }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  [[nodiscard]] int fd() const { return fd_; }
  void check(bool worked) const {
    if (!worked) throw std::system_error(errno, std::generic_category(), path_.string());
  }

 private:
  const std::filesystem::path& path_;
  int fd_;
};

}  // namespace

std::shared_ptr<const Bytes> map_file(const std::filesystem::path& path) {
  const OpenFile file(path, O_RDONLY);
  const std::size_t size = std::filesystem::file_size(path);
  if (size == 0) return std::make_shared<Bytes>();
  void* const start = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file.fd(), 0);
  file.check(start != MAP_FAILED);
  return {new Bytes(static_cast<const std::byte*>(start), size), [start, size](const Bytes* view) {
            munmap(start, size);
            delete view;
          }};
}

void LocalDisk::append(const std::string& name, Bytes bytes) {
  const std::filesystem::path path = folder_ / name;
  const OpenFile file(path, O_WRONLY | O_CREAT | O_APPEND);
  while (!bytes.empty()) {
    const ssize_t written = write(file.fd(), bytes.data(), bytes.size());
    file.check(written >= 0 || errno == EINTR);
    if (written > 0) bytes = bytes.subspan(static_cast<std::size_t>(written));
  }
}

void LocalDisk::remove(const std::string& name) {
  std::error_code already_gone;
  std::filesystem::remove(folder_ / name, already_gone);
}

}  // namespace troth::runtime
