// Reading one of a job's inputs from this machine's disk, or through its keeper.
#pragma once

#include <span>
#include <string>

#include "runtime/domain/domain.hpp"

namespace troth::runtime {

// In a cluster, every byte is checked. A copy that is damaged or gone is this machine's fault and not the
// job's, so no task hears of it: the process ends, and the keeper fetches a sound copy for the next attempt.
// Otherwise these throw troth::error.
class InputFile {
 public:
  InputFile(const Attempt& attempt, std::string name);

  [[nodiscard]] std::uint64_t size() const { return size_; }
  // Requires: the range lies within size().
  void read(std::uint64_t offset, std::span<char> into) const;

 private:
  void read_placed(std::uint64_t offset, std::span<char> into) const;
  [[noreturn]] void give_up() const;

  const Attempt& attempt_;
  std::string name_;
  std::string path_;
  const launch::InputChecksums* checksums_ = nullptr;  // null in a direct run
  const launch::PlacedInput* placed_ = nullptr;
  std::uint64_t size_ = 0;
  std::optional<std::string> contents_;  // if only reading it tells its size
};

}  // namespace troth::runtime
