// Generalised conjugate residuals (GCR), for a preconditioner that is too rough for plain refinement.
//
// Each right-hand side has its own coefficients. Later directions are smaller, so their products with the
// matrix may be rougher, and cost less.
#pragma once

#include <cmath>

#include "hmatrix/solver/multiply.hpp"
#include "hmatrix/solver/norms.hpp"

namespace hmatrix {

// An inverse for Refinement. preconditioner.apply(r) returns at once, with about A^-1 r.
template <Operator Op, class Preconditioner>
struct Krylov {
  using T = typename Op::Scalar;

  Hierarchy<Op> matrix;
  Preconditioner preconditioner;

  // Gives no panels if the residual does not halve in each step, on average.
  static troth::future<Vectors<T>> solve(const Krylov& self, const Vectors<T>& b, double tolerance) {
    // The first solution needs more than its share, because its error is larger than its residual.
    const double goal = std::max(tolerance < 1e-2 ? tolerance / 30 : tolerance, least_goal);
    const auto sizes = troth::spawn<join_norms>(
        self.matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
          return troth::spawn<norms_of>(hints, b[panel]);
        }));
    const auto states = self.matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<first_state>(hints, b[panel], sizes);
    });
    return troth::spawn<iterate>(self, self.matrix.boxes, goal, states, Step{});
  }

 private:
  static constexpr int steps_of_grace = 6;
  static constexpr double least_goal = 1e-7;  // Refinement does the rest, from a fresh residual.

  // One panel of the iteration. images[i] is A * directions[i], and the images are orthonormal.
  struct State {
    Matrix<double> sizes;  // Of the right-hand sides, which are divided by them so that no square is lost.
    Matrix<T> solution;
    Matrix<T> residual;
    std::vector<Matrix<T>> directions;
    std::vector<Matrix<T>> images;
  };
  struct Step {
    Matrix<T> coefficients;     // The overlaps with earlier images, 1 / the new one's norm, and the length.
    std::vector<double> loads;  // Each right-hand side's squared norm.
    int number = 0;
    double left = 1;  // The largest relative residual.
  };

  static troth::future<Vectors<T>> iterate(const Krylov& self, const Boxes& boxes, double goal,
                                           const std::vector<troth::future<State>>& states,
                                           const Step& last) {
    const auto each = [&](const auto& make) { return self.matrix.for_each_panel(make); };
    if (last.left <= goal)
      return troth::ready(
          each([&](auto k, auto hints) { return troth::spawn<solution_of>(hints, states[k]); }));
    if (!(last.left <= std::ldexp(1.0, steps_of_grace - last.number))) return troth::ready(Vectors<T>{});
    const Vectors<T> directions = self.preconditioner.apply(
        each([&](auto k, auto hints) { return troth::spawn<residual_of>(hints, states[k]); }));
    const Vectors<T> images =
        OperatorProduct<Op>::start(self.matrix, boxes, std::min(10 * goal / last.left, 1e-2), directions);
    const auto step = troth::spawn<choose_step>(
        last, each([&](auto k, auto hints) { return troth::spawn<overlaps>(hints, states[k], images[k]); }));
    const auto next = each([&](auto k, auto hints) {
      return troth::spawn<advance>(hints, states[k], directions[k], images[k], step);
    });
    return troth::spawn<iterate>(self, self.matrix.boxes, goal, next, step);
  }

  static Matrix<double> norms_of(const Matrix<T>& b) { return weighted_norms(b, unweighted, b, unweighted); }

  static Matrix<T> scaled(const Matrix<T>& panel, const Matrix<double>& sizes, bool divide) {
    return Matrix<T>::computed(Precision::full, panel.rows, panel.columns, [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        const double size = sizes(0, j) == 0 ? 1 : sizes(0, j);
        for (Index i = 0; i < out.rows; ++i) out(i, j) = divide ? panel(i, j) / size : panel(i, j) * size;
      }
    });
  }

  static State first_state(const Matrix<T>& b, const Matrix<double>& sizes) {
    return {sizes, Matrix<T>::zeros(b.rows, b.columns), scaled(b, sizes, true), {}, {}};
  }
  static Matrix<T> residual_of(const State& state) { return state.residual; }
  static Matrix<T> solution_of(const State& state) { return scaled(state.solution, state.sizes, false); }

  // The new image against each earlier one and itself, then the residual against it and against itself.
  static Matrix<T> overlaps(const State& state, const Matrix<T>& image) {
    const Index earlier = std::ssize(state.images);
    auto result = Matrix<T>::uninitialized(earlier + 3, image.columns);
    for (Index j = 0; j < image.columns; ++j) {
      const auto dot = [&](Index row, const Matrix<T>& a, const Matrix<T>& b) {
        adjoint_multiply(result.edit().row_range(row, 1).column(j), a.view().column(j), b.view().column(j));
      };
      for (Index i = 0; i < earlier; ++i) dot(i, state.images[i], image);
      dot(earlier, image, image);
      dot(earlier + 1, image, state.residual);
      dot(earlier + 2, state.residual, state.residual);
    }
    return result;
  }

  static Step choose_step(Step step, const std::vector<Matrix<T>>& parts) {
    step.coefficients = Arithmetic<T>::add(parts);
    const View<T> sums = step.coefficients.edit();
    const Index earlier = step.number++;
    step.left = 0;
    for (Index j = 0; j < sums.columns; ++j) {
      const double before = std::real(sums(earlier + 2, j));
      if (earlier == 0) step.loads.push_back(before);
      double norm = std::real(sums(earlier, j));
      for (Index i = 0; i < earlier; ++i) norm -= squared(sums(i, j));
      const double scale = norm > 0 ? 1 / std::sqrt(norm) : 0;
      sums(earlier, j) = scale;
      sums(earlier + 1, j) *= scale;
      const double after = before - squared(sums(earlier + 1, j));
      if (after > 0) step.left = std::max(step.left, std::sqrt(after / step.loads[j]));
    }
    return step;
  }

  static State advance(State state, const Matrix<T>& direction, const Matrix<T>& image, const Step& step) {
    const Index earlier = std::ssize(state.images);
    const auto add = [](Matrix<T>& to, Index j, T factor, const Matrix<T>& from) {
      multiply(to.edit().column(j), from.view().column(j), View<const T>{&factor, 1, 1}, Store::add);
    };
    const auto extend = [&](std::vector<Matrix<T>>& basis, const Matrix<T>& fresh, Matrix<T>& total,
                            double sign) {
      auto next = Matrix<T>::zeros(fresh.rows, fresh.columns);
      total = Matrix<T>::copy_of(total.view());
      for (Index j = 0; j < fresh.columns; ++j) {
        const T scale = step.coefficients(earlier, j);
        add(next, j, scale, fresh);
        for (Index i = 0; i < earlier; ++i) add(next, j, -scale * step.coefficients(i, j), basis[i]);
        add(total, j, sign * step.coefficients(earlier + 1, j), next);
      }
      basis.push_back(std::move(next));
    };
    extend(state.directions, direction, state.solution, 1);
    extend(state.images, image, state.residual, -1);
    return state;
  }
};

}  // namespace hmatrix
