// Runs of rows and columns from all over a large block. They have about its rank, at a small part of the
// cost.
#pragma once

#include "hmatrix/numerics/cross_approximation.hpp"

namespace hmatrix {

template <class T>
class Excerpt final : public Entries<T> {
 public:
  explicit Excerpt(const Entries<T>& whole)
      : Entries<T>(std::min(whole.rows(), most_lines), std::min(whole.columns(), most_lines)),
        whole_(whole) {}

  void evaluate(Index row, Index column, Direction direction, View<T> out) const override {
    const bool down = direction != Direction::across;
    const bool across = direction != Direction::down;
    for (Index done = 0; done < out.rows;) {
      const Index i = row + (down ? done : 0);
      const Index j = column + (across ? done : 0);
      const Index count = std::min(out.rows - done, run - std::max(down ? i % run : 0, across ? j % run : 0));
      whole_.evaluate(origin(i, whole_.rows()), origin(j, whole_.columns()), direction,
                      out.row_range(done, count));
      done += count;
    }
  }

 private:
  static constexpr Index run = 8;
  static constexpr Index most_lines = 2048;

  static Index origin(Index line, Index lines) {
    return (line - line % run) * std::max(lines, most_lines) / most_lines + line % run;
  }

  const Entries<T>& whole_;
};

}  // namespace hmatrix
