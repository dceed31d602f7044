// A direct solver for dense systems whose entries fall off smoothly with the distance between points.
//
//   const auto lu = hmatrix::factor(points, kernel, {.tolerance = 1e-6});
//   troth::future<hmatrix::Solution<double>> solution = hmatrix::solve(lu, b);
//
// Call these from a task. They return at once, and the work spreads over the task's team.
#pragma once

#include <string>

#include "hmatrix/solver/archive.hpp"
#include "hmatrix/solver/clustering.hpp"
#include "hmatrix/solver/team.hpp"

namespace hmatrix {

// The matrix of a kernel, which is a value with one of these members. T is double or std::complex<double>.
//   T operator()(const Point& target, const Point& source) const
//   T operator()(std::uint32_t row, std::uint32_t column) const   // Indices into the points as they were
//   given.
template <class Kernel>
struct KernelMatrix {
  static constexpr bool takes_points = std::is_invocable_v<const Kernel&, const Point&, const Point&>;
  using Argument = std::conditional_t<takes_points, Point, std::uint32_t>;
  using Scalar = std::invoke_result_t<const Kernel&, const Argument&, const Argument&>;
  static_assert(std::is_same_v<Scalar, double> || std::is_same_v<Scalar, Complex>,
                "troth: a kernel returns double or std::complex<double>");
  static constexpr bool smooth = is_smooth<Kernel>;

  class BlockEntries final : public Entries<Scalar> {
   public:
    BlockEntries(const KernelMatrix& matrix, Block block)
        : Entries<Scalar>(block.rows.size(), block.columns.size()), matrix_(matrix), block_(block) {}

    void evaluate(Index row, Index column, Direction direction, View<Scalar> out) const override {
      const Argument* target = &matrix_.arguments[block_.rows.begin + row];
      const Argument* source = &matrix_.arguments[block_.columns.begin + column];
      Index target_step = direction == Direction::across ? 0 : 1;
      Index source_step = direction == Direction::down ? 0 : 1;
      if (block_.side == Side::upper) {
        std::swap(target, source);
        std::swap(target_step, source_step);
      }
      const double factor = matrix_.scale;
      for (Index n = 0; n < out.rows; ++n)
        out.data[n] = factor * matrix_.kernel(target[n * target_step], source[n * source_step]);
    }

   private:
    const KernelMatrix& matrix_;
    Block block_;
  };

  Kernel kernel;
  troth::buffer<Argument> arguments;  // In the tree's order.
  double scale = usable_scale();      // Of the entries and the loads alike.

  [[nodiscard]] BlockEntries entries(Block block) const { return {*this, block}; }
  [[nodiscard]] static double weight(std::uint32_t /*row*/) { return 1; }

  static KernelMatrix ordered(const Kernel& kernel, const NumberedPoints& points, const Clusters& clusters) {
    if constexpr (takes_points) {
      troth::buffer<Point> arguments(points.size());
      std::ranges::transform(clusters.order, arguments.mutable_data(),
                             [&](std::uint32_t i) { return points[i].point; });
      return {kernel, std::move(arguments)};
    } else {
      return {kernel, clusters.order};
    }
  }

  // The largest of a row's entries on and next to the diagonal, and whether the second counts beside the
  // first.
  [[nodiscard]] std::pair<double, bool> size_of_row(std::size_t row) const {
    const double own = std::abs(kernel(arguments[row], arguments[row]));
    const double next = std::abs(kernel(arguments[row], arguments[(row + 1) % arguments.size()]));
    return {std::max(own, next), next > own * std::numeric_limits<double>::epsilon()};
  }

  // The numerics square the entries. This is 1 if that is safe in any row, and otherwise a power of two that
  // brings the largest near 1. An identity row or a penalty says nothing of the entries off the diagonal, so
  // such rows count only if there are no others.
  [[nodiscard]] double usable_scale() const {
    for (const bool any_row : {false, true}) {
      double largest = 0;
      for (std::size_t row = 0; row < arguments.size(); ++row) {
        const auto [size, coupled] = size_of_row(row);
        if (!coupled && !any_row) continue;
        if (size > 1e-130 && size < 1e145) return 1;
        largest = std::max(largest, size);
      }
      if (std::isnormal(largest)) return std::ldexp(1.0, -std::ilogb(largest));
    }
    return 1;
  }

  // What scaling takes from the loads of `rows` must be as small as the rounding of the whole right-hand
  // side. Each load is measured against its own row.
  template <class Load>
  void check_underflow(Range rows, const Load& load_of) const {
    if (scale >= 1) return;
    const auto effect = [&](std::size_t row, Scalar load) {
      const double size = size_of_row(row).first;
      return static_cast<long double>(std::abs(load)) / (size > 0 ? size : 1 / scale);
    };
    long double worst = 0;
    for (std::size_t row = rows.begin; row < rows.end; ++row) {
      const Scalar lost = load_of(row) - scale * load_of(row) / scale;
      if (lost != Scalar{}) worst = std::max(worst, effect(row, lost));
    }
    for (std::size_t row = 0; row < arguments.size(); ++row) {
      if (worst == 0 || worst <= effect(row, load_of(row)) * std::numeric_limits<double>::epsilon()) return;
    }
    throw troth::error(
        "a right-hand side is so small beside the matrix that a double cannot hold their ratio");
  }
};

// It holds only futures, so it is cheap to pass to tasks.
template <class Kernel>
struct Lu {
  using Scalar = typename KernelMatrix<Kernel>::Scalar;

  troth::future<Factorization<KernelMatrix<Kernel>>> factorization;
  troth::future<Clusters> clusters;
  troth::future<troth::team> team;
};

template <class T>
struct Solution {
  Matrix<T> x;  // A row for each point, in the order given, and a column for each right-hand side.
  Quality quality;
};

namespace detail {

template <class Kernel>
class KernelSolver {
 public:
  using Op = KernelMatrix<Kernel>;
  using T = typename Op::Scalar;

  // With no `file`, the factors are computed.
  static Lu<Kernel> start(std::span<const Point> points, const Kernel& kernel, const Settings& settings,
                          const std::string& file) {
    settings.check(points.size());
    const auto unknowns = static_cast<std::uint32_t>(points.size());
    NumberedPoints numbered(unknowns);
    for (std::uint32_t i = 0; i < unknowns; ++i) numbered.mutable_data()[i] = {points[i], i};
    const auto shared = troth::ready(std::move(numbered));
    const Layout layout = settings.layout(unknowns);
    const auto clusters = cluster(layout.tree, {shared});
    const Hierarchy<Op> matrix{layout,
                               {.local_sums = settings.panel_size, .shared_strip = usual_strip},
                               troth::spawn<Op::ordered>(kernel, shared, clusters),
                               boxes_of(clusters)};
    // Whether the factors will be saved is not known yet.
    const auto team = Footprint<Op>::team_for(matrix, settings.tolerance, {.saves = true});
    return {troth::spawn<enter_team>(team, matrix, settings.accuracy(), file), clusters, team};
  }

  static troth::future<Solution<T>> solve(troth::team team, Factorization<Op> lu,
                                          const troth::future<Clusters>& clusters, const Matrix<T>& b) {
    if (b.rows != lu.matrix.layout.tree.unknowns || b.columns == 0) {
      throw troth::error("the right-hand side is " + std::to_string(b.rows) + " by " +
                         std::to_string(b.columns) + ", but there are " +
                         std::to_string(lu.matrix.layout.tree.unknowns) + " points");
    }
    if (Footprint<Op>::crowd_a_machine(b.rows, b.columns)) {
      team = {};
      lu.matrix.hints.fit_to_team();
    }
    return troth::spawn<solve_panels>(
        team, lu, clusters,
        troth::spawn<cut_into_panels>({.team = team}, lu.matrix, clusters, troth::ready(b)));
  }

  static troth::future<troth::file> save(troth::team team, const Factorization<Op>& lu,
                                         const std::string& name) {
    return troth::spawn<Archive<Op>::save>({.team = team}, lu, name);
  }

 private:
  static troth::future<Factorization<Op>> enter_team(troth::team team, const Hierarchy<Op>& matrix,
                                                     Accuracy accuracy, const std::string& file) {
    return troth::spawn<factor_in_team>({.team = team}, matrix, accuracy, file);
  }

  static troth::future<Factorization<Op>> factor_in_team(Hierarchy<Op> matrix, Accuracy accuracy,
                                                         const std::string& file) {
    matrix.hints.fit_to_team();
    return file.empty() ? troth::ready(factor(matrix, accuracy)) : Archive<Op>::load(matrix, accuracy, file);
  }

  static Vectors<T> cut_into_panels(const Hierarchy<Op>& matrix, const troth::future<Clusters>& clusters,
                                    const troth::future<Matrix<T>>& b) {
    return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
      return troth::spawn<take_rows>(hints, matrix.op_of(panel), clusters, b, matrix.rows_of(panel));
    });
  }

  static troth::future<Solution<T>> solve_panels(troth::team team, const Factorization<Op>& lu,
                                                 const troth::future<Clusters>& clusters,
                                                 const Vectors<T>& b) {
    return troth::spawn<accept>(clusters, lu.accuracy.tolerance, hmatrix::solve(lu, b, team));
  }

  static Matrix<T> take_rows(const Op& op, const Clusters& clusters, const Matrix<T>& b, Range rows) {
    return Matrix<T>::computed(Precision::full, rows.size(), b.columns, [&](View<T> out) {
      for (Index j = 0; j < out.columns; ++j) {
        const auto load_of = [&](std::size_t row) { return b(clusters.order[row], j); };
        op.check_underflow(rows, load_of);
        for (Index i = 0; i < out.rows; ++i) out(i, j) = op.scale * load_of(rows.begin + i);
      }
    });
  }

  static troth::future<Solution<T>> accept(const troth::future<Clusters>& clusters, double tolerance,
                                           const Solved<Op>& solved) {
    if (!solved.refined.quality.meets(tolerance))
      throw troth::error("the matrix is singular, not finite, or too ill-conditioned for the tolerance");
    return troth::spawn<restore_order>(clusters, solved.refined.x, solved.refined.quality);
  }

  static Solution<T> restore_order(const Clusters& clusters, const std::vector<Matrix<T>>& panels,
                                   Quality quality) {
    return {in_given_order(clusters, panels), quality};
  }

  static Matrix<T> in_given_order(const Clusters& clusters, const std::vector<Matrix<T>>& panels) {
    return Matrix<T>::computed(Precision::full, std::ssize(clusters.order), panels.front().columns,
                               [&](View<T> out) {
                                 const std::uint32_t* row = clusters.order.data();
                                 for (const Matrix<T>& panel : panels) {
                                   for (Index i = 0; i < panel.rows; ++i, ++row) {
                                     for (Index j = 0; j < out.columns; ++j) out(*row, j) = panel(i, j);
                                   }
                                 }
                               });
  }
};

}  // namespace detail

template <class Kernel>
Lu<Kernel> factor(std::span<const Point> points, const Kernel& kernel, const Settings& settings = {}) {
  return detail::KernelSolver<Kernel>::start(points, kernel, settings, "");
}

// `b` has a row for each point and a column for each right-hand side. The result is an error if it could not
// be brought within the tolerance.
template <class Kernel>
troth::future<Solution<typename Lu<Kernel>::Scalar>> solve(const Lu<Kernel>& lu,
                                                           Matrix<typename Lu<Kernel>::Scalar> b) {
  return troth::spawn<detail::KernelSolver<Kernel>::solve>(lu.team, lu.factorization, lu.clusters,
                                                           std::move(b));
}

// The same, for one right-hand side.
template <class Kernel>
auto solve(const Lu<Kernel>& lu, std::span<const typename Lu<Kernel>::Scalar> b) {
  return solve(lu, Matrix<typename Lu<Kernel>::Scalar>::copy_of({b.data(), std::ssize(b), 1}));
}

// A file for the job's report.
template <class Kernel>
troth::future<troth::file> save(const Lu<Kernel>& lu, const std::string& name) {
  return troth::spawn<detail::KernelSolver<Kernel>::save>(lu.team, lu.factorization, name);
}

// In place of factor(), with the same arguments as then. `name` is one of the job's inputs.
template <class Kernel>
Lu<Kernel> load(const std::string& name, std::span<const Point> points, const Kernel& kernel,
                const Settings& settings = {}) {
  return detail::KernelSolver<Kernel>::start(points, kernel, settings, name);
}

}  // namespace hmatrix
