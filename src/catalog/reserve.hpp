// Room that is kept for the files which a deletion writes, so that it works while other files fill the disk.
//
// Invariant: no block that a later write needs is ever given back, since another program could take it first.
// A file has two *slots* beside it. On a full disk its new contents are written over one, which then takes
// its name, and the file that it replaces becomes a slot. The first such has no room to grow, hence two.
#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace troth::catalog {

// Calls `write`. Returns false if that throws because the disk or a quota has no room.
[[nodiscard]] bool fits(const std::function<void()>& write);

// Requires: one user of a file's reserve at a time.
class Reserve {
 public:
  // The file can grow by `growth` bytes while the disk is full.
  Reserve(std::filesystem::path file, std::size_t growth) : file_(std::move(file)), growth_(growth) {}

  // As replace_whole_file(), with seal(text). Spaces may be added to `text`, and must each add one byte.
  using Seal = std::function<std::string(const std::string&)>;
  void replace(const std::string& text, const Seal& seal) const;

  // Takes the room that it lacks, if the disk has that.
  void refill() const;
  // The same for a file of that many bytes. Returns whether both slots have all their room.
  bool fill(std::size_t bytes) const;
  void release() const;

  // Makes a slot of `donor`, which nothing needs any more, for a file of that many bytes.
  void adopt(const std::filesystem::path& donor, std::size_t bytes) const;

 private:
  std::filesystem::path file_;
  std::size_t growth_;
};

// Gives a running member's database room to grow, where the file system can do so past the end of a file.
void reserve_for_database(const std::filesystem::path& data_dir);

}  // namespace troth::catalog
