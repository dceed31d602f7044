// A sweep gives out each frequency's files as soon as it has them, and one that fails does not stop the rest.
#pragma once

#include "bem/report.hpp"

namespace bem {

// Such as solution-007-12.5Hz.npy. The frequencies are numbered too, since two may print alike.
struct FrequencyFiles {
  std::string solution, field, failure;

  static FrequencyFiles of(const std::vector<double>& frequencies, std::size_t index);
};

// Gives the solution back once its files are safe. It uses only the sizes in `shape`.
troth::future<Solution> deliver(const FrequencyFiles& files, const SolutionShape& shape,
                                const Solution& solution);

// Throws if any has failed.
void check_systems(const SolutionShape& shape, const std::vector<Solution>& solutions);

}  // namespace bem
