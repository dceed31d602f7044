// Solves a complex, unsymmetric system through the library: program TOLERANCE SCALE [save|adjoint|FILE].
// `points` has three doubles a point, and `loads` two complex columns.
#include <cstring>
#include <hmatrix/solver.hpp>

namespace {

using hmatrix::Complex;
using hmatrix::Point;

struct Kernel {
  troth::buffer<Point> points;
  double scale;

  Complex operator()(std::uint32_t row, std::uint32_t column) const {
    if (row == column) return scale * Complex(60, 5);
    const double distance = std::sqrt(hmatrix::Box{points[row], points[column]}.squared_diameter());
    return scale * Complex(1 + points[row][0], points[column][1]) / (distance + 0.05);
  }
};

troth::report finish(const hmatrix::Solution<Complex>& solution, std::vector<troth::file> files) {
  troth::buffer<char> bytes(solution.x.bytes.size());
  std::memcpy(bytes.mutable_data(), solution.x.bytes.data(), bytes.size());
  files.push_back({"x", std::move(bytes)});
  return {std::to_string(solution.quality.error * 1e12) + "e-12", std::move(files)};
}

troth::future<troth::report> start(const std::vector<std::string>& arguments,
                                   const troth::buffer<char>& coordinates, const troth::buffer<char>& loads) {
  troth::buffer<Point> points(coordinates.size() / sizeof(Point));
  std::copy_n(reinterpret_cast<const Point*>(coordinates.data()), points.size(), points.mutable_data());
  const Kernel kernel{std::move(points), std::stod(arguments.at(1))};
  const hmatrix::Settings settings{
      .tolerance = std::stod(arguments.at(0)), .leaf_size = 32, .panel_size = 256};
  const std::string mode = arguments.size() > 2 ? arguments[2] : "";
  const auto lu = mode.empty() || mode == "save" || mode == "adjoint"
                      ? hmatrix::factor(kernel.points.span(), kernel, settings)
                      : hmatrix::load(mode, kernel.points.span(), kernel, settings);
  const auto rows = static_cast<hmatrix::Index>(loads.size() / sizeof(Complex) / 2);
  const auto b = hmatrix::Matrix<Complex>::copy_of({reinterpret_cast<const Complex*>(loads.data()), rows, 2});
  std::vector<troth::future<troth::file>> files;
  if (mode == "save") files.push_back(hmatrix::save(lu, "factors"));
  return troth::spawn<finish>(mode == "adjoint" ? hmatrix::solve_adjoint(lu, b) : hmatrix::solve(lu, b),
                              files);
}

troth::future<troth::report> root(const std::vector<std::string>& arguments) {
  return troth::spawn<start>(arguments, troth::input("points"), troth::input("loads"));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
