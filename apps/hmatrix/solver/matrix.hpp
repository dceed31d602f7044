// A dense matrix as a value that tasks pass to each other.
#pragma once

#include <cstdint>
#include <troth/troth.hpp>
#include <vector>

#include "hmatrix/numerics/dense.hpp"

namespace hmatrix {

// How a matrix is stored. Arithmetic is always in double precision.
enum class Precision : std::uint8_t { full, single };

// Column-major, with no gaps. T is double or std::complex<double>.
template <class T>
struct Matrix {
  troth::buffer<std::byte> bytes;
  std::uint32_t rows = 0;
  std::uint32_t columns = 0;
  // Passed on to what is computed from it. Entries beyond a float's range are stored in full all the same.
  Precision precision = Precision::full;

  static Matrix uninitialized(Index rows, Index columns) {
    return {troth::buffer<std::byte>(static_cast<std::size_t>(rows * columns) * sizeof(T)),
            static_cast<std::uint32_t>(rows), static_cast<std::uint32_t>(columns)};
  }
  static Matrix zeros(Index rows, Index columns) {
    return computed(Precision::full, rows, columns, [](View<T> entries) { fill(entries, 0); });
  }
  static Matrix copy_of(View<const T> source, Precision precision = Precision::full);
  // `write` gets a View<T> to fill.
  template <class Write>
  static Matrix computed(Precision precision, Index rows, Index columns, const Write& write) {
    if (precision == Precision::single) {
      const Scratch<T> entries(rows, columns);
      write(View<T>(entries));
      return copy_of(entries, precision);
    }
    Matrix result = uninitialized(rows, columns);
    write(result.edit());
    return result;
  }

  [[nodiscard]] bool holds_floats() const { return bytes.size() < sizeof(T) * rows * columns; }
  // Fills `out` with the rows from `first_row` on.
  void copy_to(View<T> out, Index first_row = 0) const;

  // c = this b, and c = transpose(this) b, with no copy of floats.
  void times(View<T> c, View<const T> b, Store mode) const;
  void transposed_times(View<T> c, View<const T> b) const;

  // Asks for the first entries. Most matrices are too small for the processor's own prefetching to get going.
  void prefetch() const {
    for (std::size_t at = 0; at < std::min<std::size_t>(bytes.size(), 4096); at += 64)
      __builtin_prefetch(bytes.data() + at, 0, 2);
  }

  // These three require full precision, which right-hand sides and solutions have.
  [[nodiscard]] View<const T> view() const {
    return {reinterpret_cast<const T*>(bytes.data()), rows, columns};
  }
  [[nodiscard]] View<T> edit() { return {reinterpret_cast<T*>(bytes.mutable_data()), rows, columns}; }
  const T& operator()(Index row, Index column = 0) const { return view()(row, column); }
};

template <class T>
Matrix<T> difference(const Matrix<T>& a, const Matrix<T>& b) {
  auto result = Matrix<T>::copy_of(a.view());
  copy(result.edit(), b.view(), Store::subtract);
  return result;
}

template <class T>
Matrix<T> scaled(const Matrix<T>& a, double factor) {
  return Matrix<T>::computed(Precision::full, a.rows, a.columns,
                             [&](View<T> out) { copy_times(out, a.view(), factor); });
}

// Adds a block times x to y, or subtracts it. The block is `outer`, or transpose(`inner`), or their product.
template <class T>
void apply_factors(View<T> y, const Matrix<T>* outer, const Matrix<T>* inner, In<T> x, Store mode) {
  if (inner == nullptr) return outer->times(y, x, mode);
  const Scratch<T> projection(inner->columns, x.columns);
  inner->transposed_times(projection, x);
  outer == nullptr ? copy<T>(y, projection, mode) : outer->times(y, projection, mode);
}

// A tall matrix in the tree's order, with one future for each panel of the root cluster.
template <class T>
using Vectors = std::vector<troth::future<Matrix<T>>>;

// Gives double-precision views of matrices, which last as long as it does. It shares the stack of Scratch
// matrices, so it must not be called while a Scratch that was made after it lives.
template <class T>
class Widener {
 public:
  Widener() = default;
  Widener(const Widener&) = delete;
  Widener& operator=(const Widener&) = delete;
  ~Widener() {
    for (; copies_ > 0; --copies_) detail::pop_scratch();
  }

  View<const T> operator()(const Matrix<T>& matrix) { return (*this)(matrix, 0, matrix.rows); }
  View<const T> operator()(const Matrix<T>& matrix, Index first_row, Index rows) {
    if (!matrix.holds_floats()) return matrix.view().row_range(first_row, rows);
    const View<T> wide = detail::push_matrix<T>(rows, matrix.columns);
    ++copies_;
    matrix.copy_to(wide, first_row);
    return wide;
  }

 private:
  int copies_ = 0;
};

}  // namespace hmatrix
