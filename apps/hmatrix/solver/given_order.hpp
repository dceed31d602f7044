// Solves and products for columns that are in the order of the points as they were given. The caller's
// unknowns are the operator's times their weights.
#pragma once

#include "hmatrix/solver/clustering.hpp"
#include "hmatrix/solver/further_solve.hpp"

namespace hmatrix {

enum class Verb : std::uint8_t { solve, solve_adjoint, multiply };

inline constexpr const char* past_tolerance =
    "the matrix is singular, not finite, or too ill-conditioned for the tolerance";
inline constexpr const char* lost_to_underflow =
    "a right-hand side is so small beside the matrix that a double cannot hold their ratio";

// No bound counts what subnormal numbers lose. The margin above them is for the operator's weights.
template <class T>
bool has_faint_column(const Matrix<T>& matrix) {
  for (Index j = 0; j < matrix.columns; ++j) {
    double largest = 0;
    for (const T entry : std::span(matrix.view().column(j).data, matrix.rows))
      largest = std::max({largest, std::abs(std::real(entry)), std::abs(std::imag(entry))});
    if (largest > 0 && largest < 1e-280) return true;
  }
  return false;
}

template <Operator Op>
class GivenOrder {
 public:
  using T = typename Op::Scalar;

  // A task of the team that called prove(). The caller checks the result's quality.
  static troth::future<Solution<T>> start(Proved<Op> proved, const troth::future<Clusters>& clusters,
                                          Verb verb, const Matrix<T>& b) {
    if (const std::string problem = misfit(proved, verb, b.rows, b.columns); !problem.empty())
      throw troth::error(problem);
    Hierarchy<Op>& matrix = proved.lu.matrix;
    if (Footprint<Op>::crowd_a_machine(b.rows, b.columns)) {
      proved.team = {};
      matrix.hints.fit_to_team();
    }
    return troth::spawn<apply>(
        proved, clusters, verb,
        troth::spawn<cut_into_panels>({.team = proved.team}, matrix, clusters, verb, troth::ready(b)));
  }

  // What is wrong with that shape, or "".
  static std::string misfit(const Proved<Op>& proved, Verb verb, std::uint32_t rows, std::uint32_t columns) {
    const std::uint32_t unknowns = proved.lu.matrix.layout.tree.unknowns;
    if (rows == unknowns && columns != 0) return "";
    return (verb == Verb::multiply ? "the operand is " : "the right-hand side is ") + std::to_string(rows) +
           " by " + std::to_string(columns) + ", but there are " + std::to_string(unknowns) + " points";
  }

  static bool underflows(const Op& op, [[maybe_unused]] Verb verb, const Matrix<T>& b, const Range& rows) {
    if constexpr (requires { op.scale; }) {
      for (Index j = 0; verb != Verb::multiply && j < b.columns; ++j) {
        if (op.underflows(rows, b.view().column(j))) return true;
      }
    }
    return false;
  }

 private:
  // What the operator has multiplied the caller's entries by.
  static double scale_of(const Op& op) {
    if constexpr (requires { op.scale; }) return op.scale;
    return 1;
  }

  // The adjoint system is the transposed one for the conjugates.
  static T entering(const Op& op, Verb verb, std::uint32_t row, T entry) {
    if (verb == Verb::multiply) return entry / op.weight(row);
    return scale_of(op) * (verb == Verb::solve ? entry : conjugate(entry) * op.weight(row));
  }

  static T leaving(const Op& op, Verb verb, std::uint32_t row, T entry) {
    if (verb == Verb::multiply) return entry / scale_of(op);
    return verb == Verb::solve ? entry * op.weight(row) : conjugate(entry);
  }

  static Matrix<T> take_rows(const Op& op, const Clusters& clusters, Verb verb, const Matrix<T>& b,
                             Range rows) {
    if (underflows(op, verb, b, rows)) throw troth::error(lost_to_underflow);
    return Matrix<T>::computed(Precision::full, rows.size(), b.columns, [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        for (std::uint32_t row = rows.begin; row < rows.end; ++row)
          out(row - rows.begin, j) = entering(op, verb, row, b(clusters.order[row], j));
      }
    });
  }

  static Vectors<T> cut_into_panels(const Hierarchy<Op>& matrix, const troth::future<Clusters>& clusters,
                                    Verb verb, const troth::future<Matrix<T>>& b) {
    return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<take_rows>(hints, matrix.op_of(panel), clusters, verb, b, matrix.rows_of(panel));
    });
  }

  static Refined<T> as_refined(const Vectors<T>& product, double tolerance) {
    return {product, {tolerance / 2, 0}};
  }

  static troth::future<Solution<T>> apply(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                          Verb verb, const Vectors<T>& b) {
    const auto refined = verb == Verb::multiply
                             ? troth::spawn<as_refined>(multiply(proved, b), proved.tolerance)
                             : solve(proved, verb == Verb::solve ? Sense::plain : Sense::transposed, b);
    return troth::spawn<await_panels>({.team = proved.team}, proved.lu.matrix.op, clusters, verb, refined);
  }

  static troth::future<Solution<T>> await_panels(const troth::future<Op>& op,
                                                 const troth::future<Clusters>& clusters, Verb verb,
                                                 const Refined<T>& refined) {
    if (refined.x.empty()) return troth::ready(Solution<T>{});
    return troth::spawn<join_panels>(op, clusters, verb, refined.x, refined.quality);
  }

  static Solution<T> join_panels(const Op& op, const Clusters& clusters, Verb verb,
                                 const std::vector<Matrix<T>>& panels, Quality quality) {
    const auto write = [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        std::uint32_t row = 0;
        for (const Matrix<T>& panel : panels) {
          for (Index i = 0; i < panel.rows; ++i, ++row)
            out(clusters.order[row], j) = leaving(op, verb, row, panel(i, j));
        }
      }
    };
    return {Matrix<T>::computed(Precision::full, std::ssize(clusters.order), panels.front().columns, write),
            quality};
  }
};

}  // namespace hmatrix
