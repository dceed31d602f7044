// How a table is written. The file is split in every dialect, and must be a table in only one.
#pragma once

#include "bem/input/records.hpp"

namespace bem {

struct Needs {
  std::size_t least_numbers = 1;  // Of columns that hold numbers.
  std::size_t columns = 0;        // If the user has said how many there are.
};

struct Shape {
  Dialect dialect;
  bool has_comments = true;  // Or else every row starts with a comment's mark.
  std::size_t first_line = 0;
  std::size_t columns = 0;    // Up to the last that any row fills.
  std::vector<bool> numeric;  // For each field of a usual row.
};

// Fails if there is no reading, or several that differ. One with faults comes back only if all have some, so
// that the caller can name the first that matters.
Shape find_shape(const Source& source, const Answers& answers, Needs needs);

// Whether a line is only numbers and separators, and so no title.
bool is_bare_numbers(std::string_view text);

}  // namespace bem
