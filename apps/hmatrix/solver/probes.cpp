#include "hmatrix/solver/probes.hpp"

#include "hmatrix/seafloor.hpp"
#include "hmatrix/solver/arithmetic.hpp"
#include "hmatrix/solver/norms.hpp"

namespace hmatrix {
namespace {

// The sum of four uniform numbers, with a variance of 1. It is less often near 0 than a normal one.
double nearly_normal(std::uint64_t seed) {
  const std::uint64_t bits = scramble(scramble(seed));
  double sum = 0;
  for (int shift = 0; shift < 64; shift += 16) sum += static_cast<double>(bits >> shift & 0xFFFF) - 32767.5;
  return sum * 0x1p-16 * std::sqrt(3.0);
}

}  // namespace

template <class T>
Matrix<T> Probes<T>::draw(std::uint32_t first, std::uint32_t rows, Index columns) {
  return Matrix<T>::computed(Precision::full, rows, columns, [&](View<T> out) {
    for (Index j = 0; j < columns; ++j) {
      for (Index i = 0; i < out.rows; ++i) out(i, j) = nearly_normal((first + i) * columns + j + 1);
    }
  });
}

template <class T>
Matrix<T> Probes<T>::gram(const Matrix<T>& images) {
  return Matrix<T>::computed(Precision::full, count, count,
                             [&](View<T> out) { adjoint_multiply(out, images.view(), images.view()); });
}

// No eigenvalue of the Gram matrix passes its largest sum of a column.
template <class T>
double Probes<T>::bound(const std::vector<Matrix<T>>& grams) {
  const Matrix<T> whole = Arithmetic<T>::add(grams);
  double largest = 0;
  for (Index j = 0; j < count; ++j) {
    double sum = 0;
    for (Index i = 0; i < count; ++i) sum += std::sqrt(squared(whole(i, j)));
    largest = worse(largest, sum);
  }
  return std::sqrt(largest / 2);
}

template <class T>
Matrix<T> Probes<T>::pair(const Matrix<T>& first, const Matrix<T>& second, double factor) {
  return Matrix<T>::computed(Precision::full, first.rows, 2 * count, [&](View<T> out) {
    copy_times(out.column_range(0, count), first.view(), factor);
    copy_times(out.column_range(count, count), second.view(), factor);
  });
}

template <class T>
Matrix<T> Probes<T>::half(const Matrix<T>& pair, Index which, double factor) {
  return Matrix<T>::computed(Precision::full, pair.rows, count, [&](View<T> out) {
    copy_times(out, pair.view().column_range(which * count, count), factor);
  });
}

template struct Probes<double>;
template struct Probes<Complex>;

}  // namespace hmatrix
