// What the name of a right-hand side may say. Nothing in it is applied, so it must not need to be.
#pragma once

#include "bem/input/load_columns.hpp"

namespace bem {

// Whether it has only so many words, beside a part, a number and a unit that has no prefix.
bool is_plain_name(std::string_view name, std::size_t most_words);

bool names_a_sign(std::string_view text);

// Fails for a sign or a factor, and for two parts whose units differ. Other words than a name's fail unless
// the user passes them over.
void check_load_names(const Source& source, const Table& table, std::span<const LoadColumns> loads,
                      bool passes_words);

}  // namespace bem
