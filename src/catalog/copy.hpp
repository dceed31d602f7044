// The catalog's own files. Each is a line with a format version and a checksum, then one message.
#pragma once

#include <filesystem>
#include <optional>

#include "catalog/table.hpp"

namespace troth::catalog {

class CheckedFile {
 public:
  CheckedFile(std::filesystem::path path, std::string cluster_id)
      : path_(std::move(path)), cluster_id_(std::move(cluster_id)) {}

  // None if it is missing or damaged. Throws if it is intact, but of another cluster or format version.
  [[nodiscard]] std::optional<json> load() const;

  // Replaces it and syncs. Throws if the disk fails, and then the file may be old or new.
  void save(const json& contents) const;
  // The same with a Reserve. What has outgrown that is compressed: jobs that wait for room add to their
  // records at each attempt, but much the same each time.
  void save(const json& contents, std::size_t growth) const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
  std::string cluster_id_;
};

// What a machine's last seat left on its disk.
struct Copy {
  Layout layout;  // when the seat was taken
  std::string seat;
  // In an era of files, the records. In an era of etcd, what the era began with, or a table of version 0 if
  // this member joined later; etcd's own folder has the rest.
  Table table;
  std::vector<Record>
      damaged;               // only in one that was read back from etcd: what `table` lacks, as it was stored
  bool checksummed = false;  // the values in etcd are, as they were not up to 0.2.0
  Version last_write = 0;    // only in one that was read back from etcd: its revision
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Copy, layout, seat, table, damaged, checksummed, last_write)

// A machine's Copy on its disk. One that no other machine shares is written twice, so that it outlives
// damage.
class CopyFile {
 public:
  // `erasable` is as in Options.
  CopyFile(const std::filesystem::path& path, const std::string& cluster_id, std::string erasable)
      : file_(path, cluster_id),
        spare_(path.string() + ".spare", cluster_id),
        erasable_(std::move(erasable)) {}

  // As those of CheckedFile. The spare lacks at most a write that was never acknowledged.
  [[nodiscard]] std::optional<Copy> load() const;
  void save(const Copy& copy) const;

  // Saves `copy` again unless the disk has it, sound. Returns whether it did.
  bool mend(const Copy& copy) const;

  // Lets `copy` and its successors be saved in the room of `donor`, which nothing needs any more.
  void make_room_for(const Copy& copy, const std::filesystem::path& donor) const;

  // Requires: it has no spare.
  void remove() const;

  [[nodiscard]] bool exists() const;
  [[nodiscard]] const std::filesystem::path& path() const { return file_.path(); }

 private:
  [[nodiscard]] std::size_t growth_of(const Copy& copy) const;

  CheckedFile file_;
  CheckedFile spare_;
  std::string erasable_;
};

}  // namespace troth::catalog
