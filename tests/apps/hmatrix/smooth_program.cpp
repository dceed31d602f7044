// Solves a large, ill-conditioned smooth system, and fails
// if the solution is further from the known one than its tolerance.
#include <cmath>
#include <hmatrix/solver.hpp>

namespace {

constexpr std::uint32_t count = 65'600;
constexpr double tolerance = 1e-9;

struct Covariance {
  static constexpr bool smooth = true;

  double operator()(const hmatrix::Point& a, const hmatrix::Point& b) const {
    const double squared = (a[0] - b[0]) * (a[0] - b[0]);
    return 1 / (1 + squared) + (squared == 0 ? 1e-4 : 0);
  }
};

// Most of it is zero, which makes its load cheap.
double known(std::uint32_t point) { return point % 64 == 0 ? std::sin(point * (point + 0.5)) : 0; }

std::string compare(const hmatrix::Solution<double>& solution) {
  double wrong = 0;
  double all = 0;
  for (std::uint32_t i = 0; i < count; ++i) {
    wrong += std::pow(solution.x(i) - known(i), 2);
    all += std::pow(known(i), 2);
  }
  std::string error = std::to_string(std::sqrt(wrong / all) / tolerance) + " times the tolerance";
  if (!(wrong <= tolerance * tolerance * all)) throw std::runtime_error(error);
  return error;
}

troth::future<std::string> root(const std::vector<std::string>& /*arguments*/) {
  std::vector<hmatrix::Point> points(count);
  for (std::uint32_t i = 0; i < count; ++i) points[i] = {static_cast<double>(i) / count, 0, 0};
  std::vector<double> load;
  for (const hmatrix::Point& point : points) {
    long double sum = 0;
    for (std::uint32_t j = 0; j < count; j += 64)
      sum += static_cast<long double>(Covariance{}(point, points[j])) * known(j);
    load.push_back(static_cast<double>(sum));
  }
  return troth::spawn<compare>(
      hmatrix::solve(hmatrix::factor(points, Covariance{}, {.tolerance = tolerance}), load));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
