#include "hmatrix/solver/band.hpp"

#include <optional>

namespace hmatrix {
namespace {

// The mean relative error of a product of two floats, and a little more.
constexpr double float_error = 5e-8;
// A kernel's noise and kinks have full rank. Past these, keeping them would take far more than the factors
// do.
constexpr Index modest_rank = 128;
constexpr Index most_growth_of_rank = 4;

// Entry t is about the squared norm of all crosses from t on.
template <class T>
std::vector<double> tails_of(const CrossApproximation<T>& cross) {
  std::vector<double> tails(cross.rank() + 1);
  for (Index t = cross.rank(); t-- > 0;)
    tails[t] = tails[t + 1] + squared_norm(cross.left().column(t)) * squared_norm(cross.right().column(t));
  return tails;
}

}  // namespace

template <class T>
bool Band<T>::add(std::uint32_t row, std::uint32_t column, const Entries<T>& entries, bool far,
                  Fineness fineness) {
  if (!far) {
    const Scratch<T> leaf(entries.rows(), entries.columns());
    entries.evaluate_all(leaf);
    terms.push_back({row, column, 1});
    factors.push_back(
        Matrix<T>::copy_of(leaf, fineness.kept >= float_error ? Precision::single : Precision::full));
    return true;
  }
  std::optional<CrossApproximation<T>> found(std::in_place, entries, fineness.kept, fineness.check,
                                             modest_rank);
  if (found->rank() == modest_rank) {
    const Index most = modest_rank + most_growth_of_rank * found.emplace(entries, fineness.rough).rank() + 1;
    if (found.emplace(entries, fineness.kept, fineness.check, most).rank() == most) return false;
  }
  const CrossApproximation<T>& cross = *found;
  const std::vector<double> tails = tails_of(cross);
  const auto rank_for = [&](double tolerance) {
    return std::ranges::count_if(tails.begin(), tails.end() - 1,
                                 [&](double tail) { return !(tail <= squared(tolerance) * tails[0]); });
  };
  const auto keep = [&](Index first, Index end, Precision precision) {
    if (first == end) return;
    terms.push_back({row, column, 2});
    for (const View<const T> factor : {cross.left(), cross.right()})
      factors.push_back(Matrix<T>::copy_of(factor.column_range(first, end - first), precision));
  };
  // Crosses dwindle, so floats have enough digits for all but the first few.
  const Index wide = rank_for(fineness.kept / float_error);
  keep(0, wide, Precision::full);
  keep(wide, rank_for(fineness.kept), Precision::single);
  return true;
}

template <class T>
Matrix<T> Band<T>::times(const Band& band, bool transposed, const std::vector<Matrix<T>>& panels) {
  const Matrix<T> operand = stacked(panels);
  auto result = Matrix<T>::zeros(transposed ? band.columns : band.rows, operand.columns);
  const View<T> y = result.edit();
  std::span<const Matrix<T>> rest = band.factors;
  for (const Term& term : band.terms) {
    const Matrix<T>* const left = rest.data();
    const Matrix<T>* const right = term.factors == 2 ? left + 1 : nullptr;
    rest = rest.subspan(term.factors);
    const Index width = right != nullptr ? right->rows : left->columns;
    if (transposed) {
      apply_factors(y.row_range(term.column, width), right, left,
                    operand.view().row_range(term.row, left->rows), Store::add);
    } else {
      apply_factors(y.row_range(term.row, left->rows), left, right,
                    operand.view().row_range(term.column, width), Store::add);
    }
  }
  return result;
}

template <class T>
Matrix<T> Band<T>::stacked(const std::vector<Matrix<T>>& panels) {
  Index height = 0;
  for (const Matrix<T>& panel : panels) height += panel.rows;
  auto result = Matrix<T>::uninitialized(height, panels.front().columns);
  for (Index row = 0; const Matrix<T>& panel : panels) {
    panel.copy_to(result.edit().row_range(row, panel.rows));
    row += panel.rows;
  }
  return result;
}

template <class T>
Matrix<T> Band<T>::gather(std::uint32_t rows, const std::vector<std::uint32_t>& firsts,
                          const std::vector<Matrix<T>>& parts) {
  auto sum = Matrix<T>::zeros(rows, parts.front().columns);
  for (std::size_t i = 0; i < parts.size(); ++i)
    copy(sum.edit(), parts[i].view().row_range(firsts[i], rows), Store::add);
  return sum;
}

template struct Band<double>;
template struct Band<Complex>;

}  // namespace hmatrix
