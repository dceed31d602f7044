// A program's own use of Eigen, built for narrower vectors than the library is. The linker must not hand
// these functions to the library, which would then free with one alignment what was allocated with another.
#include <Eigen/Core>

template class Eigen::DenseStorage<std::complex<double>, Eigen::Dynamic, Eigen::Dynamic, Eigen::Dynamic, 0>;
template std::complex<double>* Eigen::internal::conditional_aligned_new_auto<std::complex<double>, true>(
    std::size_t);
