// How far the rows or the columns of a system differ in size.
//
// Where rows differ greatly, the rounding of x leaves a residual in the large ones which can swallow a faint
// one's during a substitution. Where columns do, that residual swallows a faint one's unknown. Probes can
// miss both, since their rounding shrinks with them. So neither refinement nor a proof judges such a system,
// and evened.hpp scales it. See journal/solver/uneven-systems.md.
#pragma once

#include <algorithm>
#include <vector>

#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/norms.hpp"

namespace hmatrix {

// An operator with `static constexpr bool graded = true` answers for its own columns, which are the rows of
// its transpose.
template <class Op>
inline constexpr bool is_graded = requires { requires Op::graded; };

template <Operator Op>
std::vector<double> largest_in_rows(const Op& op, Block block) {
  std::vector<double> sizes(block.rows.size());
  op.entries(block).for_each_tile([&](Index row, Index /*column*/, View<typename Op::Scalar> tile) {
    for (Index j = 0; j < tile.columns; ++j) {
      for (Index i = 0; i < tile.rows; ++i) sizes[row + i] = worse(sizes[row + i], larger_part(tile(i, j)));
    }
  });
  return sizes;
}

template <Operator Op>
std::vector<double> sizes_along(const Op& op, Block block, Index row, Direction direction) {
  std::vector<typename Op::Scalar> line(block.columns.size());
  op.entries(block).evaluate(row, 0, direction, {line.data(), std::ssize(line), 1});
  std::vector<double> sizes(line.size());
  std::ranges::transform(line, sizes.begin(), larger_part<typename Op::Scalar>);
  return sizes;
}

// Its functions return at once. The last `probes` columns of `images` are the system times random entries.
struct Spread {
  double largest = 0;
  double smallest = std::numeric_limits<double>::infinity();

  [[nodiscard]] bool is_even() const { return largest < 0x1p20 * smallest; }

  template <Operator Op, class T>
  static troth::future<Spread> of_rows(const Hierarchy<Op>& matrix, const Vectors<T>& images, Index probes) {
    return troth::spawn<join>(matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<of_images<T>>(hints, images[panel], probes);
    }));
  }

  // It is even if both the rows and the columns are.
  template <Operator Op, class T>
  static troth::future<Spread> of_system(const Hierarchy<Op>& matrix, const Vectors<T>& images,
                                         Index probes) {
    if constexpr (requires { requires Op::has_graded_rows; }) {
      return troth::ready(Spread{});
    } else if constexpr (is_graded<Op>) {
      return of_rows(matrix, images, probes);
    } else {
      return troth::spawn<with_columns<Op>>(matrix, of_rows(matrix, images, probes),
                                            of_columns(matrix, /*diagonal_only=*/true));
    }
  }

 private:
  // A column's size lies between its diagonal entry and the largest row's, which spares reading most
  // matrices.
  template <Operator Op>
  static troth::future<Spread> with_columns(const Hierarchy<Op>& matrix, const Spread& rows,
                                            const Spread& diagonal) {
    if (!rows.is_even() || Spread{rows.largest, diagonal.smallest}.is_even()) return troth::ready(rows);
    return of_columns(matrix, /*diagonal_only=*/false);
  }

  template <Operator Op>
  static troth::future<Spread> of_columns(const Hierarchy<Op>& matrix, bool diagonal_only) {
    return troth::spawn<join>(matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      const Range columns = matrix.rows_of(panel);
      return troth::spawn<of_entries<Op>>(
          hints, matrix.op_of(panel),
          Block{columns, diagonal_only ? columns : matrix.layout.tree.range({}), Side::upper}, diagonal_only);
    }));
  }

  template <Operator Op>
  static Spread of_entries(const Op& op, Block block, bool diagonal_only) {
    std::vector<double> sizes =
        diagonal_only ? sizes_along(op, block, 0, Direction::diagonal) : largest_in_rows(op, block);
    for (std::uint32_t j = 0; j < sizes.size(); ++j) sizes[j] /= op.weight(block.rows.begin + j);
    return of_sizes(sizes);
  }

  template <class T>
  static Spread of_images(const Matrix<T>& images, Index probes) {
    std::vector<double> sizes(images.rows);
    for (Index j = images.columns - probes; j < images.columns; ++j) {
      for (Index i = 0; i < images.rows; ++i) sizes[i] = worse(sizes[i], larger_part(images(i, j)));
    }
    return of_sizes(sizes);
  }

  static Spread of_sizes(const std::vector<double>& sizes) {
    const auto [least, most] = std::ranges::minmax(sizes);
    return {most, least};
  }

  static Spread join(const std::vector<Spread>& panels) {
    Spread all;
    for (const Spread& each : panels)
      all = {std::max(all.largest, each.largest), std::min(all.smallest, each.smallest)};
    return all;
  }
};

}  // namespace hmatrix
