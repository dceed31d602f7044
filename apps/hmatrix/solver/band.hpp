// The blocks of one batch, compressed and stored as one value.
#pragma once

#include "hmatrix/numerics/cross_approximation.hpp"
#include "hmatrix/solver/matrix.hpp"

namespace hmatrix {

struct Fineness {
  double kept = 0;  // The tolerance of each block.
  Check check = Check::sample;
  double rough = 0;  // That of the factors.
};

// Its columns are those of the batch's clusters, laid end to end.
template <class T>
struct Band {
  struct Term {
    std::uint32_t row, column;
    std::uint32_t factors;  // 1 if it is dense, or 2 for left transpose(right).
  };

  std::uint32_t rows = 0;
  std::uint32_t columns = 0;
  std::vector<Term> terms{};
  std::vector<Matrix<T>> factors{};  // Those of each term in turn.

  // Stores a block that starts at (row, column). Returns false if it does not compress that finely.
  [[nodiscard]] bool add(std::uint32_t row, std::uint32_t column, const Entries<T>& entries, bool far,
                         Fineness fineness);

  // The band or its transpose, times panels laid end to end.
  static Matrix<T> times(const Band& band, bool transposed, const std::vector<Matrix<T>>& panels);
  static Matrix<T> stacked(const std::vector<Matrix<T>>& panels);
  // The sum of `rows` rows of each part, from its own first on.
  static Matrix<T> gather(std::uint32_t rows, const std::vector<std::uint32_t>& firsts,
                          const std::vector<Matrix<T>>& parts);
};

}  // namespace hmatrix
