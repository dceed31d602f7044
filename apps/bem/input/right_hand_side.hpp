// Right-hand sides from NumPy's .npy files and from tables.
#pragma once

#include <complex>
#include <vector>

#include "bem/input/records.hpp"
#include "bem/mesh.hpp"
#include "hmatrix/numerics/scaling.hpp"

namespace bem {

// Column by column. Each column is one right-hand side.
struct Columns {
  std::size_t rows = 0;
  std::size_t count = 0;
  bool is_complex = false;
  std::vector<std::complex<double>> values;
  std::string account;              // What was read, for the user to check.
  std::vector<std::string> unread;  // What was not.
  hmatrix::Scaling scaling{};       // What was done to `values`, if they were huge or tiny.
};

Columns read_npy(const Source& source);

// Reads either format and gives one row a cell. The file has one row for each cell, or one for each point,
// in which case a cell takes the mean of its corners. `roles` are as for find_loads().
Columns read_right_hand_sides(const Source& source, const Mesh& mesh,
                              const std::vector<std::string>& roles = {}, const Answers& answers = {});

}  // namespace bem
