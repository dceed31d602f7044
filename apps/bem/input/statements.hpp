// Remarks that say something of a file's numbers, in words that are not understood.
//
// No list of units is complete, so these go by the place of a word: whatever stands where a unit, a factor or
// a column's name would is taken for one, unless it is known to be something else.
#pragma once

#include <span>
#include <string_view>

#include "bem/input/text.hpp"

namespace bem {

// As "Depths (fms)" and "X,Y: rods" do.
bool qualifies_an_axis(std::string_view text);
// As "Imperial units" and "z_units 0.3048" do.
bool speaks_of_unknown_units(std::string_view text);
// As "Scale 0.01" and "Elevation x100" do.
bool has_a_factor(std::string_view text);
bool is_power_of_ten(double number);
// As "z positiv nach unten" does.
bool speaks_of_a_sign(std::string_view text);

// Whether a column of this name holds a unit, a scale, a sign or a system of coordinates.
bool names_a_setting(std::string_view name);

// The first title that gives the columns another order than x, y and z, or one that is not understood. With
// `has_header`, only one that gives x or y another meaning counts. It has the number 0 if there is none.
Line find_other_order(std::span<const Line> titles, bool has_header);

}  // namespace bem
