// A plain loop of systems: loop_program COUNT SIDE [held]. With `held` it keeps the factors, and says where
// they lie.
#include <fmt/format.h>

#include <hmatrix/solver.hpp>
#include <set>

namespace {

using hmatrix::Point;

struct Kernel {
  static constexpr bool smooth = true;
  double diagonal;

  double operator()(const Point& target, const Point& source) const {
    return target == source ? diagonal : 1 / std::sqrt(hmatrix::Box{target, source}.squared_diameter());
  }
};

std::string describe(const std::vector<hmatrix::Solution<double>>& solutions,
                     const std::vector<troth::team>& teams) {
  std::string text;
  for (const auto& solution : solutions) text += fmt::format("{:a} ", solution.x(7));
  std::set<std::uint32_t> places;
  for (const troth::team team : teams) places.insert(team.index);
  return teams.empty() ? text : fmt::format("{}in {} teams", text, places.size());
}

troth::future<std::string> root(const std::vector<std::string>& arguments) {
  const int side = std::stoi(arguments.at(1));
  std::vector<Point> points;
  for (int row = 0; row < side; ++row) {
    for (int column = 0; column < side; ++column) points.push_back({1.0 * row, 1.0 * column, 0});
  }
  std::vector<troth::future<hmatrix::Solution<double>>> solutions;
  std::vector<troth::future<troth::team>> teams;
  for (int system = 0; system < std::stoi(arguments[0]); ++system) {
    const auto lu = hmatrix::factor(points, Kernel{4.0 + system});
    solutions.push_back(hmatrix::solve(lu, std::vector(points.size(), 1.0)));
    solutions.push_back(hmatrix::solve_adjoint(lu, std::vector(points.size(), 2.0)));
    if (arguments.size() > 2) teams.push_back(lu.team);
  }
  return troth::spawn<describe>(solutions, teams);
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
