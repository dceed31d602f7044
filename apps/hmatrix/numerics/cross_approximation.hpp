// Adaptive cross approximation: a low-rank form of a block from a few of its rows and columns.
//
// The usual stopping rule looks only at the last cross, so it stops early on rows that no cross came near.
// Here a result must also pass a check, and a failed check resumes from the worst entry that it saw.
#pragma once

#include <cstdint>
#include <vector>

#include "hmatrix/numerics/truncation.hpp"

namespace hmatrix {

enum class Direction { down, across, diagonal };

// A sample has entries of every row and every column, but can only vouch for a smooth kernel.
enum class Check { sample, every_entry };

template <class T>
class Entries {
 public:
  Entries(Index rows, Index columns) : rows_(rows), columns_(columns) {}
  virtual ~Entries() = default;

  [[nodiscard]] Index rows() const { return rows_; }
  [[nodiscard]] Index columns() const { return columns_; }
  // Fills the column `out` with the entries from (row, column) onward.
  virtual void evaluate(Index row, Index column, Direction direction, View<T> out) const = 0;
  void evaluate_all(View<T> out) const {
    for (Index j = 0; j < out.columns; ++j) evaluate(0, j, Direction::down, out.column(j));
  }
  // The block in tiles that fit the cache. visit(row, column, entries) gets a tile's first row and column.
  [[nodiscard]] Index tiles() const { return tiles_down() * ((columns_ + tile_columns - 1) / tile_columns); }
  template <class Visit>
  void visit_tile(Index tile, const Visit& visit) const {
    const Index row = tile % tiles_down() * tile_rows;
    const Index column = tile / tiles_down() * tile_columns;
    const Scratch<T> out(std::min(tile_rows, rows_ - row), std::min(tile_columns, columns_ - column));
    for (Index j = 0; j < out.columns; ++j) evaluate(row, column + j, Direction::down, out.column(j));
    visit(row, column, View<T>(out));
  }
  template <class Visit>
  void for_each_tile(const Visit& visit) const {
    for (Index tile = 0; tile < tiles(); ++tile) visit_tile(tile, visit);
  }
  // Lines that may hold a lone entry unlike its neighbours, which sampling could miss. Each is checked in
  // full.
  struct Line {
    Direction direction;
    Index index;
  };
  [[nodiscard]] virtual std::vector<Line> rough_lines() const { return {}; }
  // Whether one product costs less from every entry than from crosses, although the block is far.
  [[nodiscard]] virtual bool is_quicker_in_full() const { return false; }

 private:
  static constexpr Index tile_rows = 256;
  static constexpr Index tile_columns = 32;

  [[nodiscard]] Index tiles_down() const { return (rows_ + tile_rows - 1) / tile_rows; }

  Index rows_;
  Index columns_;
};

inline constexpr Index any_rank = PTRDIFF_MAX;

// The block is about left() transpose(right()). A thread may have only one at a time.
template <class T>
class CrossApproximation {
 public:
  // It stops at `most_rank`, whatever its error is then. `for_factors` applies tolerance_at().
  CrossApproximation(const Entries<T>& entries, double tolerance, Check check = Check::sample,
                     Index most_rank = any_rank, bool for_factors = false);
  CrossApproximation(const CrossApproximation&) = delete;
  CrossApproximation& operator=(const CrossApproximation&) = delete;
  ~CrossApproximation();

  [[nodiscard]] Index rank() const { return static_cast<Index>(pivot_rows_.size()); }
  [[nodiscard]] View<const T> left() const { return left_.column_range(0, rank()); }
  [[nodiscard]] View<const T> right() const { return right_.column_range(0, rank()); }
  [[nodiscard]] const std::vector<Index>& pivot_rows() const { return pivot_rows_; }
  [[nodiscard]] const std::vector<Index>& pivot_columns() const { return pivot_columns_; }

  // y += left() transpose(right()) x
  void add_product(View<T> y, View<const T> x) const {
    const Scratch<T> projection(rank(), x.columns);
    transpose_multiply(projection, right(), x);
    multiply(y, left(), projection, Store::add);
  }

  // left() = (the pivot columns) left_mix, and right() = transpose(the pivot rows) right_mix.
  void find_mixes(View<T> left_mix, View<T> right_mix) const;

 private:
  static constexpr Index no_row = -1;

  void make_room();
  void remainder_of_row(Index row, View<T> out) const;
  void remainder_of_column(Index column, View<T> out) const;
  Index add_cross(Index row);
  [[nodiscard]] Index check_diagonals() const;
  [[nodiscard]] Index check_rough_lines() const;
  Index check_every_entry();
  [[nodiscard]] double allowed() const {
    return std::max(squared(for_factors_ ? tolerance_at(tolerance_, rank()) : tolerance_) * squared_norm_,
                    least_square);
  }

  const Entries<T>& entries_;
  double tolerance_;
  bool for_factors_;
  double squared_norm_ = 0;
  Index suspect_tile_ = 0;
  View<T> left_;
  View<T> right_;
  std::vector<Index> pivot_rows_;
  std::vector<Index> pivot_columns_;
};

}  // namespace hmatrix
