// Whose turn it is to take the second copies of jobs' files.
//
// A turn lasts for many small jobs. They then find a connection open and their program there, and seldom run
// into a machine that has fallen silent but is not yet suspected.
#pragma once

#include <set>

#include "control/records.hpp"

namespace troth::keeper {

class CopyRota {
 public:
  // Returns where in a list of machines, taken as a ring, to begin looking for a holder of `blobs`.
  [[nodiscard]] std::size_t place_for(const std::string& job, const std::vector<Blob>& blobs) {
    if (charges_ == charges_a_turn || bytes_ >= bytes_a_turn) *this = {};
    if (charges_++ == 0) place_ = std::hash<std::string>()(job);
    for (const Blob& blob : blobs) bytes_ += hashes_.insert(blob.hash).second ? blob.bytes : 0;
    return place_;
  }

 private:
  static constexpr unsigned charges_a_turn = 128;
  static constexpr std::uint64_t bytes_a_turn = std::uint64_t{32} << 20;

  std::size_t place_ = 0;
  unsigned charges_ = 0;
  std::uint64_t bytes_ = 0;
  std::set<std::string> hashes_;
};

}  // namespace troth::keeper
