// Remarks in a language that the reader does not know.
//
// Such a remark cannot be told from a title by its shape. But whatever its language, it cannot state a unit
// without naming one, and it writes axes as X, Y and Z and factors in digits.
#pragma once

#include <string_view>

namespace bem {

struct Bearing {
  bool on_units = false;  // As "Luvut ovat jalkoina" and "Kerroin 0,01" may have.
  bool on_sign = false;   // As "Z kasvaa alaspäin" may.
  bool on_order = false;  // As "X on pohjoinen" may.
};

// It has none if the remark is in English.
Bearing bearing_of_unread(std::string_view text);

}  // namespace bem
