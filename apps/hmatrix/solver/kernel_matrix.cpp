#include "hmatrix/solver/kernel_matrix.hpp"

#include <cmath>
#include <limits>

namespace hmatrix {
namespace {

template <class T>
void evaluate_line(const KernelMatrix<T>& matrix, Index target, Index source, Direction direction,
                   double scale, View<T> out) {
  const KernelCalls<T>& calls = matrix.kernel.calls();
  const void* const arguments =
      calls.takes_points ? static_cast<const void*>(matrix.points.data()) : matrix.indices.data();
  calls.evaluate(matrix.kernel.get(), {arguments, target, source, direction, scale}, out);
}

// The largest of a row's entries on and next to the diagonal, and whether the second counts beside the first.
template <class T>
std::pair<double, bool> size_of_row(const KernelMatrix<T>& matrix, Index row) {
  const auto size_at = [&](Index column) {
    T entry{};
    evaluate_line(matrix, row, column, Direction::down, 1, {&entry, 1, 1});
    return std::abs(entry);
  };
  const double own = size_at(row);
  const double next = size_at((row + 1) % std::ssize(matrix.indices));
  return {std::max(own, next), next > own * std::numeric_limits<double>::epsilon()};
}

// The numerics square the entries. This is 1 if that is safe in any row, and otherwise a power of two that
// brings the largest near 1. An identity row or a penalty says nothing of the entries off the diagonal, so
// such rows count only if there are no others.
template <class T>
double usable_scale(const KernelMatrix<T>& matrix) {
  for (const bool any_row : {false, true}) {
    double largest = 0;
    for (Index row = 0; row < std::ssize(matrix.indices); ++row) {
      const auto [size, coupled] = size_of_row(matrix, row);
      if (!coupled && !any_row) continue;
      if (size > 1e-130 && size < 1e145) return 1;
      largest = std::max(largest, size);
    }
    if (largest > 0 && std::isfinite(largest))
      return std::ldexp(1.0, -std::ilogb(std::max(largest, std::numeric_limits<double>::min())));
  }
  return 1;
}

}  // namespace

template <class T>
void KernelMatrix<T>::BlockEntries::evaluate(Index row, Index column, Direction direction,
                                             View<T> out) const {
  Index target = block_.rows.begin + row;
  Index source = block_.columns.begin + column;
  if (block_.side == Side::upper) {
    std::swap(target, source);
    if (direction != Direction::diagonal)
      direction = direction == Direction::down ? Direction::across : Direction::down;
  }
  evaluate_line(matrix_, target, source, direction, matrix_.scale, out);
  const auto scale_by = [&](std::span<const double> scales, Index first, Direction along_one) {
    for (Index n = 0; !scales.empty() && n < out.rows; ++n)
      out.data[n] *= scales[direction == along_one ? first : first + n];
  };
  scale_by(matrix_.column_scales.span(), source, Direction::down);
  scale_by(matrix_.row_scales.span(), target, Direction::across);
}

template <class T>
KernelMatrix<T> KernelMatrix<T>::ordered(const AnyKernel<T>& kernel, const NumberedPoints& points,
                                         const Clusters& clusters) {
  troth::buffer<Point> in_order(kernel.calls().takes_points ? points.size() : 0);
  std::ranges::transform(clusters.order.span().first(in_order.size()), in_order.mutable_data(),
                         [&](std::uint32_t i) { return points[i].point; });
  KernelMatrix matrix{kernel, std::move(in_order), clusters.order};
  matrix.scale = usable_scale(matrix);
  return matrix;
}

template struct KernelMatrix<double>;
template struct KernelMatrix<Complex>;

}  // namespace hmatrix
