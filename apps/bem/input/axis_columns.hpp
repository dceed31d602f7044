// Which of a table's named columns may be a coordinate.
#pragma once

#include "bem/input/table.hpp"

namespace bem {

// Those that name the axis, less those that are surely something else, as "depth_error" and "Sounding ID"
// are.
std::vector<std::size_t> columns_of_axis(const Table& table, int axis);

}  // namespace bem
