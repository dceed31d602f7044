// What the words of a header say about columns, units and signs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "bem/mesh.hpp"

namespace bem {

enum class Vertical : std::uint8_t { unstated, height, depth };

// Lower-case runs of letters or of digits, also cut where a capital follows a small letter.
std::vector<std::string> words_of(std::string_view text);

struct Meaning {
  std::vector<int> axes;    // 0, 1 and 2 for x, y and z, in the order of their first mention.
  std::vector<Unit> units;  // Each one once.
  bool says_depth = false;  // Depths are often saved as negative numbers, so this does not settle the sign.
  Vertical positive = Vertical::unstated;  // As in "positive down".
  std::vector<std::string> unknown;        // Words that are neither of these nor known to be harmless.
  bool says_height = false;
  bool says_below = false;      // As in "below datum", which makes even an elevation a depth.
  bool may_say_inches = false;  // As the name "z (in)" does, and "z in m" does not.
  bool says_negative = false;   // In a way that is not understood.
  bool says_scaled = false;
  bool says_west_or_south = false;
};

// A factor counts as an unknown word.
Meaning meaning_of(std::string_view text);
// The same, with no search for factors.
Meaning words_meaning(std::string_view text);
// The part of `text` that makes numbers other than their name and unit say, or "".
std::string factor_in(const std::string& text);

// The unit, if that is all that the text names.
std::optional<Unit> parse_unit(std::string_view text);

}  // namespace bem
