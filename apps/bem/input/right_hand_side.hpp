// Right-hand sides from NumPy's .npy files and from tables.
#pragma once

#include <complex>
#include <vector>

#include "bem/input/text.hpp"
#include "bem/mesh.hpp"

namespace bem {

// Column by column. Each column is one right-hand side.
struct Columns {
  std::size_t rows = 0;
  std::size_t count = 0;
  bool is_complex = false;
  std::vector<std::complex<double>> values;
};

Columns read_npy(const Source& source);
Columns read_csv(const Source& source);

// Reads either format and gives one row a cell. The file has one row for each cell, or one for each point,
// in which case a cell takes the mean of its corners.
Columns read_right_hand_sides(const Source& source, const Mesh& mesh);

}  // namespace bem
