// Compiled once for each BEM_SCALAR, since the recursion is a large template.
#include "bem/system.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "hmatrix/seafloor.hpp"

namespace bem {
namespace {

using T = BEM_SCALAR;
using K = Kernels<T>;
using Panel = Matrix<T>;

constexpr std::uint32_t exact_rows = 256;
constexpr std::uint32_t panels_per_product = 8;
// A sound factorisation leaves a residual near a tenth of the tolerance.
constexpr double allowed_residual = 10;

// One row from each of `exact_rows` equal stretches of the tree's order, which spreads them over the surface.
std::vector<std::uint32_t> checked_rows(std::uint32_t unknowns) {
  std::vector<std::uint32_t> rows(std::min(unknowns, exact_rows));
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const std::size_t first = i * unknowns / rows.size();
    const std::size_t end = (i + 1) * unknowns / rows.size();
    rows[i] = static_cast<std::uint32_t>(first + hmatrix::scramble(i + 1) % (end - first));
  }
  return rows;
}

// The share of some panels of the solution, from row `first` on, in A x. Column i is checked row i.
Panel exact_product(const Problem& problem, std::uint32_t first, const std::vector<Panel>& panels) {
  const std::vector<std::uint32_t> rows = checked_rows(static_cast<std::uint32_t>(problem.geometry.x.size()));
  Panel result = Panel::uninitialized(panels.front().columns, std::ssize(rows));
  const View<T> sums = result.edit();
  fill(sums, 0);
  for (const Panel& panel : panels) {
    const Scratch<T> entries(panel.rows, 1);
    const Scratch<T> share(sums.rows, sums.columns);
    for (Index i = 0; i < sums.columns; ++i) {
      OperatorBlock<T>(problem.layer(), {rows[i], 1}, {first, panel.rows})
          .evaluate(0, 0, Direction::across, entries);
      transpose_multiply(share.column(i), panel.view(), entries);
    }
    copy(sums, share, Update::add);
    first += panel.rows;
  }
  return result;
}

Panel add_products(const std::vector<Panel>& parts) { return K::add(parts); }

std::string name_of(const Problem& problem) {
  return problem.wavenumber == 0 ? "the system"
                                 : fmt::format("the system at wavenumber {:g}", problem.wavenumber);
}

// Returns the worst relative residual, or throws if the solution cannot be trusted.
double check(const Problem& problem, const Panel& product, const std::vector<Panel>& panels) {
  const std::size_t unknowns = problem.geometry.x.size();
  const std::vector<std::uint32_t> rows = checked_rows(static_cast<std::uint32_t>(unknowns));
  struct Sums {
    double error = 0;
    double load = 0;
    double own_potential = 0;
  };
  std::vector<Sums> columns(product.rows);
  std::uint32_t first = 0;
  auto checked = rows.begin();
  for (const Panel& panel : panels) {
    const Panel loads = K::right_hand_side(problem, {first, first + panel.rows});
    const auto end = std::lower_bound(checked, rows.end(), first + panel.rows);
    for (Index j = 0; j < product.rows; ++j) {
      columns[j].load += squared_norm(loads.view().column(j));
      for (Index i = 0; i < panel.rows; ++i) {
        columns[j].own_potential += squared(panel.view()(i, j) * problem.geometry.diagonal[first + i]);
      }
      for (auto row = checked; row != end; ++row) {
        columns[j].error += squared(loads.view()(*row - first, j) - product.view()(j, row - rows.begin()));
      }
    }
    checked = end;
    first += panel.rows;
  }
  double worst = 0;
  for (const Sums& sums : columns) {
    if (sums.load == 0 && sums.own_potential == 0) continue;
    // The charges' potentials on their own cells can far exceed the load only by cancelling each other.
    const double growth = std::sqrt(sums.own_potential / sums.load);
    if (!(growth * problem.tolerance < 1)) {
      throw troth::error(
          fmt::format("{} is singular at tolerance {:g}: its solution is {:.1e} times its load; look "
                      "for cells that nearly coincide, or lower --tolerance",
                      name_of(problem), problem.tolerance, growth));
    }
    worst = std::max(worst, std::sqrt(sums.error / static_cast<double>(rows.size()) / sums.load *
                                      static_cast<double>(unknowns)));
  }
  if (worst > allowed_residual * problem.tolerance) {
    throw troth::error(
        fmt::format("the solution of {} is inaccurate: its residual is {:.1e} at tolerance {:g}",
                    name_of(problem), worst, problem.tolerance));
  }
  return worst;
}

troth::buffer<double> to_densities(const Problem& problem, const std::vector<Panel>& panels) {
  const Geometry& geometry = problem.geometry;
  const std::size_t columns = panels.front().columns;
  constexpr std::size_t parts = is_complex<T> ? 2 : 1;
  troth::buffer<double> densities(geometry.order.size() * columns * parts);
  double* const out = densities.mutable_data();
  std::size_t row = 0;
  for (const Panel& panel : panels) {
    for (Index i = 0; i < panel.rows; ++i, ++row) {
      for (Index j = 0; j < panel.columns; ++j) {
        const Complex density = panel.view()(i, j) / geometry.area[row];
        std::ranges::copy_n(std::array{density.real(), density.imag()}.begin(), parts,
                            out + (geometry.order[row] * columns + j) * parts);
      }
    }
  }
  return densities;
}

Solution to_solution(const troth::buffer<double>& densities, double residual) {
  return {densities, residual};
}

}  // namespace

template <>
Outcome solve_system<T>(const SystemPlan& plan, const troth::future<Problem>& problem,
                        const troth::future<hmatrix::Boxes>& boxes) {
  const hmatrix::System<K> system{{plan.layout, plan.accuracy, plan.hints}, problem, boxes};
  const hmatrix::Tree& tree = plan.layout.tree;
  const hmatrix::Factors<K> factors = hmatrix::factorize(system);
  const hmatrix::Panels<K> panels = hmatrix::solve(system, factors);

  std::vector<troth::future<Panel>> products;
  for (std::uint32_t first = 0; first < panels.size(); first += panels_per_product) {
    const std::span group =
        std::span(panels).subspan(first, std::min<std::size_t>(panels_per_product, panels.size() - first));
    const hmatrix::Cluster panel = tree.panel({}, first);
    troth::hints hints = system.plan.at(hmatrix::Job::other, {panel, panel});
    // These start during the back substitution, and must not hold it up.
    hints.priority = plan.hints.first_priority + std::int64_t{4} * tree.unknowns - 1;
    products.push_back(troth::spawn<exact_product>(hints, problem, tree.range(panel).begin,
                                                   std::vector(group.begin(), group.end())));
  }
  const auto residual = troth::spawn<check>(problem, troth::spawn<add_products>(products), panels);
  return {troth::spawn<to_solution>(troth::spawn<to_densities>(problem, panels), residual),
          plan.take_census ? CensusTaker<T>::start(system, factors) : troth::future<Census>()};
}

}  // namespace bem
