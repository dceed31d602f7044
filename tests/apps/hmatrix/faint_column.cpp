// Solves for columns of a matrix, whose exact solutions are unit vectors. One other column is scaled down.
//   faint_column SCALE TOLERANCE
// The result is the largest error of an accepted solution, over the tolerance.
#include <cmath>
#include <hmatrix/solver.hpp>
#include <random>

namespace {

using hmatrix::Point;

struct Kernel {
  Point faint;
  double scale;

  double operator()(const Point& target, const Point& source) const {
    const double across = target[0] - source[0];
    return (source == faint ? scale : 1) * (1 + across / 2) /
           (0.01 + std::hypot(across, target[1] - source[1]));
  }
};

troth::task<double> root(std::vector<std::string> arguments) {
  std::mt19937 random(1);
  std::vector<Point> points(1000);
  for (Point& point : points)
    point = {static_cast<double>(random()) * 0x1p-32, static_cast<double>(random()) * 0x1p-32, 0};
  const Kernel kernel{points[0], std::stod(arguments.at(0))};
  const double tolerance = std::stod(arguments.at(1));
  const auto lu = hmatrix::factor(points, kernel, {.tolerance = tolerance});
  double worst = 0;
  for (std::uint32_t column = 1; column <= 40; ++column) {
    std::vector<double> load(points.size());
    for (std::uint32_t row = 0; row < points.size(); ++row) load[row] = kernel(points[row], points[column]);
    try {
      const hmatrix::Solution<double> solution = co_await hmatrix::solve(lu, load);
      double error = 0;
      for (std::uint32_t row = 0; row < points.size(); ++row)
        error = std::hypot(error, solution.x(row) - (row == column ? 1 : 0));
      worst = std::max(worst, error / tolerance);
    } catch (const troth::error&) {
      continue;  // A refusal is no wrong answer.
    }
  }
  co_return worst;
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
