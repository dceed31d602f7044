// The solver's arithmetic against Eigen and the C library.
#include <gtest/gtest.h>

#include <Eigen/Dense>
#include <functional>
#include <random>

#include "bem/numerics/elementary.hpp"
#include "bem/numerics/single_layer.hpp"
#include "hmatrix/numerics/truncation.hpp"

namespace bem {
namespace {

using namespace hmatrix;

template <class T>
using Dense = Eigen::Matrix<T, Eigen::Dynamic, Eigen::Dynamic>;

template <class T>
View<T> view(Dense<T>& matrix) {
  return {matrix.data(), matrix.rows(), matrix.cols()};
}

template <class T>
Dense<T> dense(View<const T> matrix) {
  Dense<T> result(matrix.rows, matrix.columns);
  copy(view(result), matrix);
  return result;
}

template <class T>
class StoredEntries : public Entries<T> {
 public:
  explicit StoredEntries(const Dense<T>& matrix)
      : Entries<T>(matrix.rows(), matrix.cols()), matrix_(matrix) {}
  void evaluate(Index row, Index column, Direction direction, View<T> out) const override {
    for (Index n = 0; n < out.rows; ++n) {
      out(n, 0) = matrix_(row + (direction == Direction::across ? 0 : n),
                          column + (direction == Direction::down ? 0 : n));
    }
  }

 private:
  Dense<T> matrix_;
};

// The kernel between two separate stretches of a line, whose singular values fall quickly.
template <class T>
Dense<T> smooth_block(Index rows, Index columns, double gap = 0.3) {
  return Dense<T>::NullaryExpr(rows, columns, [=](Index i, Index j) {
    const double distance = gap + static_cast<double>(i) / static_cast<double>(rows) +
                            static_cast<double>(j) / static_cast<double>(columns);
    if constexpr (is_complex<T>)
      return std::polar(1 / distance, 5 * distance * distance);
    else
      return 1 / distance;
  });
}

template <class T>
double cross_error(const Entries<T>& entries, const Dense<T>& exact, double tolerance) {
  const CrossApproximation<T> cross(entries, tolerance);
  return (dense(cross.left()) * dense(cross.right()).transpose() - exact).norm() / exact.norm();
}

template <class T>
class Numerics : public testing::Test {};
using Scalars = testing::Types<double, Complex>;
TYPED_TEST_SUITE(Numerics, Scalars, );

TEST(Elementary, AgreesWithTheCLibrary) {
  std::mt19937_64 random(1);
  std::uniform_real_distribution<double> any(-600, 600);
  for (int trial = 0; trial < 100'000; ++trial) {
    const double x = any(random);
    const double y = std::abs(any(random));
    ASSERT_NEAR(sine_cosine(x * y).sine, std::sin(x * y), 4e-16);
    ASSERT_NEAR(sine_cosine(x).cosine, std::cos(x), 4e-16);
    ASSERT_NEAR(exponential(x) / std::exp(x), 1, 1e-15);
    ASSERT_NEAR(logarithm(y), std::log(y), 2e-15);
    ASSERT_NEAR(angle(y, x), std::atan2(y, x), 2e-15);
  }
}

TYPED_TEST(Numerics, ProductsMatchEigenAtEveryRaggedSize) {
  using M = Dense<TypeParam>;
  for (const Index rows : {0, 1, 2, 3, 5, 8, 13, 31, 32, 33, 70}) {
    for (Index columns = 0; columns < 15; ++columns) {
      for (const Index depth : {0, 1, 4, 7, 8, 21}) {
        M a = M::Random(rows, depth);
        M b = M::Random(depth, columns);
        M a_transposed = a.transpose();
        M b_transposed = b.transpose();
        M c = M::Random(rows, columns);
        multiply(view(c), view(a), view(b));
        ASSERT_LT((c - a * b).norm(), 1e-12);
        multiply_by_transpose(view(c), view(a), view(b_transposed), Store::subtract);
        ASSERT_LT(c.norm(), 1e-12);
        transpose_multiply(view(c), view(a_transposed), view(b));
        ASSERT_LT((c - a * b).norm(), 1e-12);
        adjoint_multiply(view(c), view(a_transposed), view(b));
        ASSERT_LT((c - a.conjugate() * b).norm(), 1e-12);
      }
    }
  }
}

TEST(ProductKernels, Avx2AndAvx512GiveTheSameBits) {
  if (&hmatrix::detail::kernels() != &avx512_kernels) GTEST_SKIP() << "this processor has no AVX-512";
  std::mt19937 random(2);
  const Dense<double> a = Dense<double>::Random(200, 200);
  const Dense<double> b = Dense<double>::Random(200, 200);
  const std::vector<float> floats(a.data(), a.data() + a.size());
  for (int trial = 0; trial < 3000; ++trial) {
    const auto field = static_cast<Field>(trial % 3);
    const Index parts = field == Field::real ? 1 : 2;
    const auto size = [&] { return static_cast<Index>(random() % 45); };
    std::array<Dense<double>, 2> results{Dense<double>::Ones(100, 50), Dense<double>::Ones(100, 50)};
    Operands p{parts * size(), size(), parts * size(), a.data() + size(), 200, b.data() + size(), parts, 200,
               nullptr,        100};
    if (trial % 4 >= 2) {
      p.a = floats.data() + size();
      p.a_holds_floats = true;
    }
    for (const int which : {0, 1}) {
      const ProductKernels& kernels = which == 0 ? avx2_kernels : avx512_kernels;
      p.c = results[which].data();
      trial % 2 == 0 ? kernels.outer(p, field, Store::subtract) : kernels.inner(p, field, false);
    }
    ASSERT_EQ(results[0], results[1]) << trial;
  }
}

TYPED_TEST(Numerics, InversionPivotsAndDetectsSingularity) {
  using M = Dense<TypeParam>;
  for (const Index size : {2, 5, 33, 64}) {
    M matrix = M::Random(size, size);
    matrix.diagonal().setZero();
    M inverse = matrix;
    ASSERT_TRUE(invert(view(inverse)));
    EXPECT_LT((matrix * inverse - M::Identity(size, size)).norm(), 1e-10);
    matrix.col(size - 1) = 3 * matrix.col(0);
    EXPECT_FALSE(invert(view(matrix)));
  }
}

TYPED_TEST(Numerics, TruncationMeetsItsToleranceAtNearlyTheBestRank) {
  using T = TypeParam;
  using M = Dense<T>;
  constexpr Index rows = 90;
  constexpr Index columns = 70;
  constexpr Index width = 12;
  // Three badly scaled terms. The last covers only the lower rows.
  M u = M::Zero(rows, 3 * width);
  M v(columns, 3 * width);
  for (Index term = 0; term < 3; ++term) {
    const Index height = term == 2 ? 40 : rows;
    const Eigen::JacobiSVD<M> svd(smooth_block<T>(height, columns, 0.1 + 0.2 * static_cast<double>(term)),
                                  Eigen::ComputeThinU | Eigen::ComputeThinV);
    const double imbalance = term == 1 ? 1e6 : 1;
    u.block(rows - height, term * width, height, width) =
        (svd.matrixU() * svd.singularValues().asDiagonal()).leftCols(width) * imbalance;
    v.middleCols(term * width, width) = svd.matrixV().leftCols(width).conjugate() / imbalance;
  }
  const M exact = u * v.transpose();
  const Eigen::VectorXd singular = Eigen::JacobiSVD<M>(exact).singularValues();
  const std::vector<Part<T>> left{{view(u).column_range(0, 2 * width)},
                                  {view(u).column_range(2 * width, width).row_range(50, 40), 50, 2 * width}};
  const std::vector<Part<T>> right{{view(v)}};

  for (const double tolerance : {1e-2, 1e-4, 1e-5, 1e-6, 1e-9, 1e-12}) {
    const Summary kind = summary_for(tolerance);
    std::array<M, 5> square;
    square.fill(M(3 * width, 3 * width));
    summarize<T>(kind, rows, left, view(square[0]));
    summarize<T>(kind, 20, std::vector<Part<T>>{{view(v).row_range(0, 20)}}, view(square[1]));
    summarize<T>(kind, 50, std::vector<Part<T>>{{view(v).row_range(20, 50)}}, view(square[2]));
    combine_summaries(kind, view(square[1]), view(square[2]));
    const Index rank =
        truncate(tolerance, view(square[0]), view(square[1]), view(square[3]), view(square[4]));
    M new_u(rows, rank);
    M new_v(columns, rank);
    recombine<T>(left, view(square[3]).column_range(0, rank), view(new_u));
    recombine<T>(right, view(square[4]).column_range(0, rank), view(new_v));
    EXPECT_LE((new_u * new_v.transpose() - exact).norm(), 1.01 * tolerance * exact.norm()) << tolerance;
    Index best = 0;
    while (singular.tail(columns - best).norm() > tolerance * exact.norm()) ++best;
    EXPECT_LE(rank, best + 2) << tolerance;
  }
}

TYPED_TEST(Numerics, CrossApproximationMeetsItsTolerance) {
  using M = Dense<TypeParam>;
  const M block = smooth_block<TypeParam>(150, 67);
  const StoredEntries<TypeParam> entries(block);
  for (const double tolerance : {1e-2, 1e-5, 1e-8, 1e-12}) {
    EXPECT_LT(cross_error(entries, block, tolerance), tolerance);
    const CrossApproximation<TypeParam> cross(entries, tolerance);
    EXPECT_LT(cross.rank(), 25);
    M left_mix(cross.rank(), cross.rank());
    M right_mix = left_mix;
    cross.find_mixes(view(left_mix), view(right_mix));
    const M left = block(Eigen::all, cross.pivot_columns()) * left_mix;
    const M right = block(cross.pivot_rows(), Eigen::all).transpose() * right_mix;
    EXPECT_LT((left * right.transpose() - block).norm(), tolerance * block.norm());
  }
}

TYPED_TEST(Numerics, CrossApproximationFindsRowsThatNoCrossTouches) {
  using M = Dense<TypeParam>;
  M halves = M::Zero(100, 100);
  halves.topRightCorner(40, 50) = smooth_block<TypeParam>(40, 50);
  halves.bottomLeftCorner(60, 50) = smooth_block<TypeParam>(60, 50);
  EXPECT_LT(cross_error<TypeParam>(StoredEntries(halves), halves, 1e-6), 1e-6);
  for (Index row = 0; row < 100; ++row) {
    M odd_row = smooth_block<TypeParam>(100, 80);
    odd_row.row(row) += 1e-3 * M::Random(1, 80);
    ASSERT_LT(cross_error<TypeParam>(StoredEntries(odd_row), odd_row, 1e-6), 1e-6) << row;
  }
}

TYPED_TEST(Numerics, CrossApproximationEndsOnZeroAndOnFullRank) {
  using M = Dense<TypeParam>;
  const StoredEntries<TypeParam> zero(M::Zero(9, 9));
  EXPECT_EQ(CrossApproximation<TypeParam>(zero, 1e-4).rank(), 0);
  const M noise = M::Random(20, 31);
  EXPECT_LT(cross_error<TypeParam>(StoredEntries(noise), noise, 1e-12), 1e-12);
}

TEST(SingleLayer, TheTriangleIntegralMatchesQuadrature) {
  const Corners triangle{{{0, 0, 0}, {2, 0, 0}, {0, 1, 0}}};
  for (const Point& point : {Point{0.4, 0.3, 0.2}, Point{3, 0, 0}, Point{-1, 2, -1}, Point{2, 1, 0}}) {
    constexpr int steps = 1000;
    double sum = 0;
    for (int i = 0; i < steps; ++i) {
      for (int j = 0; j < steps; ++j) {
        const double u = (i + 0.5) / steps;
        const double v = (j + 0.5) / steps * (1 - u);
        sum += 2 * (1 - u) / std::hypot(2 * u - point[0], v - point[1], point[2]);
      }
    }
    EXPECT_NEAR(triangle_potential(triangle, {point}), sum / (steps * steps) / (4 * std::numbers::pi), 1e-7);
  }
  // At the centre of an equilateral triangle of side 1 the integral of 1 / r is sqrt(3) ln(2 + sqrt(3)).
  const double root = std::numbers::sqrt3;
  const Cell cell = triangle_cell({{{0, 0, 5}, {1, 0, 5}, {0.5, root / 2, 5}}});
  EXPECT_NEAR(cell.diagonal * cell.area * 4 * std::numbers::pi, root * std::log(2 + root), 1e-14);
}

}  // namespace
}  // namespace bem
