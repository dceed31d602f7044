// A stretch of a result's file that lies in a segment; see folder/result_file.hpp.
#pragma once

#include "launch/input_checksums.hpp"

namespace troth::launch {

// It is stored as it lies in memory.
struct Extent {
  static constexpr std::uint64_t most_bytes = InputChecksums::chunk_bytes;

  std::uint64_t offset = 0;    // in the segment
  std::uint64_t checksum = 0;  // as InputChecksums::of() gives it
  std::uint32_t segment = 0;
  std::uint32_t bytes = 0;
};

// In its result_dir, a node gives a finished segment this name, followed by its hash.
inline constexpr std::string_view segment_prefix = "segment-";

}  // namespace troth::launch
