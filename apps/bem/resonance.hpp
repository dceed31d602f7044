// Finds a resonance from the operator alone.
//
// Exact integrals make the matrix A (1 + M), with M = A^-1 D. Where either matrix is nearly singular, M has
// an eigenvalue that is not small. Random probes have a part of about 1 along its mode, however small the
// body that rings, and each product with M multiplies that part by the eigenvalue. So probes that dwindle
// quickly enough rule it out, and otherwise their rate is the eigenvalue.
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
  // Returns at once. It gives Doubts::resonance, which is infinite if the inverse fails.
  static troth::future<double> start(const hmatrix::Hierarchy<Defect<T>>& defect, const Inverse& inverse) {
    const Vectors<T> random = defect.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<draw>(hints, defect.op_of(k), defect.rows_of(k));
    });
    return troth::spawn<step>(Work{defect, inverse, std::sqrt(defect.layout.tree.unknowns)}, defect.boxes,
                              random);
  }

 private:
  // That they have less than `least_part` along a given mode has a chance of 1e-7.
  static constexpr Index probes = 8;
  static constexpr double least_part = 0.1;
  static constexpr int most_steps = 12;

  struct Work {
    hmatrix::Hierarchy<Defect<T>> defect;
    Inverse inverse;
    double size;                        // Of a probe.
    double resonant_size = least_part;  // The least that a resonance would have left.
    double rate = 0;
    int steps = 0;
  };

  static Matrix<T> draw(const Defect<T>& defect, hmatrix::Range rows) {
    Matrix<T> random = hmatrix::Probes<T>::draw(rows.begin, rows.size(), probes);
    const View<T> out = random.edit();
    const auto weight = by_area(defect.geometry, rows.begin);
    for (Index j = 0; j < probes; ++j) {
      for (std::uint32_t i = 0; i < rows.size(); ++i) out(i, j) /= weight(i);
    }
    return random;
  }

  static troth::future<double> step(const Work& work, const hmatrix::Boxes& boxes, const Vectors<T>& z) {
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
    work.resonant_size *= Doubts::resonant;
    const bool has_settled = std::abs(rate - std::exchange(work.rate, rate)) < rate / 10;
    if (size < work.resonant_size || (has_settled && rate >= Doubts::resonant) || std::isinf(rate) ||
        ++work.steps == most_steps)
      return troth::ready(rate);
    return troth::spawn<step>(work, work.defect.boxes, z);
  }
};

}  // namespace bem
