// The single-layer operator, collocated at cell centres with a constant density on each cell.
//
// The unknown of a cell is its charge, density times area, so entry (i, j) is the mean over cell j of
//   exp(i k r) / (4 pi r),   r the distance to centre i,
// with k = 0 for Laplace's equation. Far from cell j the mean is the value at its centre. Within its reach
// the 1 / r part is integrated exactly.
#pragma once

#include <array>
#include <span>

#include "bem/numerics/triangle.hpp"
#include "hmatrix/numerics/cross_approximation.hpp"

namespace bem {

using hmatrix::Complex;
using hmatrix::Direction;
using hmatrix::Entries;
using hmatrix::Index;
using hmatrix::is_complex;
using hmatrix::squared;
using hmatrix::View;

template <class Scalar>
Scalar to_scalar(Complex value) {
  if constexpr (is_complex<Scalar>) {
    return value;
  } else {
    return value.real();
  }
}

// What the operator needs to know of one cell.
struct Cell {
  Point centre;
  double area;
  double diagonal;  // The mean of 1 / (4 pi r) over the cell, from its own centre.
  double squared_reach;
  Point remainder{};  // Of the centre, as in a Place.
};

Cell triangle_cell(const Corners& triangle);
// A cell known only by its centre and area, which acts on itself as a disc would and has no reach.
Cell disc_cell(const Point& centre, double area);

// A `wide` reach holds hundreds of cells, as where soundings lie along lines. `widened` is for a stand-in.
enum class Reach : std::uint8_t { narrow, wide, widened };

// One entry for each cell in each array. Those from squared_reach on are empty if no cell has any reach.
struct SingleLayer {
  std::span<const double> x, y, z, diagonal, area, squared_reach;
  std::array<std::span<const double>, 3> remainders;
  std::span<const Corners> corners;
  double wavenumber = 0;
  Reach reach = Reach::narrow;
};

Reach typical_reach(const SingleLayer& layer);

// Entries jump by up to 1% at the edge of a reach. If that is wide, the edge runs through large blocks and
// gives them nearly full rank. With the squared reaches times this, the jump is 1e-5.
inline constexpr double widening = 1024;

// Entry (target, source) for a target anywhere, as a receiver is.
Complex potential_at(const SingleLayer& layer, const Point& target, Index source);

// Which entries a block has. The defect is what exact integrals would add to the operator's, to second order
// in the size of the triangles. For `former`, see former_potential().
enum class Integrals : std::uint8_t { operator_itself, defect, former };

// A block of the operator, or of its transpose.
template <class T, Integrals integrals = Integrals::operator_itself>
class OperatorBlock final : public Entries<T> {
 public:
  struct Span {
    Index first;
    Index count;
  };

  OperatorBlock(const SingleLayer& layer, Span rows, Span columns, bool transposed = false)
      : Entries<T>(rows.count, columns.count),
        layer_(layer),
        rows_(rows),
        columns_(columns),
        transposed_(transposed) {}

  void evaluate(Index row, Index column, Direction direction, View<T> out) const override;
  [[nodiscard]] std::vector<typename Entries<T>::Line> rough_lines() const override;
  [[nodiscard]] bool is_quicker_in_full() const override;

 private:
  SingleLayer layer_;
  Span rows_;
  Span columns_;
  bool transposed_;
};

}  // namespace bem
