// A result's files on their way to the disk, each with a checksum of the bytes that it was given.
#pragma once

#include <xxhash.h>

#include <filesystem>
#include <mutex>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/whole_file.hpp"
#include "runtime/domain/bytes.hpp"
#include "runtime/domain/direct_inputs.hpp"

namespace troth::runtime {

// What a submission would send: the program, the standard input, and the files that its arguments name.
[[nodiscard]] std::shared_ptr<DirectInputs> inputs_of_command(const std::vector<std::string>& arguments);

// Failures throw std::system_error. Only abandon() may be called beside the others.
class ResultFiles {
 public:
  // With `drafts`, the files are made in a hidden folder inside `folder` until publish().
  ResultFiles(std::filesystem::path folder, bool drafts) : folder_(std::move(folder)), drafts_(drafts) {}

  // Files are numbered in the order in which they begin.
  void begin(const std::string& name, Bytes bytes);
  void append(std::size_t file, Bytes bytes);

  [[nodiscard]] const std::string& name_of(std::size_t file) const { return files_.at(file).name; }
  // {hash, bytes}, as a keeper would find them.
  [[nodiscard]] nlohmann::json blob_of(std::size_t file) const;

  // Checks every draft, and only then moves them into the folder, over any files of their names but `inputs`.
  // Returns a message for each that got a spare name instead.
  [[nodiscard]] std::vector<std::string> publish(const DirectInputs& inputs);
  // Removes the drafts. No more are written.
  void abandon() noexcept;

 private:
  struct File {
    XXH3_state_t hash{};
    std::string name;
    std::uint64_t bytes = 0;
  };

  void write(File& file, int flags, Bytes bytes);
  [[nodiscard]] bool holds(const OpenFile& opened, const File& file) const;
  void check(const File& file) const;

  const std::filesystem::path folder_;
  const bool drafts_;
  std::vector<File> files_;
  std::mutex mutex_;  // guards the next two, and the names in the hidden folder
  std::filesystem::path hidden_;
  bool abandoned_ = false;
};

}  // namespace troth::runtime
