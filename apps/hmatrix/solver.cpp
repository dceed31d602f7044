// Compiled once for each HMATRIX_SCALAR, since the recursion is a large template.
#include "hmatrix/solver.hpp"

#include "hmatrix/solver/archive.hpp"
#include "hmatrix/solver/further_solve.hpp"

namespace hmatrix {
namespace {

using Number = HMATRIX_SCALAR;
using Op = KernelMatrix<Number>;
using Panel = Matrix<Number>;

// A smaller system is solved sooner than a group's processes start.
constexpr std::uint32_t least_in_a_group = 4096;

// What becomes of each entry between the caller's order and the tree's.
struct Conversion {
  bool scales = false;
  bool conjugates = false;
};

troth::future<Factorization<Op>> factor_in_team(Crew crew, Hierarchy<Op> matrix, Accuracy accuracy,
                                                const std::string& file) {
  fit_to_crew(matrix.hints, matrix.layout.tree, crew);
  return file.empty() ? troth::ready(factor(matrix, accuracy)) : Archive<Op>::load(matrix, accuracy, file);
}

troth::future<Factorization<Op>> enter_team(Crew crew, const Hierarchy<Op>& matrix, Accuracy accuracy,
                                            const std::string& file) {
  return troth::spawn<factor_in_team>({.team = crew.team}, crew, matrix, accuracy, file);
}

Proved<Op> unproved(const Factorization<Op>& lu, troth::team team) {
  return {lu, team, lu.accuracy.tolerance};
}

bool holds(const Proved<Op>& proved) { return proved.holds(); }

Panel take_rows(const Op& op, const Clusters& clusters, const Panel& b, Range rows, Conversion conversion) {
  const double scale = conversion.scales ? op.scale : 1;
  return Panel::computed(Precision::full, rows.size(), b.columns, [&](View<Number> out) {
    for (Index j = 0; j < out.columns; ++j) {
      if (conversion.scales) op.check_underflow(rows, b.view().column(j));
      for (Index i = 0; i < out.rows; ++i) {
        const Number entry = scale * b(clusters.order[rows.begin + i], j);
        out(i, j) = conversion.conjugates ? conjugate(entry) : entry;
      }
    }
  });
}

Vectors<Number> cut_into_panels(const Hierarchy<Op>& matrix, const troth::future<Clusters>& clusters,
                                const troth::future<Panel>& b, Conversion conversion) {
  return matrix.for_each_panel([&](std::uint32_t panel, const troth::hints& hints) {
    return troth::spawn<take_rows>(hints, matrix.op_of(panel), clusters, b, matrix.rows_of(panel),
                                   conversion);
  });
}

// It gives `proved` the whole team if the columns need that.
troth::future<Vectors<Number>> in_tree_order(Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                             const Panel& b, const std::string& what, Conversion conversion) {
  Hierarchy<Op>& matrix = proved.lu.matrix;
  if (b.rows != matrix.layout.tree.unknowns || b.columns == 0) {
    throw troth::error(what + " is " + std::to_string(b.rows) + " by " + std::to_string(b.columns) +
                       ", but there are " + std::to_string(matrix.layout.tree.unknowns) + " points");
  }
  if (Footprint<Op>::crowd_a_machine(b.rows, b.columns)) {
    proved.team = {};
    matrix.hints.fit_to_team();
  }
  return troth::spawn<cut_into_panels>({.team = proved.team}, matrix, clusters, troth::ready(b), conversion);
}

Panel in_given_order(const Clusters& clusters, const std::vector<Panel>& panels, double scale,
                     bool conjugates) {
  return Panel::computed(Precision::full, std::ssize(clusters.order), panels.front().columns,
                         [&](View<Number> out) {
                           for (Index j = 0; j < out.columns; ++j) {
                             const std::uint32_t* row = clusters.order.data();
                             for (const Panel& panel : panels) {
                               for (Index i = 0; i < panel.rows; ++i)
                                 out(*row++, j) = (conjugates ? conjugate(panel(i, j)) : panel(i, j)) / scale;
                             }
                           }
                         });
}

Solution<Number> restore_order(const Clusters& clusters, const std::vector<Panel>& panels, bool adjoint,
                               Quality quality) {
  return {in_given_order(clusters, panels, 1, adjoint), quality};
}

troth::future<Solution<Number>> accept(const troth::future<Clusters>& clusters, double tolerance,
                                       bool adjoint, const Refined<Number>& refined) {
  if (!refined.quality.meets(tolerance))
    throw troth::error("the matrix is singular, not finite, or too ill-conditioned for the tolerance");
  return troth::spawn<restore_order>(clusters, refined.x, adjoint, refined.quality);
}

troth::future<Solution<Number>> solve_panels(const Proved<Op>& proved,
                                             const troth::future<Clusters>& clusters, bool adjoint,
                                             const Vectors<Number>& b) {
  return troth::spawn<accept>(clusters, proved.tolerance, adjoint,
                              solve(proved, adjoint ? Sense::transposed : Sense::plain, b));
}

// The adjoint system is the transposed one for the conjugates.
troth::future<Solution<Number>> start_solve(Proved<Op> proved, const troth::future<Clusters>& clusters,
                                            bool adjoint, const Panel& b) {
  const auto panels =
      in_tree_order(proved, clusters, b, "the right-hand side", {.scales = true, .conjugates = adjoint});
  return troth::spawn<solve_panels>(proved, clusters, adjoint, panels);
}

double scale_of(const Op& op) { return op.scale; }

troth::future<Panel> join_product(const troth::future<Clusters>& clusters, double scale,
                                  const Vectors<Number>& product) {
  return troth::spawn<in_given_order>(clusters, product, scale, false);
}

troth::future<Panel> multiply_panels(const Proved<Op>& proved, const troth::future<Clusters>& clusters,
                                     const Vectors<Number>& x) {
  return troth::spawn<join_product>(
      clusters, troth::spawn<scale_of>({.team = proved.team}, proved.lu.matrix.op), multiply(proved, x));
}

troth::future<Panel> start_product(Proved<Op> proved, const troth::future<Clusters>& clusters,
                                   const Panel& x) {
  const auto panels = in_tree_order(proved, clusters, x, "the operand", {});
  return troth::spawn<multiply_panels>(proved, clusters, panels);
}

troth::future<troth::file> save_in_team(troth::team team, const Factorization<Op>& lu,
                                        const std::string& name) {
  return troth::spawn<Archive<Op>::save>({.team = team}, lu, name);
}

Solver<Number> start_in_turn(std::uint32_t turn, const AnyKernel<Number>& kernel,
                             const troth::future<NumberedPoints>& points, std::uint32_t unknowns,
                             const Settings& settings, const std::string& file) {
  const Layout layout = settings.layout(unknowns);
  const auto clusters = cluster(layout.tree, {points});
  const Hierarchy<Op> matrix{.layout = layout,
                             .hints = {.first_priority = turn * std::int64_t{4 * Settings::most_unknowns}},
                             .op = troth::spawn<Op::ordered>(kernel, points, clusters),
                             .boxes = boxes_of(clusters),
                             .smooth = kernel.calls().smooth};
  // Whether the factors will be saved is not known yet.
  const auto crew = Footprint<Op>::crew_for(
      matrix, settings.tolerance, {.saves = true, .keeps_operator = settings.many_solves, .turn = turn});
  const auto team = team_of(crew);
  const auto lu = troth::spawn<enter_team>(crew, matrix, settings.accuracy(), file);
  return {lu, settings.many_solves ? troth::spawn<prove<Op>>(lu, team) : troth::spawn<unproved>(lu, team),
          clusters, team};
}

troth::future<Solver<Number>> start_system(const AnyKernel<Number>& kernel,
                                           const troth::future<NumberedPoints>& points,
                                           std::uint32_t unknowns, const Settings& settings,
                                           const std::string& file) {
  return troth::spawn<start_in_turn>(take_turn(), kernel, points, unknowns, settings, file);
}

template <auto member>
auto member_of(const Solver<Number>& lu) {
  return lu.*member;
}

}  // namespace

template <class T>
Solver<T> detail::Compiled<T>::start(std::span<const Point> points, const AnyKernel<T>& kernel,
                                     const Settings& settings, const std::string& file) {
  settings.check(points.size());
  const auto unknowns = static_cast<std::uint32_t>(points.size());
  NumberedPoints numbered(unknowns);
  for (std::uint32_t i = 0; i < unknowns; ++i) numbered.mutable_data()[i] = {points[i], i};
  const auto stage = [&](troth::stage which) {
    return unknowns >= least_in_a_group ? which : troth::stage::none;
  };
  const auto lu = troth::spawn<start_system>({.may_group = stage(troth::stage::first)}, kernel,
                                             troth::ready(std::move(numbered)), unknowns, settings, file);
  const troth::hints middle{.may_group = stage(troth::stage::middle)};
  return {troth::spawn<member_of<&Solver<T>::factorization>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::proved>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::clusters>>(middle, lu),
          troth::spawn<member_of<&Solver<T>::team>>(middle, lu), stage(troth::stage::last)};
}

template <class T>
troth::future<Solution<T>> detail::Compiled<T>::solve(const Solver<T>& lu, bool adjoint, Matrix<T> b) {
  return troth::spawn<start_solve>({.may_group = lu.solves}, lu.proved, lu.clusters, adjoint, std::move(b));
}

template <class T>
troth::future<Matrix<T>> detail::Compiled<T>::multiply(const Solver<T>& lu, Matrix<T> x) {
  return troth::spawn<start_product>({.may_group = lu.solves}, lu.proved, lu.clusters, std::move(x));
}

template <class T>
troth::future<bool> detail::Compiled<T>::is_proved(const Solver<T>& lu) {
  return troth::spawn<holds>({.may_group = lu.solves}, lu.proved);
}

template <class T>
troth::future<troth::file> detail::Compiled<T>::save(const Solver<T>& lu, const std::string& name) {
  return troth::spawn<save_in_team>(lu.team, lu.factorization, name);
}

template struct detail::Compiled<Number>;

}  // namespace hmatrix
