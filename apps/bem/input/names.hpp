// What the words of a header or a title say about columns, units and signs.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace bem {

struct Unit {
  std::string name;   // Empty if none was stated.
  double metres = 0;  // Zero for degrees.

  [[nodiscard]] bool stated() const { return !name.empty(); }
  [[nodiscard]] bool is_degrees() const { return stated() && metres == 0; }
  bool operator==(const Unit&) const = default;
};

inline const Unit metres{"metres", 1};
inline const Unit degrees{"degrees", 0};

enum class Vertical : std::uint8_t { unstated, height, depth };

// Lower-case runs of letters or of digits, also cut where a capital follows a small letter.
std::vector<std::string> words_of(std::string_view text);

struct Meaning {
  std::vector<int> axes;    // 0, 1 and 2 for x, y and z, in the order of their first mention.
  std::vector<Unit> units;  // Each one once.
  bool says_depth = false;  // Depths are often saved as negative numbers, so this does not settle the sign.
  Vertical positive = Vertical::unstated;  // As in "positive down".
  std::vector<std::string> unknown;        // Words that are neither of these nor known to be harmless.
};

Meaning meaning_of(std::string_view text);

// The unit, if that is all that the text names.
std::optional<Unit> parse_unit(std::string_view text);

}  // namespace bem
