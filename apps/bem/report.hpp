// The job's result: a line of text, solution.npy, solution.vtu and blocks.svg.
#pragma once

#include <troth/troth.hpp>

#include "bem/output/formats.hpp"
#include "bem/system.hpp"

namespace bem {

struct Drawing {
  VtuGeometry sizes;
  troth::buffer<char> arrays;
};

struct SolutionShape {
  std::vector<double> frequencies;
  std::size_t right_hand_sides = 1;
  bool is_complex = false;
};

Drawing draw_mesh(const Mesh& mesh);
troth::report make_report(const SolutionShape& shape, const Drawing& drawing, const Census& census,
                          const std::vector<Solution>& solutions);

}  // namespace bem
