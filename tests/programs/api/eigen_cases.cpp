// Eigen's matrices as values.
#include <troth/eigen.hpp>

#include "cases.hpp"

namespace {

template <class Dense>
Dense numbered(Eigen::Index rows, Eigen::Index columns) {
  Dense dense;
  dense.resize(rows, columns);
  for (Eigen::Index i = 0; i < dense.size(); ++i) dense(i % rows, i / rows) = static_cast<float>(i);
  return dense;
}

template <class Dense>
bool is_numbered(const Dense& dense, Eigen::Index rows, Eigen::Index columns) {
  return dense.rows() == rows && dense.cols() == columns &&
         dense.matrix() == numbered<Dense>(rows, columns).matrix();
}

template <class Dense>
task<> trip(Eigen::Index rows, Eigen::Index columns) {
  const future<Dense> made = spawn<same<Dense>>(on(1), numbered<Dense>(rows, columns));
  expect(is_numbered(co_await made, rows, columns));
  expect(co_await spawn<is_numbered<Dense>>(on(0), made, rows, columns));
  expect(co_await spawn<is_numbered<Dense>>(on(1), co_await made, rows, columns));
}

CASE(dense_matrices_of_every_shape_survive_a_trip) {
  co_await trip<Eigen::MatrixXd>(70, 30);
  co_await trip<Eigen::MatrixXd>(0, 3);
  co_await trip<Eigen::Matrix<std::complex<float>, Eigen::Dynamic, 3, Eigen::RowMajor>>(5, 3);
  co_await trip<Eigen::RowVectorXd>(1, 9);
  co_await trip<Eigen::Array44d>(4, 4);
  co_await trip<Eigen::Matrix<double, Eigen::Dynamic, Eigen::Dynamic, 0, 4, 4>>(2, 3);
}

struct LowRank {
  Eigen::MatrixXd left;
  std::vector<Eigen::Vector3d> points;
};

double total(const LowRank& value) { return value.left.sum() + value.points.at(1).sum(); }
std::uintptr_t address_of(const Eigen::MatrixXd& dense) {
  return reinterpret_cast<std::uintptr_t>(dense.data());
}

// While one is being read, the other could not be a copy at the same address.
bool are_one(const Eigen::MatrixXd& first, const Eigen::MatrixXd& second) {
  return first.data() == second.data();
}

CASE(a_const_reference_to_a_matrix_copies_nothing) {
  const auto dense = ready(numbered<Eigen::MatrixXd>(50, 50));
  expect(co_await spawn<are_one>(on(1), dense, dense));
  expect_equal(co_await spawn<address_of>(on(1), dense) % 64, 0UL);
  const LowRank nested{numbered<Eigen::MatrixXd>(2, 2), {{0, 0, 0}, {1, 2, 3}}};
  expect_equal(co_await spawn<total>(on(1), nested), 12.0);
}

troth::matrix<double> subtract_product(troth::matrix<double> from, const Eigen::MatrixXd& factor) {
  from = troth::writable(std::move(from));
  from.edit().noalias() -= factor * factor.transpose();
  return from;
}

CASE(a_matrix_is_updated_by_its_last_reader) {
  const auto factor = numbered<Eigen::MatrixXd>(20, 2);
  auto block = ready(troth::matrix<double>::from(Eigen::MatrixXd::Identity(20, 20)));
  for (int i = 0; i < 3; ++i) block = spawn<subtract_product>(on(i / 2), std::move(block), factor);
  expect((co_await block).view() == Eigen::MatrixXd::Identity(20, 20) - 3 * factor * factor.transpose());
}

}  // namespace
