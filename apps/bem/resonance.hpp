// Finds a resonance from the operator alone.
//
// Exact integrals make the matrix A (1 + M), with M = A^-1 D. Where either matrix is nearly singular, M has
// an eigenvalue that is not small. Random probes have a part of about 1 along its mode, however small the
// body that rings, and each product with M multiplies that part by the eigenvalue. So probes that dwindle
// quickly enough rule it out, and otherwise their rate is the eigenvalue.
//
// Cells of half a wavelength give M such an eigenvalue with no resonance, since their D is large. So one that
// they may account for is sought again, with their D cut down to that of shorter cells.
#pragma once

#include <numeric>
#include <utility>

#include "bem/defect.hpp"
#include "bem/doubts.hpp"
#include "hmatrix/solver/norms.hpp"
#include "hmatrix/solver/probes.hpp"

namespace bem {

template <class T, class Inverse>
class Resonance {
 public:
  // Returns at once. The rate is infinite if the inverse fails.
  static troth::future<Sensitivity> start(const hmatrix::Hierarchy<Defect<T>>& defect,
                                          const Inverse& inverse) {
    const Work work{defect, inverse};
    return troth::spawn<explain>(work, defect.op, find_rate(work));
  }

 private:
  // That they have less than `least_part` along a given mode has a chance of 1e-7.
  static constexpr Index probes = 8;
  static constexpr double least_part = 0.1;
  static constexpr int most_steps = 12;
  // A strip of cells whose longest side is L has an eigenvalue of up to (k L)^2 / 50. These are the k L that
  // leaves it well short of a resonance's, and a rate that no cell which is accepted reaches.
  static constexpr double short_cell = 2.5;
  static constexpr double beyond_long_cells = 0.4;

  struct Work {
    hmatrix::Hierarchy<Defect<T>> defect;
    Inverse inverse;
    bool shortens = false;              // Whether the D of long cells is cut down.
    double size = 0;                    // Of a probe.
    double resonant_size = least_part;  // The least that a resonance would have left.
    double rate = 0;
    int steps = 0;
  };

  static troth::future<double> find_rate(Work work) {
    const auto& defect = work.defect;
    work.size = std::sqrt(defect.layout.tree.unknowns);
    return troth::spawn<step>(work, defect.boxes,
                              defect.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
                                return troth::spawn<draw>(hints, defect.op_of(k), defect.rows_of(k));
                              }));
  }

  // The share of a cell's D that a short cell would have.
  static double short_share(const Defect<T>& defect, const Corners& cell) {
    double longest = 0;
    for (std::size_t side = 0; side < 3; ++side)
      longest = std::max(longest, hmatrix::Box{cell[side], cell[(side + 1) % 3]}.squared_diameter());
    return std::min(1.0, squared(short_cell / defect.wavenumber) / longest);
  }

  static troth::future<Sensitivity> explain(Work work, const Defect<T>& defect, double rate) {
    const auto is_long = [&](const Corners& cell) { return short_share(defect, cell) < 1; };
    work.shortens = rate >= Sensitivity::resonant && rate < beyond_long_cells &&
                    std::ranges::any_of(defect.geometry.corners, is_long);
    return work.shortens ? troth::spawn<compare>(rate, find_rate(work)) : troth::ready(Sensitivity{rate});
  }

  static Sensitivity compare(double rate, double shortened) {
    return {rate, shortened < Sensitivity::resonant};
  }

  static Matrix<T> shorten(const Defect<T>& defect, std::uint32_t first, const Matrix<T>& z) {
    return Matrix<T>::computed(hmatrix::Precision::full, z.rows, probes, [&](View<T> out) {
      for (Index i = 0; i < z.rows; ++i) {
        const double share = short_share(defect, defect.geometry.corners[first + i]);
        for (Index j = 0; j < probes; ++j) out(i, j) = share * z(i, j);
      }
    });
  }

  static Matrix<T> draw(const Defect<T>& defect, hmatrix::Range rows) {
    Matrix<T> random = hmatrix::Probes<T>::draw(rows.begin, rows.size(), probes);
    const View<T> out = random.edit();
    const auto weight = by_area(defect.geometry, rows.begin);
    for (Index j = 0; j < probes; ++j) {
      for (std::uint32_t i = 0; i < rows.size(); ++i) out(i, j) /= weight(i);
    }
    return random;
  }

  static troth::future<double> step(const Work& work, const hmatrix::Boxes& boxes, Vectors<T> z) {
    if (work.shortens) {
      z = work.defect.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
        return troth::spawn<shorten>(hints, work.defect.op_of(k), work.defect.rows_of(k).begin, z[k]);
      });
    }
    const Vectors<T> loads =
        hmatrix::OperatorProduct<Defect<T>>::start(work.defect, boxes, defect_tolerance, z);
    return troth::spawn<measure>(work, troth::spawn<Inverse::solve>(work.inverse, loads, defect_tolerance));
  }

  static troth::future<double> measure(const Work& work, const Vectors<T>& z) {
    if (z.empty()) return troth::ready(std::numeric_limits<double>::infinity());
    return troth::spawn<judge>(
        work, z, work.defect.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<mean_square>(hints, work.defect.op_of(k), work.defect.rows_of(k).begin, z[k]);
        }));
  }

  static double mean_square(const Defect<T>& defect, std::uint32_t first, const Matrix<T>& z) {
    double sum = 0;
    for (Index j = 0; j < probes; ++j)
      sum += squared(hmatrix::weighted_norm(z.view().column(j), by_area(defect.geometry, first)));
    return sum / probes;
  }

  static troth::future<double> judge(Work work, const Vectors<T>& z, const std::vector<double>& squares) {
    const double size = std::sqrt(std::accumulate(squares.begin(), squares.end(), 0.0));
    const double rate = hmatrix::worse(0, size / std::exchange(work.size, size));
    work.resonant_size *= Sensitivity::resonant;
    const bool has_settled = std::abs(rate - std::exchange(work.rate, rate)) < rate / 10;
    if (size < work.resonant_size || (has_settled && rate >= beyond_long_cells) || std::isinf(rate) ||
        ++work.steps == most_steps)
      return troth::ready(rate);
    return troth::spawn<step>(work, work.defect.boxes, z);
  }
};

}  // namespace bem
