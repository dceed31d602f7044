// Titles, comments and further columns may state a unit, a factor, a sign or an order in any words. So they
// are never interpreted, and only the user can pass them over. See journal/solver/free-text.md.
#pragma once

#include "bem/input/records.hpp"

namespace bem {

// Fails unless the user ignores these lines. The exception is a title: the only line above `full_header`,
// which is the line of a header whose units and sign are all stated, or 0. Adds what passes to `account`.
void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                std::size_t full_header, std::vector<std::string>& account);

// Likewise for a column that is not read. `option` accepts it too, unless it is empty.
void check_further_column(const Source& source, const Answers& answers, const Line& name,
                          std::string_view option);

}  // namespace bem
