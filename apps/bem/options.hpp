// The command line of troth-bem.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bem/input/read_mesh.hpp"
#include "hmatrix/solver/settings.hpp"
#include "hmatrix/solver/team.hpp"

namespace bem {

enum class Method : std::uint8_t { hlu, patches };

struct Options {
  std::string surface_file;
  std::uint32_t seafloor = 0;
  Reading reading;
  std::string right_hand_side_file;
  std::vector<std::string> right_hand_side_roles;
  Answers right_hand_side_answers;
  std::string receivers_file;
  Reading receivers_reading;
  std::vector<double> frequencies;  // None for Laplace's equation.
  double sound_speed = 1500;
  double max_quadrature_error = 0.1;
  // Patches are 1.3 times as fast on one machine and several times on many, so choose them for a large open
  // surface. They are not the default because they may not converge. See journal/solver/bem-on-a-cluster.md.
  Method method = Method::hlu;
  hmatrix::Settings settings;
  std::uint32_t patch_size = 8192;
  std::uint32_t machines = 0;  // For one H-LU. With 0, it chooses.
  std::uint32_t strip = 0;     // Likewise.
  bool serve = false;
  bool save_factors = false;
  std::vector<std::string> factor_files;  // One for each system, or none.
  std::string out;
};

// Prints help or a message and returns an exit code, unless the arguments describe a job.
std::optional<int> parse_options(std::vector<std::string> arguments, Options& options);

}  // namespace bem
