// A sparse Cholesky factorisation in tiles, which one loop spawns column by column. The matrix is that of a
// square mesh with a few long ties, in the order of an uneven nested dissection.
#include "bench/large/kernels.hpp"

namespace bench::cholesky {
namespace {

constexpr double kernel_us = 1000;  // at most, since the mesh grows in whole steps

// For each column, the rows that the factor has. They are sorted, and start with the diagonal.
using Structure = std::vector<std::vector<Word>>;

// Puts the cells of a rectangle in order: two parts, and then the line between them.
void dissect(Draws& draws, std::vector<Word>& order, Word corner, std::array<Word, 2> size,
             std::array<Word, 2> stride) {
  if (size[0] * size[1] == 0) return;
  if (size[0] < size[1]) return dissect(draws, order, corner, {size[1], size[0]}, {stride[1], stride[0]});
  const Word cut = size[0] / 3 + draws.below(size[0] / 3 + 1);
  dissect(draws, order, corner, {cut, size[1]}, stride);
  dissect(draws, order, corner + (cut + 1) * stride[0], {size[0] - cut - 1, size[1]}, stride);
  for (Word along = 0; along < size[1]; ++along)
    order.push_back(corner + cut * stride[0] + along * stride[1]);
}

Structure structure_of(Word seed, Word side) {
  Draws draws(seed, 0);
  std::vector<Word> order;
  dissect(draws, order, 0, {side, side}, {side, 1});
  std::vector<Word> number(order.size());
  for (Word place = 0; place < order.size(); ++place) number[order[place]] = place;

  Structure rows(order.size());
  const auto tie = [&](Word one, Word other) {
    rows[std::min(number[one], number[other])].push_back(std::max(number[one], number[other]));
  };
  for (Word cell = 0; cell < order.size(); ++cell) {
    tie(cell, cell);
    if (cell % side > 0) tie(cell, cell - 1);
    if (cell >= side) tie(cell, cell - side);
    if (draws.below(500) == 0) tie(cell, draws.below(order.size()));
  }
  for (std::vector<Word>& column : rows) {
    std::ranges::sort(column);
    column.erase(std::unique(column.begin(), column.end()), column.end());
    if (column.size() > 1) rows[column[1]].insert(rows[column[1]].end(), column.begin() + 1, column.end());
  }
  return rows;
}

double kernels_in(const Structure& matrix) {
  Word count = 0;
  for (const std::vector<Word>& rows : matrix) count += triangle(rows.size());
  return static_cast<double>(count);
}

Structure matrix_of(const Settings& settings) {
  const auto at = [&](double side) { return structure_of(settings.seed, rounded(side)); };
  const double kernels = share_of_work(settings, kernel_us);
  return at(size_for(kernels, std::max(2.0, std::cbrt(kernels / 20)),
                     [&](double side) { return kernels_in(at(side)); }));
}

// Returns the last pivot, which depends on every kernel.
template <class Kernels>
typename Kernels::Tile factor_matrix(Kernels& kernels, const Settings& settings) {
  const Structure matrix = matrix_of(settings);
  kernels.mean_us = 1e6 * settings.work_seconds / kernels_in(matrix);
  std::vector<std::vector<typename Kernels::Tile>> columns;
  for (const std::vector<Word>& rows : matrix) columns.emplace_back(rows.size(), kernels.zero);
  for (const std::vector<Word>& rows : matrix) {
    const auto tile = [&](Word row, Word column) -> auto& {
      const std::vector<Word>& its_rows = matrix[rows[column]];
      return columns[rows[column]][std::ranges::lower_bound(its_rows, rows[row]) - its_rows.begin()];
    };
    eliminate(kernels, rows.size(), tile,
              [&](Word row, Word column) { return hash_of(settings.seed, rows[row], rows[column]); });
  }
  return columns.back().front();
}

future<Word> factor(const Settings& settings) {
  SpawnedKernels kernels{};
  return spawn<word_of>(factor_matrix(kernels, settings));
}

Evaluation evaluate(const Settings& settings) {
  EvaluatedKernels kernels{};
  const Word answer = factor_matrix(kernels, settings).word;
  return {answer, kernels.found.work_us, kernels.found.chain_us};
}

}  // namespace

future<Timing> start(const Settings& settings) { return spawn<timed<factor, evaluate>>(settings); }

}  // namespace bench::cholesky
