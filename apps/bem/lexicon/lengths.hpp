// The names of lengths in every language of the Unicode CLDR.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

namespace bem {

struct LengthWord {
  // A stem may have an ending. In a script with no capitals, a name may be joined to what comes before it
  // too.
  enum class Part : std::uint8_t { whole, stem, anywhere };

  std::string_view text;
  Part part;
  bool is_metre;
};

// write_lengths.cpp writes its source.
std::span<const LengthWord> length_words();

}  // namespace bem
