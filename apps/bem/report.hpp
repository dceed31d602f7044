// The job's result: a line of text, solution.npy, solution.vtu, and what else there is to tell.
#pragma once

#include <troth/troth.hpp>

#include "bem/output/formats.hpp"
#include "bem/system.hpp"

namespace bem {

using Drawing = troth::buffer<char>;  // the start of solution.vtu

struct SolutionShape {
  std::size_t cells = 0;
  std::vector<double> frequencies;
  std::size_t right_hand_sides = 1;
  bool is_complex = false;
  std::size_t receivers = 0;
  std::string account;  // What was read.
  std::string account_file;

  // Of an array with that many rows for each of that many systems.
  [[nodiscard]] std::string npy_header(std::size_t systems, std::size_t rows) const;
};

Drawing draw_mesh(const Mesh& mesh);
troth::future<troth::report> start_report(const SolutionShape& shape, const troth::future<Drawing>& drawing,
                                          const std::vector<Solution>& solutions);

}  // namespace bem
