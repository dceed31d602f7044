// The oldest part of a driver's log, in a file with no name, for while its job commits no checkpoint.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "runtime/domain/bytes.hpp"

namespace troth::runtime {

class SpilledLog {
 public:
  // The frames from position `first` up to `end`.
  struct Stretch {
    std::uint64_t first = 0;
    std::uint64_t end = 0;
    std::vector<std::byte> bytes;
  };

  explicit SpilledLog(std::string folder) : folder_(std::move(folder)) {}
  ~SpilledLog();
  SpilledLog(const SpilledLog&) = delete;
  SpilledLog& operator=(const SpilledLog&) = delete;

  // Throws std::system_error, and is then as it was.
  void append(std::uint64_t first, std::uint64_t end, Bytes bytes);
  // The one that has that position. Throws troth::error if it is damaged.
  [[nodiscard]] Stretch read(std::uint64_t position) const;
  void forget_before(std::uint64_t position);

 private:
  struct Place {
    std::uint64_t first;
    std::uint64_t end;
    std::uint64_t offset;
    std::uint64_t size;
    std::uint64_t hash;
  };

  const std::string folder_;
  int file_ = -1;
  std::deque<Place> places_;
};

}  // namespace troth::runtime
