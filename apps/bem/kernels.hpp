// The arithmetic of the real solver, as the policy that hmatrix/kernels.hpp describes.
//
// A pivot is the transposed inverse of its diagonal leaf, found with partial pivoting. So the leaf's L is the
// identity and its W is the whole leaf: half of the triangular solves vanish and the rest are products.
#pragma once

#include <array>
#include <troth/troth.hpp>

#include "bem/geometry.hpp"
#include "bem/numerics/truncation.hpp"
#include "hmatrix/kernels.hpp"

namespace bem {

// Column-major, with no gaps.
template <class T>
struct Matrix {
  troth::buffer<T> entries;
  std::uint32_t rows = 0;
  std::uint32_t columns = 0;

  static Matrix uninitialized(Index rows, Index columns) {
    return {troth::buffer<T>(static_cast<std::size_t>(rows * columns)), static_cast<std::uint32_t>(rows),
            static_cast<std::uint32_t>(columns)};
  }
  static Matrix copy_of(View<const T> source) {
    Matrix result = uninitialized(source.rows, source.columns);
    copy(result.edit(), source);
    return result;
  }
  [[nodiscard]] View<const T> view() const { return {entries.data(), rows, columns}; }
  [[nodiscard]] View<T> edit() { return {entries.mutable_data(), rows, columns}; }
};

struct Accuracy {
  double tolerance = 0;
  std::uint32_t max_rank = 0;
};

// The right-hand side when the user gives none.
enum class Load : std::uint8_t { unit_potential, seafloor_potential, falling_wave };

struct Problem {
  Geometry geometry;
  Matrix<Complex> right_hand_sides;  // In the tree's order. If it has no columns, `load` applies.
  Load load = Load::unit_potential;
  double wavenumber = 0;
  double tolerance = 0;

  [[nodiscard]] SingleLayer layer() const { return geometry.layer(wavenumber); }
};

inline constexpr std::size_t most_terms = 16;
using Widths = std::array<std::uint16_t, most_terms>;  // Each term's rank; zero for one that is absent.

template <class T>
struct Kernels {
  using Settings = Accuracy;
  using Problem = bem::Problem;
  using Matrix = bem::Matrix<T>;
  using Matrices = std::span<const Matrix>;
  using Terms = std::span<const hmatrix::TermShape>;

  // A factor is some of the block's own lines times a mix. Both arrays go by hmatrix::Factor.
  struct Skeleton {
    std::array<std::vector<Index>, 2> lines;
    std::array<Matrix, 2> mixes;
  };
  struct Gram {
    Matrix summary;
    Widths widths;
    Summary kind;
  };
  struct Core {
    std::array<Matrix, 2> coefficients;
    Widths widths;
    bool too_large;
  };

  static Matrix assemble_dense(const Problem& problem, hmatrix::Block block);
  static hmatrix::LowRank<Matrix> assemble_low_rank(const Problem& problem, hmatrix::Block block);
  static Skeleton choose_skeleton(const Problem& problem, hmatrix::Block block);
  static Matrix assemble_panel(const Problem& problem, const Skeleton& skeleton, hmatrix::Block block,
                               hmatrix::Factor factor, hmatrix::Range rows);
  static Matrix right_hand_side(const Problem& problem, hmatrix::Range rows);

  static Matrix add_dense(const Settings& settings, hmatrix::Block block, const Matrix& matrix, Terms terms,
                          Matrices matrices, bool factorize);
  static Matrix solve_dense(hmatrix::Side side, const Matrix& pivot, const Matrix& matrix);
  static hmatrix::LowRank<Matrix> add_low_rank(const Settings& settings, hmatrix::Block block, Terms terms,
                                               Matrices matrices);

  static Gram gram(const Settings& settings, hmatrix::TermMask present, Matrices panels);
  static Gram combine(std::span<const Gram> grams);
  static Core truncate(const Settings& settings, hmatrix::Block block, const Gram& left, const Gram& right);
  static bool too_large(const Core& core) { return core.too_large; }
  static Matrix apply(const Core& core, hmatrix::Factor factor, hmatrix::TermMask present, Matrices panels);

  static Matrix project(const Matrix& a, const Matrix& b);
  static Matrix add(Matrices parts);
  static Matrix update(const hmatrix::Update& update, Matrices matrices);
};

}  // namespace bem
