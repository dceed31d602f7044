// Filling a result's files from its segments; see result_file.hpp.
#pragma once

#include "control/files.hpp"
#include "launch/extent.hpp"

namespace troth::keeper {

// For opening a draft again. In its place another account may have put a link or a pipe.
inline constexpr int only_a_draft = O_NOFOLLOW | O_NONBLOCK;

// Where an extent belongs.
struct Landing {
  launch::Extent extent;
  std::uint64_t file = 0;
  std::uint64_t position = 0;
};

// All that one segment has to give.
struct Filling {
  Blob segment;
  std::span<const fs::path> files;  // which exist
  std::vector<Landing> landings;    // in the segment's order

  // Takes the segment's bytes from its start. It may be done again, with another copy.
  [[nodiscard]] Sink sink() const;
};

// Carries them all out, or throws.
using Filler = std::function<void(const std::vector<Filling>&)>;

// Calls `work` for each, on up to that many threads, and throws what it does.
void for_each_filling(const std::vector<Filling>& fillings, std::size_t threads,
                      const std::function<void(const Filling&)>& work);

}  // namespace troth::keeper
