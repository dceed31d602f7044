// What refinement cannot tell: whether the system that it solved stands for the integral equation.
#pragma once

#include "bem/geometry.hpp"
#include "bem/numerics/elementary.hpp"
#include "hmatrix/solver/refine.hpp"

namespace bem {

template <class T>
class Checks {
 public:
  using Whole = hmatrix::Hierarchy<Layer<T>>;

  // How far the charges' potentials on their own cells exceed the load, which they can only by cancelling.
  static troth::future<double> growth(const Whole& matrix, const Vectors<T>& x, const Vectors<T>& b,
                                      bool in_parts) {
    return troth::spawn<worst_ratio>(
        in_parts, matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
          return troth::spawn<compare_with_load>(hints, matrix.op_of(k), matrix.rows_of(k).begin, x[k], b[k]);
        }));
  }

  // The relative change of the density, over the surface, that exact integrals would make: A^-1 D x for the
  // defect D. Near a resonance of a closed surface A^-1 magnifies it.
  template <class Inverse>
  static troth::future<double> quadrature_error(const Whole& matrix, const hmatrix::Boxes& boxes,
                                                const Inverse& inverse, const Vectors<T>& x, bool in_parts) {
    const Vectors<T> probes = matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
      return troth::spawn<add_probe>(hints, matrix.op_of(k), boxes[0], matrix.rows_of(k).begin, x[k]);
    });
    hmatrix::Hierarchy<Defect> defect{matrix.layout, matrix.hints, troth::spawn<defect_of>(matrix.op),
                                      matrix.boxes};
    for (const auto& copy : matrix.copies) {
      const troth::team machine = troth::part(defect.copies.size(), matrix.copies.size());
      defect.copies.push_back(troth::spawn<defect_of>({.team = machine}, copy));
    }
    const Vectors<T> loads = hmatrix::OperatorProduct<Defect>::start(defect, boxes, rough, probes);
    return troth::spawn<compare_changes>(matrix, probes, troth::spawn<Inverse::solve>(inverse, loads, rough),
                                         in_parts);
  }

 private:
  using Defect = Layer<T, Integrals::defect>;

  static constexpr double rough = 3e-2;

  // The two parts of a load count together, or one that is only rounding errors would be the worst.
  static double worst_ratio(bool in_parts, const std::vector<Matrix<double>>& panels) {
    if (!in_parts) return hmatrix::worst_ratio(panels);
    const Matrix<double> norms = hmatrix::join_norms(panels);
    const auto part = [&](Index which) {
      return Matrix<double>::copy_of({&norms(0, which), 2, norms.columns / 2, 4});
    };
    return hmatrix::worst_ratio({part(0), part(1)});
  }

  static Defect defect_of(const Layer<T>& layer) { return {layer.geometry, layer.wavenumber}; }

  // Just beside a resonance, the error can be that the solution lacks the resonant mode altogether, and then
  // nothing is magnified. So one more column is the first, turned slowly along the surface, which mixes
  // modes.
  static Matrix<T> add_probe(const Layer<T>& layer, const hmatrix::Box& box, std::uint32_t first,
                             const Matrix<T>& x) {
    if constexpr (is_complex<T>) {
      const double rate = std::min(layer.wavenumber / 2, 4 / std::sqrt(box.squared_diameter()));
      auto result = Matrix<T>::uninitialized(x.rows, x.columns + 1);
      const View<T> out = result.edit();
      x.copy_to(out.column_range(0, x.columns));
      for (std::uint32_t i = 0; i < x.rows; ++i) {
        const Point at = layer.geometry.centre(first + i);
        const auto [sine, cosine] = sine_cosine(
            rate * (0.48 * (at[0] - box.low[0]) + 0.6 * (at[1] - box.low[1]) + 0.64 * (at[2] - box.low[2])));
        out(i, x.columns) = x(i) * Complex(cosine, sine);
      }
      return result;
    }
    return x;
  }

  static troth::future<double> compare_changes(const Whole& matrix, const Vectors<T>& x,
                                               const Vectors<T>& changes, bool in_parts) {
    if (changes.empty()) return troth::ready(std::numeric_limits<double>::infinity());
    return troth::spawn<worst_ratio>(in_parts,
                                     matrix.for_each_panel([&](std::uint32_t k, const troth::hints& hints) {
                                       return troth::spawn<compare_densities>(
                                           hints, matrix.op_of(k), matrix.rows_of(k).begin, changes[k], x[k]);
                                     }));
  }

  static Matrix<double> compare_densities(const Layer<T>& layer, std::uint32_t first, const Matrix<T>& change,
                                          const Matrix<T>& x) {
    const auto weight = [&](std::uint32_t i) { return 1 / std::sqrt(layer.geometry.area[first + i]); };
    return hmatrix::weighted_norms(change, weight, x, weight);
  }

  static Matrix<double> compare_with_load(const Layer<T>& layer, std::uint32_t first, const Matrix<T>& x,
                                          const Matrix<T>& b) {
    return hmatrix::weighted_norms(
        x, [&](std::uint32_t i) { return layer.geometry.diagonal[first + i]; }, b, hmatrix::unweighted);
  }
};

}  // namespace bem
