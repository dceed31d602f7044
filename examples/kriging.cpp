// Interpolates scattered samples with a Gaussian process: a dense system with a kernel of one's own.
//   kriging COUNT
#include <cmath>
#include <hmatrix/solver.hpp>
#include <random>

using hmatrix::Point;

struct Covariance {
  double length, noise;

  double operator()(const Point& a, const Point& b) const {
    const double distance = std::sqrt((a[0] - b[0]) * (a[0] - b[0]) + (a[1] - b[1]) * (a[1] - b[1])) / length;
    return 1 / std::sqrt(1 + distance * distance) + (distance == 0 ? noise : 0);
  }
};

double predict(Covariance covariance, const std::vector<Point>& sites,
               const hmatrix::Solution<double>& weights, Point at) {
  double sum = 0;
  for (std::uint32_t i = 0; i < sites.size(); ++i) sum += weights.x(i) * covariance(at, sites[i]);
  return sum;
}

troth::future<double> root(std::vector<std::string> arguments) {
  if (arguments.size() != 1) throw troth::user_error("usage: kriging COUNT");
  std::mt19937 random(1);
  std::vector<Point> sites(std::stoul(arguments[0]));
  std::vector<double> samples;
  for (Point& site : sites) {
    site = {static_cast<double>(random()) * 0x1p-32, static_cast<double>(random()) * 0x1p-32, 0};
    samples.push_back(site[0] * (1 - site[1] * site[1]));
  }
  const Covariance covariance{.length = 0.1, .noise = 0.01};
  const auto lu = hmatrix::factor(sites, covariance, {.tolerance = 1e-6});
  return troth::spawn<predict>(covariance, sites, hmatrix::solve(lu, samples), Point{0.4, 0.5, 0});
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
