// Solves troth-bem's built-in seafloor with hmat-oss on one core, for bench/hmat_oss/compare.
// It needs Debian's libhmat-oss-dev, and libopenblas0-serial for a fair BLAS.
//
// Both solvers evaluate entries with the same vectorised code, and measure the residual in the same way.
#include <fmt/format.h>
#include <hmat/hmat.h>

#include <cmath>
#include <string>
#include <vector>

#include "bem/seafloor.hpp"

namespace {

struct Cells {
  std::vector<bem::Cell> by_number;
  std::vector<double> x, y, z, diagonal;  // In hmat-oss's order.

  void arrange(const int* order) {
    for (std::size_t row = 0; row < by_number.size(); ++row) {
      const bem::Cell& cell = by_number[order[row]];
      x.push_back(cell.centre[0]);
      y.push_back(cell.centre[1]);
      z.push_back(cell.centre[2]);
      diagonal.push_back(cell.diagonal);
    }
  }
  [[nodiscard]] bem::OperatorBlock<double> block(int row, int rows, int column, int columns) const {
    return {{x, y, z, diagonal}, {row, rows}, {column, columns}};
  }
};

struct Corner {
  const Cells* cells;
  int row;
  int column;
};

void prepare(int row, int /*rows*/, int column, int /*columns*/, int* /*row_order*/, int* /*row_places*/,
             int* /*column_order*/, int* /*column_places*/, void* cells, hmat_block_info_t* info) {
  info->user_data = new Corner{static_cast<const Cells*>(cells), row, column};
  info->release_user_data = [](void* corner) { delete static_cast<Corner*>(corner); };
}

void compute(void* data, int row, int rows, int column, int columns, void* out) {
  const Corner& corner = *static_cast<const Corner*>(data);
  const auto block = corner.cells->block(corner.row + row, rows, corner.column + column, columns);
  auto* const entries = static_cast<double*>(out);
  rows == 1 ? block.evaluate(0, 0, bem::Direction::across, {entries, columns, 1})
            : block.evaluate_all({entries, rows, columns});
}

double residual(const Cells& cells, const int* order, const std::vector<double>& charges) {
  const int count = static_cast<int>(charges.size());
  std::vector<double> entries(count);
  double error = 0;
  double load = 0;
  for (int row = count / 512; row < count; row += count / 256 + 1) {
    cells.block(row, 1, 0, count).evaluate(0, 0, bem::Direction::across, {entries.data(), count, 1});
    double rest = bem::Seafloor::potential(cells.by_number[order[row]].centre);
    load += rest * rest;
    for (int column = 0; column < count; ++column) rest -= entries[column] * charges[order[column]];
    error += rest * rest;
  }
  return std::sqrt(error / load);
}

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) {
    fmt::print(stderr, "usage: {} UNKNOWNS LEAF_SIZE TOLERANCE ETA\n", argv[0]);
    return 2;
  }
  const int count = std::stoi(argv[1]);
  const double tolerance = std::stod(argv[3]);
  const bem::Seafloor seafloor(count);
  Cells cells;
  std::vector<bem::Point> centres;
  std::vector<double> charges;
  for (int cell = 0; cell < count; ++cell) {
    centres.push_back(seafloor.centre(cell));
    cells.by_number.push_back(seafloor.cell_at(centres.back()));
    charges.push_back(bem::Seafloor::potential(centres.back()));
  }

  hmat_interface_t solver;
  hmat_init_default_interface(&solver, HMAT_DOUBLE_PRECISION);
  if (solver.init() != 0) return 1;
  auto* const tree = hmat_create_cluster_tree(
      centres.front().data(), 3, count,
      hmat_create_clustering_max_dof(hmat_create_clustering_median(), std::stoi(argv[2])));
  const int* const order = hmat_cluster_get_indices(tree);
  cells.arrange(order);
  auto* const matrix = solver.create_empty_hmatrix_admissibility(
      tree, tree, 0, hmat_create_admissibility_standard(std::stod(argv[4])));
  solver.set_low_rank_epsilon(matrix, tolerance);

  hmat_assemble_context_t assembly;
  hmat_assemble_context_init(&assembly);
  assembly.user_context = &cells;
  assembly.prepare = prepare;
  assembly.block_compute = compute;
  assembly.progress = nullptr;
  assembly.compression = hmat_create_compression_aca_plus(tolerance);
  hmat_factorization_context_t factorization;
  hmat_factorization_context_init(&factorization);
  factorization.factorization = hmat_factorization_lu;
  factorization.progress = nullptr;
  if (solver.assemble_generic(matrix, &assembly) != 0 ||
      solver.factorize_generic(matrix, &factorization) != 0 ||
      solver.solve_systems(matrix, charges.data(), 1) != 0) {
    return 1;
  }
  hmat_info_t info;
  solver.get_info(matrix, &info);
  fmt::print("residual={:.2e} factor_bytes={}\n", residual(cells, order, charges), info.compressed_size * 8);
}
