// The command line of troth-bem.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bem/input/read_mesh.hpp"

namespace bem {

struct Options {
  std::string surface_file;
  std::uint32_t seafloor = 0;
  Units units = Units::unstated;
  std::string right_hand_side_file;
  std::vector<double> frequencies;  // None for Laplace's equation.
  double sound_speed = 1500;
  double tolerance = 1e-4;
  std::uint32_t max_rank = 96;
  std::uint32_t leaf_size = 64;
  std::uint32_t panel_size = 512;
  std::uint32_t terms = 4;
  double eta = 4;
};

// Prints help or a message and returns an exit code, unless the arguments describe a job.
std::optional<int> parse_options(std::vector<std::string> arguments, Options& options);

}  // namespace bem
