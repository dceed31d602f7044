// Small files that are read and replaced whole. Failures throw std::system_error, naming the file.
#pragma once

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <filesystem>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

namespace troth {

// `name` is for the error.
inline void write_all(int descriptor, std::string_view bytes, const std::filesystem::path& name) {
  while (!bytes.empty()) {
    const ssize_t count = ::write(descriptor, bytes.data(), bytes.size());
    const int cause = errno;
    if (count < 0 && cause != EINTR)
      throw std::system_error(cause, std::generic_category(), "cannot write to " + name.string());
    if (count > 0) bytes.remove_prefix(static_cast<std::size_t>(count));
  }
}

// A large file that is to be synced goes to the disk while it is being written, and not only afterwards.
[[nodiscard]] inline bool is_writeback_due(std::uint64_t earlier_bytes, std::uint64_t new_bytes) {
  constexpr std::uint64_t step_bytes = std::uint64_t{8} << 20;
  return earlier_bytes % step_bytes + new_bytes >= step_bytes;
}
// It neither waits nor takes an error from the sync that follows.
inline void start_writeback(int descriptor) { ::sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE); }

// Every sync of a process goes through its observer, if it has one.
class SyncObserver {
 public:
  // Returns what `sync` does, and keeps its errno.
  virtual int watch_sync(int descriptor, int (*sync)(int)) = 0;

 protected:
  ~SyncObserver() = default;
};
inline std::atomic<SyncObserver*> sync_observer = nullptr;

// An open file, closed on destruction and not inherited by programs that this one starts.
class OpenFile {
 public:
  // A file that this creates is for its owner alone.
  OpenFile(std::filesystem::path path, int flags)
      : path_(std::move(path)), descriptor_(::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
    check(descriptor_ >= 0, "open");
  }
  ~OpenFile() { ::close(descriptor_); }
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  [[nodiscard]] int descriptor() const { return descriptor_; }

  [[nodiscard]] std::string read_all() const {
    std::string contents;
    std::array<char, 65536> chunk{};
    for (;;) {
      const ssize_t count = ::read(descriptor_, chunk.data(), chunk.size());
      if (count == 0) return contents;
      check(count > 0 || errno == EINTR, "read");
      if (count > 0) contents.append(chunk.data(), static_cast<std::size_t>(count));
    }
  }

  void write_all(std::string_view bytes) const { troth::write_all(descriptor_, bytes, path_); }
  void sync() const {
    SyncObserver* const observer = sync_observer;
    check((observer == nullptr ? ::fsync(descriptor_) : observer->watch_sync(descriptor_, ::fsync)) == 0,
          "sync");
  }

 private:
  void check(bool succeeded, const char* action) const {
    if (succeeded) return;
    const int cause = errno;
    throw std::system_error(cause, std::generic_category(),
                            std::string("cannot ") + action + " " + path_.string());
  }

  std::filesystem::path path_;
  int descriptor_;
};

[[nodiscard]] inline std::string read_whole_file(const std::filesystem::path& path) {
  return OpenFile(path, O_RDONLY).read_all();
}

// Whether the kernel makes it up at each reading, as in /proc and /sys.
[[nodiscard]] inline bool has_no_true_size(const std::filesystem::path& path) {
  struct statfs system {};
  return ::statfs(path.c_str(), &system) == 0 &&
         (system.f_type == PROC_SUPER_MAGIC || system.f_type == SYSFS_MAGIC ||
          system.f_type == CGROUP2_SUPER_MAGIC);
}

// A file's name is durable only once the folder that holds it has been synced.
inline void sync_name(const std::filesystem::path& path) {
  OpenFile(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync();
}

// After a power loss the file has its old contents or the new ones; once this returns, the new ones.
// Requires: one writer of `path` at a time.
inline void replace_whole_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path draft = path.string() + ".new";
  const OpenFile file(draft, O_WRONLY | O_CREAT | O_TRUNC);
  file.write_all(contents);
  file.sync();
  std::filesystem::rename(draft, path);
  sync_name(path);
}

// Like create_directories, but each new folder survives a power loss.
inline void make_durable_folder(const std::filesystem::path& folder) {
  const std::filesystem::path full = std::filesystem::weakly_canonical(std::filesystem::absolute(folder));
  if (std::filesystem::is_directory(full)) return;
  make_durable_folder(full.parent_path());
  std::filesystem::create_directory(full);
  sync_name(full);
}

}  // namespace troth
