// What refinement cannot tell: whether the system that it solved stands for the integral equation.
#pragma once

#include "bem/resonance.hpp"
#include "hmatrix/solver/given_order.hpp"
#include "hmatrix/solver/proof.hpp"

namespace bem {

// Call these from a task; they return at once.
template <class T>
class Checks {
 public:
  using Whole = hmatrix::Hierarchy<Layer<T>>;
  using Sense = hmatrix::Sense;

  // How far the charges' potentials on their own cells exceed the load, which they can only by cancelling.
  static troth::future<double> growth(const Whole& matrix, const Vectors<T>& x, const Vectors<T>& b,
                                      bool in_parts) {
    return troth::spawn<worst_ratio>(
        in_parts, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<compare_with_load>(hints, matrix.op_of(k), matrix.rows_of(k).begin, x[k], b[k]);
        }));
  }

  // Some of them are infinite if the inverse fails.
  template <class Inverse>
  static troth::future<Doubts> doubts(const Whole& matrix, const hmatrix::Boxes& boxes,
                                      const Inverse& inverse, const Vectors<T>& x, const Vectors<T>& b,
                                      bool in_parts) {
    const auto defect = defect_of(matrix);
    const Solved solved{matrix, Sense::plain, x, in_parts};
    const Vectors<T> loads =
        with_noise(solved, b, hmatrix::OperatorProduct<Defect<T>>::start(defect, boxes, defect_tolerance, x));
    auto resonance = troth::ready(Sensitivity{});
    if constexpr (is_complex<T>) resonance = Resonance<T, Inverse>::start(defect, inverse);
    return troth::spawn<measure>(solved, resonance,
                                 troth::spawn<Inverse::solve>(inverse, loads, defect_tolerance));
  }

  // The same for each load of a service, as the Objection of hmatrix::GivenOrder. It keeps the defect, so
  // that no solve evaluates an entry.
  struct LaterLoads {
    hmatrix::KeptOperator<Defect<T>> kept;  // It has no bands for the built-in seafloor.
    hmatrix::Hierarchy<Defect<T>> defect;
    troth::future<hmatrix::Clusters> clusters;
    Limits limits;
    Sensitivity resonance;

    [[nodiscard]] troth::future<hmatrix::Verdict> to(const hmatrix::Proved<Layer<T>>& proved, Sense sense,
                                                     const Vectors<T>& x, const Vectors<T>& b,
                                                     bool in_parts) const {
      if (kept.bands.empty()) return troth::ready(hmatrix::Verdict{});
      const Solved solved{proved.lu.matrix, sense, x, in_parts};
      const Vectors<T> changes =
          substitute(proved.lu, sense, with_noise(solved, b, kept.times(defect, sense, x)));
      return troth::spawn<judge>(measure(solved, resonance, changes), limits, clusters);
    }
  };

 private:
  static constexpr Index noises = 4;
  // What the rounding of a row's entries amounts to: parts of its load, of its cell's own potential, and of
  // the wavenumber times all the charges. The last is for the phases, whose errors grow with the distance.
  static constexpr double noise_in_load = 2e-16;
  static constexpr double noise_in_own_potential = 2e-15;
  static constexpr double noise_in_phases = 3e-16 * quarter_over_pi;
  // Other cells' potentials may cancel in a row's load, and their rounding does not. None is much above the
  // largest own potential. An adjoint's row has no such part, since all its entries shrink with its cell.
  static constexpr double noise_in_other_potentials = 3e-16;

  struct Solved {
    Whole matrix;
    Sense sense;
    Vectors<T> x;
    bool in_parts;
  };

  // What noise does to one panel of a solution.
  struct Shaken {
    double squares = 0;
    double largest = 0;
    std::uint32_t row = 0;
  };

  static hmatrix::Verdict judge(const Doubts& doubts, const Limits& limits,
                                const hmatrix::Clusters& clusters) {
    return {objection_to(doubts, limits, clusters), doubts.rounding};
  }

  // The two parts of a load count together, or one that is only rounding errors would be the worst.
  static Matrix<double> whole_norms(bool in_parts, const std::vector<Matrix<double>>& panels) {
    Matrix<double> norms = hmatrix::join_norms(panels);
    if (!in_parts) return norms;
    const auto part = [&](Index which) {
      return Matrix<double>::copy_of({&norms(0, which), 2, norms.columns / 2, 4});
    };
    return hmatrix::join_norms({part(0), part(1)});
  }

  static double worst_ratio(bool in_parts, const std::vector<Matrix<double>>& panels) {
    return hmatrix::largest_ratio(whole_norms(in_parts, panels).view());
  }

  // Those by which the tolerance is measured.
  static auto error_weights(const Layer<T>& layer, Sense sense, std::uint32_t first) {
    return [&layer, sense, first](std::uint32_t i) {
      return sense == Sense::plain ? layer.weight(first + i) : 1;
    };
  }

  // D x, and then some random loads as large as the rounding of A x, for a solution of size 1.
  static Vectors<T> with_noise(const Solved& solved, const Vectors<T>& b, const Vectors<T>& defects) {
    const Whole& matrix = solved.matrix;
    const auto sizes = troth::spawn<whole_norms>(
        solved.in_parts, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<weigh>(hints, matrix.op_of(k), solved.sense, matrix.rows_of(k).begin,
                                     solved.x[k]);
        }));
    const auto peaks =
        troth::spawn<highest>(matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<find_peaks>(hints, matrix.op_of(k), solved.sense, matrix.rows_of(k).begin,
                                          solved.x[k]);
        }));
    return matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<add_noise>(hints, matrix.op_of(k), matrix.rows_of(k).begin, sizes, peaks,
                                     solved.x[k], b[k], defects[k]);
    });
  }

  static double size_of(T entry) { return std::abs(std::real(entry)) + std::abs(std::imag(entry)); }

  // Each column's largest own potential, or 0 for an adjoint.
  static std::vector<double> find_peaks(const Layer<T>& layer, Sense sense, std::uint32_t first,
                                        const Matrix<T>& x) {
    std::vector<double> peaks(x.columns);
    for (Index j = 0; j < x.columns && sense == Sense::plain; ++j) {
      for (Index i = 0; i < x.rows; ++i)
        peaks[j] = std::max(peaks[j], layer.geometry.diagonal[first + i] * size_of(x(i, j)));
    }
    return peaks;
  }

  static std::vector<double> highest(const std::vector<std::vector<double>>& panels) {
    std::vector<double> peaks = panels.front();
    for (const std::vector<double>& panel : panels)
      std::ranges::transform(peaks, panel, peaks.begin(), hmatrix::worse);
    return peaks;
  }

  static Matrix<double> weigh(const Layer<T>& layer, Sense sense, std::uint32_t first, const Matrix<T>& x) {
    const auto weight = error_weights(layer, sense, first);
    return hmatrix::weighted_norms(x, weight, x, hmatrix::unweighted);
  }

  static Matrix<T> add_noise(const Layer<T>& layer, std::uint32_t first, const Matrix<double>& sizes,
                             const std::vector<double>& peaks, const Matrix<T>& x, const Matrix<T>& b,
                             const Matrix<T>& defects) {
    const Matrix<T> random = hmatrix::Probes<T>::draw(first, x.rows, noises);
    const Index parts = x.columns / sizes.columns;
    return Matrix<T>::computed(hmatrix::Precision::full, x.rows, x.columns + noises, [&](View<T> out) {
      defects.copy_to(out.column_range(0, x.columns));
      for (Index i = 0; i < x.rows; ++i) {
        double noise = 0;
        for (Index j = 0; j < x.columns; ++j) {
          if (sizes(0, j / parts) == 0) continue;
          const double rounding =
              noise_in_load * size_of(b(i, j)) + noise_in_other_potentials * peaks[j] +
              noise_in_own_potential * layer.geometry.diagonal[first + i] * size_of(x(i, j)) +
              noise_in_phases * layer.wavenumber * sizes(1, j / parts);
          noise = std::max(noise, rounding / sizes(0, j / parts));
        }
        for (Index j = 0; j < noises; ++j) out(i, x.columns + j) = noise * random(i, j);
      }
    });
  }

  // `changes` solve the system for the loads of with_noise().
  static troth::future<Doubts> measure(const Solved& solved, Sensitivity resonance,
                                       const Vectors<T>& changes) {
    if (changes.empty()) return troth::ready(Doubts{std::numeric_limits<double>::infinity()});
    const Whole& matrix = solved.matrix;
    const auto norms = matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<compare_densities>(hints, matrix.op_of(k), matrix.rows_of(k).begin, changes[k],
                                             solved.x[k]);
    });
    const auto shaken = matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<find_shaken>(hints, matrix.op_of(k), solved.sense, matrix.rows_of(k).begin,
                                       changes[k]);
    });
    return troth::spawn<conclude>(troth::spawn<worst_ratio>(solved.in_parts, norms), resonance, shaken);
  }

  static Doubts conclude(double change, Sensitivity resonance, const std::vector<Shaken>& panels) {
    double squares = 0;
    for (const Shaken& panel : panels) squares += panel.squares;
    return {change, resonance, std::sqrt(squares), std::ranges::max(panels, {}, &Shaken::largest).row};
  }

  static Shaken find_shaken(const Layer<T>& layer, Sense sense, std::uint32_t first,
                            const Matrix<T>& changes) {
    const auto weight = error_weights(layer, sense, first);
    Shaken shaken;
    for (std::uint32_t i = 0; i < changes.rows; ++i) {
      double square = 0;
      for (Index j = changes.columns - noises; j < changes.columns; ++j)
        square += squared(weight(i) * changes(i, j)) / noises;
      shaken.squares += square;
      if (square > shaken.largest) shaken = {shaken.squares, square, first + i};
    }
    return shaken;
  }

  static Matrix<double> compare_densities(const Layer<T>& layer, std::uint32_t first,
                                          const Matrix<T>& changes, const Matrix<T>& x) {
    const auto weight = by_area(layer.geometry, first);
    return hmatrix::weighted_norms(Matrix<T>::copy_of(changes.view().column_range(0, x.columns)), weight, x,
                                   weight);
  }

  static Matrix<double> compare_with_load(const Layer<T>& layer, std::uint32_t first, const Matrix<T>& x,
                                          const Matrix<T>& b) {
    return hmatrix::weighted_norms(
        x, [&](std::uint32_t i) { return layer.geometry.diagonal[first + i]; }, b, hmatrix::unweighted);
  }
};

}  // namespace bem
