// The field of a solution at points anywhere, summed over every cell with no compression.
#pragma once

#include "bem/geometry.hpp"
#include "hmatrix/solver/multiply.hpp"

namespace bem {

template <class T>
class Receivers {
 public:
  using Points = troth::buffer<Point>;

  // By receiver and then right-hand side.
  static troth::future<troth::buffer<char>> field(const hmatrix::Hierarchy<Layer<T>>& matrix,
                                                  const Vectors<T>& x, const troth::future<Points>& points,
                                                  std::uint32_t count) {
    Vectors<T> groups;
    for (std::uint32_t first = 0; first < count; first += receivers_per_task) {
      const hmatrix::Range group{first, std::min(count, first + receivers_per_task)};
      groups.push_back(troth::spawn<add>(matrix.for_each_panel([&](std::uint32_t k, troth::hints hints) {
        // One group at a time, so that few partial sums wait.
        hints.priority = matrix.hints.first_priority + first;
        return troth::spawn<from_panel>(hints, matrix.op_of(k), matrix.rows_of(k).begin, x[k], points, group);
      })));
    }
    return troth::spawn<join>(groups);
  }

 private:
  static constexpr std::uint32_t receivers_per_task = 1024;

  // Column i is receiver group.begin + i.
  static Matrix<T> from_panel(const Layer<T>& layer, std::uint32_t first, const Matrix<T>& x,
                              const Points& points, hmatrix::Range group) {
    const SingleLayer cells = layer.geometry.layer(layer.wavenumber);
    auto result = Matrix<T>::uninitialized(x.columns, group.size());
    const hmatrix::Scratch<T> entries(x.rows, 1);
    for (Index i = 0; i < result.columns; ++i) {
      for (Index j = 0; j < x.rows; ++j)
        entries(j, 0) = to_scalar<T>(potential_at(cells, points[group.begin + i], first + j));
      transpose_multiply(result.edit().column(i), x.view(), entries);
    }
    return result;
  }

  static Matrix<T> add(const std::vector<Matrix<T>>& parts) { return hmatrix::Arithmetic<T>::add(parts); }

  static troth::buffer<char> join(const std::vector<Matrix<T>>& groups) {
    std::size_t bytes = 0;
    for (const Matrix<T>& group : groups) bytes += group.bytes.size();
    troth::buffer<char> values(bytes);
    auto* out = reinterpret_cast<std::byte*>(values.mutable_data());
    for (const Matrix<T>& group : groups) out = std::ranges::copy(group.bytes, out).out;
    return values;
  }
};

}  // namespace bem
