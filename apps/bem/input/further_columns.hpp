// The columns of a table of points that are not x, y and z.
#pragma once

#include "bem/input/free_text.hpp"
#include "bem/input/table.hpp"

namespace bem {

// Fails for one that might change what the coordinates mean, unless the user has named the columns or ignores
// the file's text. Lists each in `account`. `table` is before its first row.
void check_further_columns(const Source& source, const Answers& answers, const Table& table,
                           const Convention& convention, std::vector<std::string>& account);

}  // namespace bem
