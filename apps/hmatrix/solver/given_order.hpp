// Solves and products for columns that are in the order of the points as they were given. The caller's
// unknowns are the operator's times their weights.
#pragma once

#include "hmatrix/numerics/scaling.hpp"
#include "hmatrix/solver/clustering.hpp"
#include "hmatrix/solver/further_solve.hpp"

namespace hmatrix {

enum class Verb : std::uint8_t { solve, solve_adjoint, multiply };

template <class T>
struct Request {
  Verb verb;
  Matrix<T> columns;
  bool in_parts = false;  // Each two real columns are the parts of one complex one, and are judged as one.
};

template <class T>
struct Answer {
  Solution<T> solution;
  std::string refusal{};  // Why there is no result within the tolerance, or "".
};

struct Verdict {
  std::string refusal{};  // Why a solution must be refused, or "".
  double error = 0;       // One that the library's figure cannot see. The larger of the two is reported.
};

// A program's own check of each solution, beside the library's. This one has none.
struct NoObjection {
  // Returns at once. It judges `x`, which solves the system for `b`.
  template <Operator Op, class T>
  static troth::future<Verdict> to(const Proved<Op>& /*proved*/, Sense /*sense*/, const Vectors<T>& /*x*/,
                                   const Vectors<T>& /*b*/, bool /*in_parts*/) {
    return troth::ready(Verdict{});
  }
};

template <Operator Op, class Objection = NoObjection>
class GivenOrder {
 public:
  using T = typename Op::Scalar;

  // A task of the team that called prove().
  static troth::future<Answer<T>> start(Proved<Op> proved, const troth::future<Clusters>& clusters,
                                        const Objection& objection, const Request<T>& request) {
    Hierarchy<Op>& matrix = proved.lu.matrix;
    if (std::string fault = fault_in(request, matrix.layout.tree.unknowns); !fault.empty())
      return troth::ready(Answer<T>{{}, std::move(fault)});
    if (Footprint<Op>::crowd_a_machine(request.columns.rows, request.columns.columns)) {
      proved.team = {};
      matrix.hints.fit_to_team();
    }
    return troth::spawn<apply>(
        Call{proved, clusters, objection, request.verb, request.in_parts},
        troth::spawn<cut_into_panels>({.team = proved.team}, matrix, matrix.op, clusters, request));
  }

 private:
  struct Call {
    Proved<Op> proved;
    troth::future<Clusters> clusters;
    Objection objection;
    Verb verb;
    bool in_parts;

    [[nodiscard]] Sense sense() const {
      return verb == Verb::solve_adjoint ? Sense::transposed : Sense::plain;
    }
  };

  struct Operand {
    Vectors<T> panels;
    Scaling scaling;
  };

  static std::string fault_in(const Request<T>& request, std::uint32_t unknowns) {
    const Matrix<T>& b = request.columns;
    const std::string name = request.verb == Verb::multiply ? "the operand" : "the right-hand side";
    if (b.rows != unknowns || b.columns == 0) {
      return name + " is " + std::to_string(b.rows) + " by " +
             std::to_string(b.columns / (request.in_parts ? 2 : 1)) + ", but there are " +
             std::to_string(unknowns) + " points";
    }
    const bool is_finite = std::ranges::all_of(
        std::span(b.view().data, b.bytes.size() / sizeof(T)),
        [](T entry) { return std::isfinite(std::real(entry)) && std::isfinite(std::imag(entry)); });
    return is_finite ? "" : "an entry of " + name + " is not finite";
  }

  // The power of two that the operator has multiplied the caller's entries by.
  static int exponent_of(const Op& op) {
    if constexpr (requires { op.scale; }) return std::ilogb(op.scale);
    return 0;
  }

  // The adjoint system is the transposed one for the conjugates.
  static T entering(const Op& op, Verb verb, std::uint32_t row, T entry) {
    if (verb == Verb::multiply) return entry / op.weight(row);
    return verb == Verb::solve ? entry : conjugate(entry) * op.weight(row);
  }

  static T leaving(const Op& op, Verb verb, std::uint32_t row, T entry) {
    if (verb == Verb::multiply) return entry;
    return verb == Verb::solve ? entry * op.weight(row) : conjugate(entry);
  }

  static Matrix<T> take_rows(const Op& op, const Clusters& clusters, Verb verb, const Matrix<T>& b,
                             Range rows) {
    return Matrix<T>::computed(Precision::full, rows.size(), b.columns, [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        for (std::uint32_t row = rows.begin; row < rows.end; ++row)
          out(row - rows.begin, j) = entering(op, verb, row, b(clusters.order[row], j));
      }
    });
  }

  static Operand cut_into_panels(const Hierarchy<Op>& matrix, const Op& op,
                                 const troth::future<Clusters>& clusters, const Request<T>& request) {
    auto columns = Matrix<T>::copy_of(request.columns.view());
    const auto numbers = Doubles::of(columns.edit(), request.in_parts);
    const Scaling scaling = request.verb == Verb::multiply ? Scaling::apply(numbers, 0, -exponent_of(op))
                                                           : Scaling::apply(numbers, exponent_of(op));
    const auto b = troth::ready(std::move(columns));
    return {matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
              return troth::spawn<take_rows>(hints, matrix.op_of(panel), clusters, request.verb, b,
                                             matrix.rows_of(panel));
            }),
            scaling};
  }

  static Refined<T> as_refined(const Vectors<T>& product, double tolerance) {
    return {product, {tolerance / 2, 0}};
  }

  static troth::future<Answer<T>> apply(const Call& call, const Operand& b) {
    const Proved<Op>& proved = call.proved;
    const auto refined = call.verb == Verb::multiply
                             ? troth::spawn<as_refined>(multiply(proved, b.panels), proved.tolerance)
                             : solve(proved, call.sense(), b.panels);
    return troth::spawn<await_panels>({.team = proved.team}, call, b, refined);
  }

  static troth::future<Answer<T>> await_panels(const Call& call, const Operand& b,
                                               const Refined<T>& refined) {
    if (!refined.quality.meets(call.proved.tolerance)) {
      return troth::ready(
          Answer<T>{{}, "the matrix is singular, not finite, or too ill-conditioned for the tolerance"});
    }
    const auto verdict = call.verb == Verb::multiply ? troth::ready(Verdict{})
                                                     : call.objection.to(call.proved, call.sense(), refined.x,
                                                                         b.panels, call.in_parts);
    return troth::spawn<join_panels>(call.proved.lu.matrix.op, call.clusters, call.verb, call.in_parts,
                                     b.scaling, refined.x, refined.quality, call.proved.tolerance, verdict);
  }

  static Answer<T> join_panels(const Op& op, const Clusters& clusters, Verb verb, bool in_parts,
                               const Scaling& scaling, const std::vector<Matrix<T>>& panels, Quality quality,
                               double tolerance, const Verdict& verdict) {
    if (!verdict.refusal.empty()) return {{}, verdict.refusal};
    quality.error = std::max(quality.error, verdict.error);
    auto x = Matrix<T>::uninitialized(std::ssize(clusters.order), panels.front().columns);
    const View<T> out = x.edit();
    for (Index j = 0; j < out.columns; ++j) {
      std::uint32_t row = 0;
      for (const Matrix<T>& panel : panels) {
        for (Index i = 0; i < panel.rows; ++i, ++row)
          out(clusters.order[row], j) = leaving(op, verb, row, panel(i, j));
      }
    }
    std::string refusal = scaling.undo(Doubles::of(out, in_parts), tolerance, quality.error);
    if (!refusal.empty()) return {{}, std::move(refusal)};
    return {{std::move(x), quality}};
  }
};

}  // namespace hmatrix
