#include "runtime/store/local_disk.hpp"

#include <sys/mman.h>

#include "base/whole_file.hpp"

namespace troth::runtime {

std::shared_ptr<const Bytes> map_file(const std::filesystem::path& path, Pages pages) {
  const OpenFile file(path, O_RDONLY);
  const std::size_t size = std::filesystem::file_size(path);
  if (size == 0) return std::make_shared<Bytes>();
  const int flags = MAP_PRIVATE | (pages == Pages::at_once ? MAP_POPULATE : 0);
  void* const start = mmap(nullptr, size, PROT_READ, flags, file.descriptor(), 0);
  if (start == MAP_FAILED)
    throw std::system_error(errno, std::generic_category(), "cannot map " + path.string());
  return {new Bytes(static_cast<const std::byte*>(start), size), [start, size](const Bytes* view) {
            munmap(start, size);
            delete view;
          }};
}

void LocalDisk::append(const std::string& name, Bytes bytes) {
  if (spare_bytes_ != 0 && room() < bytes.size()) {
    throw std::system_error(ENOSPC, std::generic_category(), "cannot write " + (folder_ / name).string());
  }
  OpenFile(folder_ / name, O_WRONLY | O_CREAT | O_APPEND)
      .write_all({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

std::size_t read_at(int descriptor, std::uint64_t offset, std::span<std::byte> into,
                    const std::filesystem::path& path) {
  std::size_t size = 0;
  while (size < into.size()) {
    const ssize_t count =
        pread(descriptor, &into[size], into.size() - size, static_cast<off_t>(offset + size));
    if (count == 0) break;
    const int cause = errno;
    if (count < 0 && cause != EINTR)
      throw std::system_error(cause, std::generic_category(), "cannot read " + path.string());
    size += static_cast<std::size_t>(std::max<ssize_t>(count, 0));
  }
  return size;
}

std::size_t LocalDisk::read(const std::string& name, std::uint64_t offset, std::span<std::byte> into) {
  return reader_of(name)(offset, into);
}

Disk::Reader LocalDisk::reader_of(const std::string& name) {
  std::filesystem::path path = folder_ / name;
  auto file = std::make_shared<OpenFile>(path, O_RDONLY);
  return [path = std::move(path), file = std::move(file)](std::uint64_t offset, std::span<std::byte> into) {
    return read_at(file->descriptor(), offset, into, path);
  };
}

void LocalDisk::expect_read(const std::string& name, std::uint64_t offset, std::size_t bytes) noexcept {
  const int descriptor = open((folder_ / name).c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return;
  posix_fadvise(descriptor, static_cast<off_t>(offset), static_cast<off_t>(bytes), POSIX_FADV_WILLNEED);
  close(descriptor);
}

// Not every file system has hard links.
void LocalDisk::link(const std::string& name, const std::string& new_name) {
  std::error_code refused;
  std::filesystem::create_hard_link(folder_ / name, folder_ / new_name, refused);
  if (refused) std::filesystem::copy_file(folder_ / name, folder_ / new_name);
}

void LocalDisk::remove(const std::string& name) {
  std::error_code already_gone;
  std::filesystem::remove(folder_ / name, already_gone);
}

}  // namespace troth::runtime
