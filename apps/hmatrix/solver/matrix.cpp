#include "hmatrix/solver/matrix.hpp"

#include <bit>

namespace hmatrix {
namespace {

template <class T>
constexpr Index parts = is_complex<T> ? 2 : 1;

// Returns whether the largest entry is far enough inside a float's range for the rest to keep their digits.
template <class T>
bool narrow(View<const T> source, float* __restrict out) {
  const Index count = source.rows * parts<T>;
  std::int32_t largest = 0;
  for (Index j = 0; j < source.columns; ++j, out += count) {
    const auto* __restrict in = reinterpret_cast<const double*>(&source(0, j));
    for (Index i = 0; i < count; ++i) {
      out[i] = static_cast<float>(in[i]);
      largest = std::max(largest, std::bit_cast<std::int32_t>(out[i]) & INT32_MAX);
    }
  }
  return largest > std::bit_cast<std::int32_t>(1e-25F) && largest < std::bit_cast<std::int32_t>(1e38F);
}

template <class T>
Operands operands_of(View<T> c, const Matrix<T>& a, Index depth, View<const T> b) {
  Operands operands = detail::describe(c, a.view(), depth, b.data, 1, b.stride);
  operands.a_holds_floats = a.holds_floats();
  return operands;
}

template <class T>
constexpr Field field_of = is_complex<T> ? Field::complex : Field::real;

}  // namespace

template <class T>
Matrix<T> Matrix<T>::copy_of(View<const T> source, Precision precision) {
  if (precision == Precision::single) {
    Matrix result{
        troth::buffer<std::byte>(static_cast<std::size_t>(source.rows * source.columns) * sizeof(T) / 2),
        static_cast<std::uint32_t>(source.rows), static_cast<std::uint32_t>(source.columns), precision};
    if (narrow(source, reinterpret_cast<float*>(result.bytes.mutable_data()))) return result;
  }
  Matrix result = uninitialized(source.rows, source.columns);
  result.precision = precision;
  copy(result.edit(), source);
  return result;
}

template <class T>
void Matrix<T>::copy_to(View<T> out, Index first_row) const {
  if (!holds_floats()) return copy(out, view().row_range(first_row, out.rows));
  const Index count = out.rows * parts<T>;
  const float* __restrict in = reinterpret_cast<const float*>(bytes.data()) + first_row * parts<T>;
  for (Index j = 0; j < out.columns; ++j, in += rows * parts<T>) {
    auto* __restrict wide = reinterpret_cast<double*>(&out(0, j));
    // The next column's rows arrive while this one's are converted.
    for (Index i = 0; i < count && j + 1 < out.columns; i += 16) __builtin_prefetch(in + rows * parts<T> + i);
    for (Index i = 0; i < count; ++i) wide[i] = in[i];
  }
}

template <class T>
void Matrix<T>::times(View<T> c, View<const T> b, Store mode) const {
  detail::kernels().outer(operands_of(c, *this, columns, b), field_of<T>, mode);
}

template <class T>
void Matrix<T>::transposed_times(View<T> c, View<const T> b) const {
  detail::kernels().inner(operands_of(c, *this, rows * parts<T>, b), field_of<T>, false);
}

template struct Matrix<double>;
template struct Matrix<Complex>;

}  // namespace hmatrix
