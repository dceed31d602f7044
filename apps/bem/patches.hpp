// A preconditioner with no chain of pivots across machines.
//
// The surface is cut into patches, which are the panels of the cluster tree. The machine of each factors a
// view of the surface: the patch and the leaves that touch it cell by cell, and everything else as ever
// larger discs. No view depends on another. Solving each view and keeping the patch's own part nearly inverts
// A.
//
// Patches and the order of every sum follow from the tree, never from the machines.
#pragma once

#include "bem/geometry.hpp"
#include "hmatrix/solver/factorization.hpp"

namespace bem {

template <class T>
struct Patches {
  using Whole = hmatrix::Hierarchy<Layer<T>>;

  struct FactoredView {
    hmatrix::Factorization<Layer<T>> lu;
    // For each of the view's rows: a row of A, or else the number of unknowns plus the slot of a cluster.
    troth::buffer<std::uint32_t> origins;
  };
  struct Patch {
    troth::future<FactoredView> view;
    std::vector<std::uint32_t> neighbours;  // The patches with cells in the view, in order.
  };

  // A stretch of a system's progress.
  struct Progress {
    double before, share;
    troth::team part;
  };

  Whole matrix;
  std::vector<Patch> patches;

  static Patches start(const Whole& matrix, const hmatrix::Boxes& boxes, double wavenumber,
                       Progress progress) {
    const hmatrix::Tree& tree = matrix.layout.tree;
    const auto discs = troth::spawn<make_discs>(tree, matrix.op);
    Patches result{matrix, {}};
    // The first machine's views stand for all.
    const std::uint32_t own = std::max(1U, matrix.panels() / matrix.hints.first_machines);
    for (std::uint32_t k = 0; k < matrix.panels(); ++k) {
      Surroundings around;
      look_around(tree, boxes, wavenumber, tree.panel({}, k), {}, around);
      result.patches.push_back(
          {troth::spawn<factor_view>(
               result.at(k), tree, matrix.op_of(k), discs, around, matrix.hints.first_priority + k * stagger,
               k < own
                   ? Progress{progress.before + progress.share * k / own, progress.share / own, progress.part}
                   : Progress{}),
           around.patches});
    }
    return result;
  }

  [[nodiscard]] Vectors<T> apply(const Vectors<T>& residual) const {
    const hmatrix::Tree& tree = matrix.layout.tree;
    const auto means =
        troth::spawn<average>(matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<integrate>(hints, tree, matrix.op_of(k), k, residual[k]);
        }));
    Vectors<T> result;
    for (std::uint32_t k = 0; k < patches.size(); ++k) {
      Vectors<T> near;
      for (const std::uint32_t neighbour : patches[k].neighbours) near.push_back(residual[neighbour]);
      result.push_back(
          troth::spawn<solve_view>(at(k), tree, k, patches[k].view, patches[k].neighbours, near, means));
    }
    return result;
  }

  // Each view is then freed by a task of its own, and not all of them by their last reader.
  void release_after(const troth::future<bool>& unused) const {
    for (std::uint32_t k = 0; k < patches.size(); ++k) troth::spawn<let_go>(at(k), patches[k].view, unused);
  }

 private:
  using Cluster = hmatrix::Cluster;
  using Range = hmatrix::Range;
  using Discs = troth::buffer<Cell>;  // By Cluster::slot().

  // Rough factors with few, large blocks: a view is itself only an approximation.
  static constexpr hmatrix::Settings view_settings{
      .tolerance = 1e-3, .leaf_size = 96, .panel_size = 2048, .eta = 20};
  static constexpr double touching = 0.3;     // Of a leaf's diameter.
  static constexpr double widest_disc = 3.0;  // In radians of the wave.
  // A machine finishes a few views at a time, which keeps them in its caches.
  static constexpr std::int64_t stagger = 8192;

  struct Surroundings {
    std::vector<Cluster> leaves;
    std::vector<std::uint32_t> discs;    // Slots.
    std::vector<std::uint32_t> patches;  // Those with any of the leaves, in order.
  };

  // A view's tasks are too short to leave its machine.
  [[nodiscard]] troth::hints at(std::uint32_t patch) const {
    return {.priority = matrix.hints.first_priority,
            .place = troth::on_machine(0),
            .team = troth::part(matrix.machine_of(matrix.rows_of(patch).begin), matrix.hints.first_machines)};
  }

  static void let_go(const FactoredView& /*view*/, bool /*unused*/) {}

  static Discs make_discs(const hmatrix::Tree& tree, const Layer<T>& layer) {
    Discs result(tree.clusters());
    Cell* const discs = result.mutable_data();
    const std::size_t first_leaf = Cluster{tree.leaf_level, 0}.slot();
    for (std::size_t slot = tree.clusters(); slot-- > 0;) {
      Point moment{};
      double area = 0;
      const auto add = [&](const Cell& cell) {
        for (std::size_t axis = 0; axis < 3; ++axis) moment[axis] += cell.area * cell.centre[axis];
        area += cell.area;
      };
      if (slot < first_leaf) {
        for (const std::size_t child : {2 * slot + 1, 2 * slot + 2}) add(discs[child]);
      } else {
        const Range rows = tree.range({tree.leaf_level, static_cast<std::uint32_t>(slot - first_leaf)});
        for (std::uint32_t i = rows.begin; i < rows.end; ++i) add(layer.geometry.cell(i));
      }
      discs[slot] = disc_cell({moment[0] / area, moment[1] / area, moment[2] / area}, area);
    }
    return result;
  }

  static void look_around(const hmatrix::Tree& tree, const hmatrix::Boxes& boxes, double wavenumber,
                          Cluster patch, Cluster cluster, Surroundings& around) {
    const hmatrix::Box& box = boxes[cluster.slot()];
    const bool leaf = tree.is_leaf(cluster);
    if (squared_gap(boxes[patch.slot()], box) > squared(leaf ? touching : 1) * box.squared_diameter()) {
      if (squared(wavenumber / widest_disc) * box.squared_diameter() < 1)
        around.discs.push_back(static_cast<std::uint32_t>(cluster.slot()));
    } else if (leaf) {
      around.leaves.push_back(cluster);
      const std::uint32_t owner = cluster.index >> (cluster.level - patch.level);
      if (around.patches.empty() || around.patches.back() != owner) around.patches.push_back(owner);
    } else {
      for (const std::uint32_t half : {0U, 1U})
        look_around(tree, boxes, wavenumber, patch, cluster.child(half), around);
    }
  }

  static FactoredView factor_view(const hmatrix::Tree& tree, const Layer<T>& layer, const Discs& discs,
                                  const Surroundings& around, std::int64_t priority, Progress progress) {
    const Geometry& whole = layer.geometry;
    std::vector<std::uint32_t> origins;
    for (const Cluster leaf : around.leaves) {
      for (auto [i, end] = tree.range(leaf); i < end; ++i) origins.push_back(i);
    }
    for (const std::uint32_t slot : around.discs) origins.push_back(tree.unknowns + slot);
    const auto cell_of = [&](std::uint32_t from) {
      return from < tree.unknowns ? whole.cell(from) : discs[from - tree.unknowns];
    };
    const auto size = static_cast<std::uint32_t>(origins.size());
    std::vector<Point> points(size);
    std::ranges::transform(origins, points.begin(), [&](std::uint32_t from) { return cell_of(from).centre; });
    const hmatrix::Layout layout = view_settings.layout(size);
    const hmatrix::Clustering clustering = hmatrix::cluster_points(layout.tree, points);

    troth::buffer<std::uint32_t> ordered(size);
    std::ranges::transform(clustering.order, ordered.mutable_data(),
                           [&](std::uint32_t i) { return origins[i]; });
    std::vector<Cell> cells(size);
    std::ranges::transform(ordered, cells.begin(), cell_of);
    troth::buffer<Corners> triangles(whole.corners.empty() ? 0 : size);
    std::ranges::transform(
        ordered.span().first(triangles.size()), triangles.mutable_data(),
        [&](std::uint32_t from) { return from < tree.unknowns ? whole.corners[from] : Corners{}; });
    hmatrix::Hints hints{.first_priority = priority};
    hints.fit_to_team();
    const Whole view{layout, hints,
                     troth::ready(Layer<T>{Geometry::of(cells, std::move(triangles)), layer.wavenumber}),
                     troth::ready(hmatrix::to_buffer(clustering.boxes))};
    hmatrix::Accuracy accuracy = view_settings.accuracy();
    accuracy.progress_part = progress.part;
    accuracy.progress_before = static_cast<float>(progress.before);
    accuracy.progress_a_row = static_cast<float>(progress.share / size);
    return {hmatrix::factor(view, accuracy), std::move(ordered)};
  }

  // The residual's integral over each of the patch's leaves, and each leaf's area in the last column.
  static Matrix<T> integrate(const hmatrix::Tree& tree, const Layer<T>& layer, std::uint32_t patch,
                             const Matrix<T>& residual) {
    const std::uint32_t leaves = 1U << (tree.leaf_level - tree.panel_level);
    const std::uint32_t first = tree.range(tree.panel({}, patch)).begin;
    auto result = Matrix<T>::zeros(leaves, residual.columns + 1);
    const View<T> sums = result.edit();
    for (std::uint32_t leaf = 0; leaf < leaves; ++leaf) {
      for (auto [i, end] = tree.range({tree.leaf_level, patch * leaves + leaf}); i < end; ++i) {
        for (Index j = 0; j < residual.columns; ++j)
          sums(leaf, j) += layer.geometry.area[i] * residual(i - first, j);
        sums(leaf, residual.columns) += layer.geometry.area[i];
      }
    }
    return result;
  }

  // The residual's mean over every cluster, by slot.
  static Matrix<T> average(const std::vector<Matrix<T>>& integrals) {
    const Index each = integrals[0].rows;
    const Index first_leaf = each * std::ssize(integrals) - 1;
    const hmatrix::Scratch<T> sums(2 * first_leaf + 1, integrals[0].columns);
    for (Index k = 0; k < std::ssize(integrals); ++k)
      integrals[k].copy_to(sums.row_range(first_leaf + k * each, each));
    for (Index j = 0; j < sums.columns; ++j) {
      for (Index i = first_leaf; i-- > 0;) sums(i, j) = sums(2 * i + 1, j) + sums(2 * i + 2, j);
    }
    for (Index j = 0; j + 1 < sums.columns; ++j) {
      for (Index i = 0; i < sums.rows; ++i) sums(i, j) /= std::real(sums(i, sums.columns - 1));
    }
    return Matrix<T>::copy_of(sums.column_range(0, sums.columns - 1));
  }

  static troth::future<Matrix<T>> solve_view(const hmatrix::Tree& tree, std::uint32_t patch,
                                             const FactoredView& view,
                                             const std::vector<std::uint32_t>& neighbours,
                                             const std::vector<Matrix<T>>& residuals,
                                             const Matrix<T>& means) {
    std::vector<std::uint32_t> firsts;
    firsts.reserve(neighbours.size());
    for (const std::uint32_t neighbour : neighbours)
      firsts.push_back(tree.range(tree.panel({}, neighbour)).begin);
    Vectors<T> loads;
    for (std::uint32_t panel = 0; panel < view.lu.matrix.panels(); ++panel) {
      const Range rows = view.lu.matrix.rows_of(panel);
      auto load = Matrix<T>::uninitialized(rows.size(), means.columns);
      const View<T> out = load.edit();
      for (Index i = 0; i < out.rows; ++i) {
        const std::uint32_t from = view.origins[rows.begin + i];
        const auto owner = std::ranges::upper_bound(firsts, from) - firsts.begin() - 1;
        for (Index j = 0; j < out.columns; ++j)
          out(i, j) = from < tree.unknowns ? residuals[owner](from - firsts[owner], j)
                                           : means(from - tree.unknowns, j);
      }
      loads.push_back(troth::ready(std::move(load)));
    }
    return troth::spawn<own_part>(tree.range(tree.panel({}, patch)), view.origins,
                                  hmatrix::solve(view.lu.plan(), view.lu.factors, std::move(loads)));
  }

  static Matrix<T> own_part(Range rows, const troth::buffer<std::uint32_t>& origins,
                            const std::vector<Matrix<T>>& panels) {
    auto result = Matrix<T>::uninitialized(rows.size(), panels[0].columns);
    const View<T> out = result.edit();
    const std::uint32_t* from = origins.data();
    for (const Matrix<T>& panel : panels) {
      for (Index i = 0; i < panel.rows; ++i, ++from) {
        if (*from < rows.begin || *from >= rows.end) continue;
        for (Index j = 0; j < out.columns; ++j) out(*from - rows.begin, j) = panel(i, j);
      }
    }
    return result;
  }
};

}  // namespace bem
