// One linear system, from its geometry to a solution that has been checked.
#pragma once

#include "bem/census.hpp"

namespace bem {

struct Solution {
  troth::buffer<double> densities;  // By cell and then right-hand side. A complex number is two entries.
  double residual = 0;              // The worst right-hand side's, relative, on exact rows.
};

struct Outcome {
  troth::future<Solution> solution;
  troth::future<Census> census;  // Only if asked for.
};

struct SystemPlan {
  hmatrix::Layout layout;
  Accuracy accuracy;
  hmatrix::Hints hints;
  bool take_census = false;
};

// Returns at once. The solution is an error if the system is singular or the residual is too large.
template <class T>
Outcome solve_system(const SystemPlan& plan, const troth::future<Problem>& problem,
                     const troth::future<hmatrix::Boxes>& boxes);

}  // namespace bem
