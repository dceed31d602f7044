// Built once for each way in which static code can give other bits on another processor, and once with none.
#include <immintrin.h>

#include <troth/troth.hpp>
#ifdef WAY_eigen_caches
#include <Eigen/Core>
#endif

#include "runtime/guest/identity.hpp"

namespace {

double root(const std::vector<std::string>& arguments) {
  const auto size = static_cast<int>(arguments.size()) + 50;
#if defined(WAY_instructions)
  return __builtin_cpu_supports("avx512f") ? size : -size;
#elif defined(WAY_estimates)
  return _mm_cvtss_f32(_mm_rsqrt_ps(_mm_set1_ps(static_cast<float>(size))));
#elif defined(WAY_eigen_caches)
  const Eigen::MatrixXd ones = Eigen::MatrixXd::Ones(size, size);
  return Eigen::MatrixXd(ones * ones)(0, 0);
#else
  return troth::has_avx512() ? size + size : 2 * size;
#endif
}

}  // namespace

// With an argument, it prints the words by which its machine would be compared with others.
int main(int argc, char** argv) {
  if (argc > 1) return std::puts(troth::runtime::identity().c_str()) < 0 ? 1 : 0;
  return troth::run<root>(argc, argv);
}
