// One linear system, from its surface to a solution that has been checked.
#pragma once

#include "bem/census.hpp"
#include "bem/doubts.hpp"
#include "bem/options.hpp"
#include "hmatrix/numerics/scaling.hpp"

namespace bem {

// The right-hand side when the user gives none.
enum class Load : std::uint8_t { unit_potential, seafloor_potential, falling_wave };

// What all frequencies share.
struct Problem {
  Surface surface;
  std::uint32_t unknowns = 0;
  troth::future<Matrix<Complex>>
      right_hand_sides;      // In the tree's order. If it has no columns, `load` applies.
  hmatrix::Scaling scaling;  // Of the right-hand sides.
  Load load = Load::unit_potential;
  troth::future<troth::buffer<Point>> receivers;  // Only if there are any.
  std::uint32_t receiver_count = 0;
  // A real matrix solves the real and the imaginary part of each complex load as two columns.
  bool in_parts = false;
  std::uint32_t columns = 1;
  Method method = Method::hlu;
  hmatrix::Settings settings;
  std::uint32_t patch_size = 0;
  double max_quadrature_error = 0;
  std::uint32_t machines = 0;  // For one H-LU. With 0, it chooses.
};

struct SystemPlan {
  double frequency = 0;
  double wavenumber = 0;
  hmatrix::Hints hints;
  bool take_census = false;
  std::string save_to;  // The name of a file of factors, if any.
  std::string load_from;
  troth::team part;     // Of the job's progress.
  bool serves = false;  // Whether it answers requests before it ends.
};

// Its arrays are the bytes of numbers, by cell or receiver and then by right-hand side.
struct Solution {
  troth::future<troth::buffer<char>> densities;
  troth::future<troth::buffer<char>> field;  // Only if there are receivers.
  troth::future<Census> census;              // Only if asked for, and if the whole matrix was factored.
  troth::future<troth::file> factors;        // Only if they are saved.
  hmatrix::Quality quality;
  std::optional<Doubts> doubts;  // The built-in seafloor's cells have no shape to integrate over.
  Method method = Method::hlu;
  std::string failure{};  // Why no solution can be trusted. It then has nothing else.
};

// Returns at once.
template <class T>
troth::future<Solution> solve_system(const Problem& problem, const SystemPlan& plan);

}  // namespace bem
