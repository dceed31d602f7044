// timed_service SIDE: factors a grid of sources with their images, times 15 solves and 15 bare substitutions,
// emits the two medians in ms as `inside`, and then serves the same factors.
#include <chrono>
#include <hmatrix/solver.hpp>

using hmatrix::Point;

struct Image {
  static constexpr bool smooth = true;
  double self;

  double operator()(const Point& a, const Point& b) const {
    const double flat = (a[0] - b[0]) * (a[0] - b[0]) + (a[1] - b[1]) * (a[1] - b[1]);
    const double direct = std::sqrt(flat + (a[2] - b[2]) * (a[2] - b[2]));
    return (direct == 0 ? self : 1 / direct) - 1 / std::sqrt(flat + (a[2] + b[2]) * (a[2] + b[2]));
  }
};

double now_ms() {
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now().time_since_epoch())
      .count();
}

troth::task<troth::future<std::uint32_t>> root(std::vector<std::string> arguments) {
  const int side = std::stoi(arguments.at(0));
  std::vector<Point> points;
  for (int i = 0; i < side * side; ++i) {
    const double x = (i % side + 0.5) / side, y = (i / side + 0.5) / side;
    points.push_back({x, y, -0.3 + 0.03 * std::sin(9 * x) * std::cos(7 * y)});
  }
  const auto lu = hmatrix::factor(points, Image{3.5 * side});
  const auto factors = co_await lu.factorization;
  std::vector<double> b(points.size()), checked, bare;
  for (int k = 0; k < 15; ++k) {
    for (std::size_t i = 0; i < b.size(); ++i) b[i] = std::sin((k + 3) * points[i][0]);
    const double start = now_ms();
    co_await hmatrix::solve(lu, b);
    checked.push_back(now_ms() - start);
  }
  for (int k = 0; k < 15; ++k) {
    const double start = now_ms();
    const auto panels = factors.matrix.for_each_panel([&](std::uint32_t panel, const troth::hints&) {
      return troth::ready(
          hmatrix::Matrix<double>::copy_of({b.data(), factors.matrix.rows_of(panel).size(), 1}));
    });
    for (const auto& x : factors.solve(factors, panels, 0)) co_await x;
    bare.push_back(now_ms() - start);
  }
  std::ranges::sort(checked);
  std::ranges::sort(bare);
  troth::emit("inside", std::vector{checked[7], bare[7]});
  co_return hmatrix::serve(lu);
}

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
