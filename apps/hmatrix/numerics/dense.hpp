// Views of column-major matrices, and the dense arithmetic on them. No result depends on alignment, on cache
// sizes or on the processor's vector width.
#pragma once

#include <algorithm>
#include <complex>
#include <cstddef>
#include <type_traits>

#include "hmatrix/numerics/product_kernels.hpp"

namespace hmatrix {

using Index = std::ptrdiff_t;
using Complex = std::complex<double>;

template <class T>
inline constexpr bool is_complex = std::is_same_v<std::remove_const_t<T>, Complex>;

// Smaller squares are about to lose their digits, so what has one counts as zero.
inline constexpr double least_square = 1e-280;

inline double conjugate(double x) { return x; }
inline Complex conjugate(Complex z) { return std::conj(z); }
// std::norm and std::abs go through the C library's hypot.
inline double squared(double x) { return x * x; }
inline double squared(Complex z) { return z.real() * z.real() + z.imag() * z.imag(); }

template <class T>
struct View {
  T* data = nullptr;
  Index rows = 0;
  Index columns = 0;
  Index stride = rows;

  T& operator()(Index row, Index column) const { return data[row + column * stride]; }
  [[nodiscard]] View row_range(Index first, Index count) const {
    return {data + first, count, columns, stride};
  }
  [[nodiscard]] View column_range(Index first, Index count) const {
    return {data + first * stride, rows, count, stride};
  }
  [[nodiscard]] View column(Index index) const { return column_range(index, 1); }
  operator View<const T>() const { return {data, rows, columns, stride}; }
};

// A read-only operand. Its type follows from the function's other arguments.
template <class T>
using In = std::type_identity_t<View<const T>>;

namespace detail {
void* push_scratch(std::size_t bytes);
void pop_scratch();
const ProductKernels& kernels();

// Columns start on cache lines, and never a multiple of 512 bytes apart, where they would evict each other.
template <class T>
View<T> push_matrix(Index rows, Index columns) {
  const Index stride = ((rows + 7) / 8 | 1) * 8;
  return {static_cast<T*>(push_scratch(static_cast<std::size_t>(stride * columns) * sizeof(T))), rows,
          columns, stride};
}

template <class T>
Operands describe(View<T> c, In<T> a, Index depth, const T* b, Index b_step, Index b_stride) {
  constexpr Index parts = is_complex<T> ? 2 : 1;
  return {c.rows * parts,
          c.columns,
          depth,
          reinterpret_cast<const double*>(a.data),
          a.stride * parts,
          reinterpret_cast<const double*>(b),
          b_step * parts,
          b_stride * parts,
          reinterpret_cast<double*>(c.data),
          c.stride * parts};
}

template <class T>
void inner(View<T> c, In<T> a, In<T> b, Field complex_field, bool lower) {
  kernels().inner(describe(c, a, a.rows * (is_complex<T> ? 2 : 1), b.data, 1, b.stride),
                  is_complex<T> ? complex_field : Field::real, lower);
}
}  // namespace detail

// An uninitialised temporary in memory that the thread keeps. Only for local variables of plain functions.
template <class T>
class Scratch : public View<T> {
 public:
  Scratch(Index height, Index width) : View<T>(detail::push_matrix<T>(height, width)) {}
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { detail::pop_scratch(); }
};

template <class T>
void fill(View<T> c, std::type_identity_t<T> value) {
  for (Index j = 0; j < c.columns; ++j) std::fill_n(&c(0, j), c.rows, value);
}

// c = a, c += a or c -= a
template <class T>
void copy(View<T> c, In<T> a, Store mode = Store::assign) {
  for (Index j = 0; j < c.columns; ++j) {
    T* __restrict to = &c(0, j);
    const T* __restrict from = &a(0, j);
    if (mode == Store::assign) {
      std::copy_n(from, c.rows, to);
    } else {
      const double sign = mode == Store::add ? 1 : -1;
      for (Index i = 0; i < c.rows; ++i) to[i] += sign * from[i];
    }
  }
}

template <class T>
void copy_times(View<T> to, In<T> from, double factor) {
  for (Index j = 0; j < to.columns; ++j) {
    for (Index i = 0; i < to.rows; ++i) to(i, j) = factor * from(i, j);
  }
}

template <class T>
void transpose(View<T> c, In<T> a) {
  for (Index j = 0; j < c.columns; ++j) {
    for (Index i = 0; i < c.rows; ++i) c(i, j) = a(j, i);
  }
}

// c = a b
template <class T>
void multiply(View<T> c, In<T> a, In<T> b, Store mode = Store::assign) {
  detail::kernels().outer(detail::describe(c, a, a.columns, b.data, 1, b.stride),
                          is_complex<T> ? Field::complex : Field::real, mode);
}

// c = a transpose(b)
template <class T>
void multiply_by_transpose(View<T> c, In<T> a, In<T> b, Store mode = Store::assign) {
  detail::kernels().outer(detail::describe(c, a, a.columns, b.data, b.stride, 1),
                          is_complex<T> ? Field::complex : Field::real, mode);
}

// c = transpose(a) b
template <class T>
void transpose_multiply(View<T> c, In<T> a, In<T> b) {
  detail::inner(c, a, b, Field::complex, false);
}

// c = adjoint(a) b
template <class T>
void adjoint_multiply(View<T> c, In<T> a, In<T> b) {
  detail::inner(c, a, b, Field::conjugate_a, false);
}

// The diagonal and lower triangle of adjoint(a) a. Entries above the diagonal are left unspecified.
template <class T>
void lower_gram(View<T> c, In<T> a) {
  detail::inner(c, a, a, Field::conjugate_a, true);
}

template <class T>
double squared_norm(View<T> a) {
  double sum = 0;
  for (Index j = 0; j < a.columns; ++j) {
    std::remove_const_t<T> product{};
    adjoint_multiply(View<std::remove_const_t<T>>{&product, 1, 1}, a.column(j), a.column(j));
    sum += std::real(product);
  }
  return sum;
}

// high + low -= a b, with twice the digits of a double.
template <class T>
void subtract_product_closely(View<T> high, View<T> low, In<T> a, In<T> b);

// The row of a column that has the largest magnitude. Requires: between 1 and 2^24 rows.
template <class T>
Index largest_row(In<T> column);

// Replaces a square matrix with its inverse, by Gauss-Jordan elimination with partial pivoting.
// Returns false if the matrix is singular to working precision, or not finite.
template <class T>
[[nodiscard]] bool invert(View<T> a);

}  // namespace hmatrix
