// Floating-point arithmetic for the recursion, as the policy that hmatrix/kernels.hpp describes.
//
// A pivot applies the transposed inverse of its diagonal leaf (see numerics/pivot.hpp). So the leaf's L is
// the identity and its W is the whole leaf: half of the triangular solves vanish and the rest are products.
#pragma once

#include <array>

#include "hmatrix/kernels.hpp"
#include "hmatrix/numerics/cross_approximation.hpp"
#include "hmatrix/numerics/truncation.hpp"
#include "hmatrix/solver/matrix.hpp"
#include "hmatrix/solver/settings.hpp"

namespace hmatrix {

// Where Gram matrices keep enough digits, so do floats, which halve the memory and the traffic.
inline Precision precision_for(double tolerance) {
  return summary_for(tolerance) == Summary::gram ? Precision::single : Precision::full;
}

inline constexpr std::size_t most_terms = 16;
using Widths = std::array<std::uint16_t, most_terms>;  // Each term's rank; zero for one that is absent.

// All of the policy that does not depend on where the entries come from.
template <class T>
struct Arithmetic {
  using Settings = Accuracy;
  using Matrix = hmatrix::Matrix<T>;
  using Matrices = std::span<const Matrix>;
  using Terms = std::span<const TermShape>;

  // A factor is some of the block's own lines times a mix. Both arrays go by Factor.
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

  static Matrix dense_block(const Entries<T>& entries, Precision precision);
  static LowRank<Matrix> low_rank_block(const Entries<T>& entries, double tolerance, Check check,
                                        Precision precision);
  static Skeleton skeleton_of(const Entries<T>& entries, double tolerance, Check check);
  static Matrix panel_of(const Entries<T>& entries, const Skeleton& skeleton, Factor factor,
                         Precision precision);

  // A leaf that cannot be inverted gives a pivot of zeros. Refinement's probes then never shrink on its rows.
  static Matrix add_dense(const Settings& settings, Block block, const Matrix& matrix, Terms terms,
                          Matrices matrices, bool factorize);
  static Matrix solve_dense(Side side, const Matrix& pivot, const Matrix& matrix);
  static LowRank<Matrix> add_low_rank(const Settings& settings, Block block, Terms terms, Matrices matrices);

  static Gram gram(const Settings& settings, TermMask present, Matrices panels);
  static Gram combine(std::span<const Gram> grams);
  static Core truncate(const Settings& settings, Block block, const Gram& left, const Gram& right);
  static bool too_large(const Core& core) { return core.too_large; }
  static Matrix apply(const Core& core, Factor factor, TermMask present, Matrices panels);

  static Matrix project(const Matrix& a, const Matrix& b);
  static Matrix add(Matrices parts);
  static Matrix update(const Update& update, Matrices matrices);
};

// A value that gives the entries of a matrix in the tree's order. entries(block) returns something derived
// from Entries<Scalar>. Errors are measured on the solution times weight(row).
template <class Op>
concept Operator = requires(const Op& op, Block block, std::uint32_t row) {
  { op.entries(block) } -> std::derived_from<Entries<typename Op::Scalar>>;
  { op.weight(row) } -> std::convertible_to<double>;
};

// For an operator or a kernel with `static constexpr bool smooth = true`, the first factors are made from
// samples of the far blocks. That is a guess, which no check shares: a kernel of short range is analytic too,
// and a few entries are all that its far blocks hold.
template <class Op>
inline constexpr bool is_smooth = requires { requires Op::smooth; };

// An operator's identity() is a hash of all that its entries follow from, which spares reading them.
template <class Op>
inline constexpr bool has_identity = requires(const Op& op) { op.identity(); };

template <Operator Op>
struct Policy : Arithmetic<typename Op::Scalar> {
  using Base = Arithmetic<typename Op::Scalar>;
  using typename Base::Matrix;
  using typename Base::Skeleton;

  struct Problem {
    Op op;
    double tolerance;
    Check check;
  };

  static Matrix assemble_dense(const Problem& problem, Block block) {
    return Base::dense_block(problem.op.entries(block), precision_for(problem.tolerance));
  }
  static LowRank<Matrix> assemble_low_rank(const Problem& problem, Block block) {
    return Base::low_rank_block(problem.op.entries(block), problem.tolerance, problem.check,
                                precision_for(problem.tolerance));
  }
  static Skeleton choose_skeleton(const Problem& problem, Block block) {
    return Base::skeleton_of(problem.op.entries(block), problem.tolerance, problem.check);
  }
  static Matrix assemble_panel(const Problem& problem, const Skeleton& skeleton, Block block, Factor factor,
                               Range rows) {
    // The right factor is the left one of the transposed block.
    const Block lines = factor == Factor::left ? Block{rows, block.columns, block.side}
                                               : Block{rows, block.rows, other(block.side)};
    return Base::panel_of(problem.op.entries(lines), skeleton, factor, precision_for(problem.tolerance));
  }
};

}  // namespace hmatrix
