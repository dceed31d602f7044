#include "runtime/node/identity.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>
#include <vector>

#include "runtime/node/local_disk.hpp"

namespace troth::runtime {

std::string identity() {
  // Variants of the maths library differ in under one result in a thousand.
  constexpr int samples = 4000;
  std::vector<double> results;
  for (int i = 1; i <= samples; ++i) {
    const double x = i * 0.0123456789;
    results.insert(results.end(), {std::sin(x), std::cos(x), std::exp(x), std::log(x), std::pow(x, 1.7)});
  }
  const auto program = map_file("/proc/self/exe");
  return fmt::format("{:016x}-{:016x}", XXH3_64bits(program->data(), program->size()),
                     XXH3_64bits(results.data(), results.size() * sizeof(double)));
}

}  // namespace troth::runtime
