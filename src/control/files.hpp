// Descriptors, checksums and durable writes. Failures throw std::system_error, which names the path.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <utility>

#include "base/whole_file.hpp"
#include "control/records.hpp"
#include "launch/extent.hpp"

namespace troth::keeper {

namespace fs = std::filesystem;

[[noreturn]] void throw_errno(const std::string& what);

// What the umask left of 0666 when this process started.
[[nodiscard]] mode_t new_file_mode();

class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(const fs::path& path, int flags, mode_t mode = 0666);
  ~Descriptor();
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  [[nodiscard]] int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }

 private:
  int number_ = -1;
};

using Sink = std::function<void(std::string_view)>;

// Plain structs, as they are stored and sent.
template <class Row>
[[nodiscard]] std::string_view table_of(std::span<const Row> rows) {
  return {reinterpret_cast<const char*>(rows.data()), rows.size_bytes()};
}
template <class Row>
[[nodiscard]] std::vector<Row> rows_of(std::string_view table) {
  std::vector<Row> rows(table.size() / sizeof(Row));
  table.copy(reinterpret_cast<char*>(rows.data()), rows.size() * sizeof(Row));
  return rows;
}

// XXH3, 128 bits. It guards against accidents; whoever may send a file is trusted already.
class Checksum {
 public:
  Checksum();
  ~Checksum();
  Checksum(const Checksum&) = delete;
  Checksum& operator=(const Checksum&) = delete;
  Checksum(Checksum&&) = delete;
  Checksum& operator=(Checksum&&) = delete;

  void add(std::string_view bytes);
  [[nodiscard]] Blob blob() const;
  [[nodiscard]] std::uint64_t bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// A file under a temporary name, which is removed unless it is published. Only its owner can open it.
class Draft {
 public:
  explicit Draft(const fs::path& folder);
  ~Draft();
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  Draft(Draft&&) = delete;
  Draft& operator=(Draft&&) = delete;

  void append(std::string_view bytes);
  // For a file whose blob() nobody will ask for.
  void append_unhashed(std::string_view bytes);
  // For a file that is to be synced: what is appended from now on starts on its way to the disk.
  void expect_sync() { expects_sync_ = true; }
  [[nodiscard]] Blob blob() const { return checksum_.blob(); }
  [[nodiscard]] const fs::path& path() const { return path_; }
  // Gives the file the mode that any new file of this user's has.
  void publish(const fs::path& target);
  void publish_private(const fs::path& target);
  // No more can be appended after this.
  void close();

 private:
  fs::path path_;
  Descriptor file_;
  Checksum checksum_;
  bool expects_sync_ = false;
};

void read_chunks(const fs::path& path, const Sink& sink);
void read_open_file(const Descriptor& file, const fs::path& path, const Sink& sink);
// The same, but gives the disk back the room of what it has read, where the file system can.
void consume_chunks(const fs::path& path, const Sink& sink);
[[nodiscard]] Blob identify(const fs::path& path);
struct Survey {
  Blob blob;
  launch::InputChecksums checksums;
};
[[nodiscard]] Survey survey(const fs::path& path);
// The bytes of those extents of the file, one after another. None unless all pass their checksums.
[[nodiscard]] std::optional<std::string> read_extents(const fs::path& path,
                                                      std::span<const launch::Extent> extents);
// So that the next reading comes from the disk. The page cache would hide what has happened there.
void evict(const fs::path& path);
// None after any error.
[[nodiscard]] std::optional<std::string> read_text(const fs::path& path);

// These two take only "no such file" for absence, and throw at any other error. Whatever deletes because of
// what it does not find needs them.
[[nodiscard]] std::optional<std::string> read_if_present(const fs::path& path);
[[nodiscard]] std::vector<fs::path> read_folder(const fs::path& folder);
[[nodiscard]] bool means_absence(const std::error_code& error);

// Readers see the old content or the new, which is private. Unlike replace_whole_file(), it syncs nothing.
void replace_file(const fs::path& path, std::string_view content);

// The entries of a folder, as far as they can be read.
[[nodiscard]] std::vector<fs::path> list_folder(const fs::path& folder);

// Removes a file or a tree, as far as it can.
void discard(const fs::path& path);

// Returns `name`, or throws std::invalid_argument if it could name anything outside its folder.
const std::string& plain_name(const std::string& name);

}  // namespace troth::keeper
