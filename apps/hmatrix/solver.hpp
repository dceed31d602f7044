// A direct solver for dense systems whose entries fall off smoothly with the distance between points.
//
//   const auto lu = hmatrix::factor(points, kernel, {.tolerance = 1e-6});
//   troth::future<hmatrix::Solution<double>> solution = hmatrix::solve(lu, b);
//
// Call these from a task. They return at once, and the work spreads over the task's team.
#pragma once

#include <string>

#include "hmatrix/solver/factorization.hpp"
#include "hmatrix/solver/kernel_matrix.hpp"

namespace hmatrix {

template <Operator Op>
struct Proved;

// A factored matrix of any kernel that returns T. It holds only futures, so it is cheap to pass to tasks.
template <class T>
struct Solver {
  using Scalar = T;

  troth::future<Factorization<KernelMatrix<T>>> factorization;
  troth::future<Proved<KernelMatrix<T>>> proved;
  troth::future<Clusters> clusters;
  troth::future<troth::team> team;
  troth::stage solves = troth::stage::none;  // Their hint.
};

template <class Kernel>
using Lu = Solver<ScalarOf<Kernel>>;

namespace detail {

// What the library has compiled for each scalar.
template <class T>
struct Compiled {
  // With no `file`, the factors are computed.
  static Solver<T> start(std::span<const Point> points, const AnyKernel<T>& kernel, const Settings& settings,
                         const std::string& file);
  static troth::future<Solution<T>> solve(const Solver<T>& lu, bool adjoint, Matrix<T> b);
  static troth::future<Matrix<T>> multiply(const Solver<T>& lu, Matrix<T> x);
  static troth::future<bool> is_proved(const Solver<T>& lu);
  static troth::future<troth::file> save(const Solver<T>& lu, const std::string& name);
  static troth::future<std::uint32_t> serve(const Solver<T>& lu);
};

// A Matrix<T>, or one column as a vector or a span.
template <class T>
struct Columns {
  // NOLINTBEGIN(*-explicit-constructor)
  Columns(Matrix<T> all) : matrix(std::move(all)) {}
  template <std::convertible_to<std::span<const T>> Column>
  Columns(const Column& one) : Columns(std::span<const T>(one).data(), std::span<const T>(one).size()) {}
  // NOLINTEND(*-explicit-constructor)
  Columns(const T* data, std::size_t rows)
      : matrix(Matrix<T>::copy_of({data, static_cast<Index>(rows), 1})) {}

  Matrix<T> matrix;
};

template <class T>
using Given = std::type_identity_t<Columns<T>>;

}  // namespace detail

template <class Kernel>
Lu<Kernel> factor(std::span<const Point> points, const Kernel& kernel, const Settings& settings = {}) {
  return detail::Compiled<ScalarOf<Kernel>>::start(points, AnyKernel<ScalarOf<Kernel>>::of(kernel), settings,
                                                   "");
}

// In place of factor(), with the same arguments as then. `name` is one of the job's inputs.
template <class Kernel>
Lu<Kernel> load(const std::string& name, std::span<const Point> points, const Kernel& kernel,
                const Settings& settings = {}) {
  return detail::Compiled<ScalarOf<Kernel>>::start(points, AnyKernel<ScalarOf<Kernel>>::of(kernel), settings,
                                                   name);
}

// `b` has a row for each point and a column for each right-hand side. The result is an error if it could not
// be brought within the tolerance.
template <class T>
troth::future<Solution<T>> solve(const Solver<T>& lu, detail::Given<T> b) {
  return detail::Compiled<T>::solve(lu, false, std::move(b.matrix));
}

// The same for the conjugate transpose of the matrix.
template <class T>
troth::future<Solution<T>> solve_adjoint(const Solver<T>& lu, detail::Given<T> b) {
  return detail::Compiled<T>::solve(lu, true, std::move(b.matrix));
}

// The matrix times `x`, within the tolerance.
template <class T>
troth::future<Matrix<T>> multiply(const Solver<T>& lu, detail::Given<T> x) {
  return detail::Compiled<T>::multiply(lu, std::move(x.matrix));
}

// Whether solves and products will do without the kernel.
template <class T>
troth::future<bool> is_proved(const Solver<T>& lu) {
  return detail::Compiled<T>::is_proved(lu);
}

// A file for the job's report.
template <class T>
troth::future<troth::file> save(const Solver<T>& lu, const std::string& name) {
  return detail::Compiled<T>::save(lu, name);
}

// Answers the calls of a troth.Solver in Python until it closes, and gives their number. Call it once in a
// job.
template <class T>
troth::future<std::uint32_t> serve(const Solver<T>& lu) {
  return detail::Compiled<T>::serve(lu);
}

}  // namespace hmatrix
