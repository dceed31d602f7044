// Serves an unsymmetric kernel of its own: served_kernel POINTS DIAGONAL, where the file has three doubles a
// point.
#include <hmatrix/solver.hpp>

namespace {

using hmatrix::Point;

struct Kernel {
  double diagonal;

  double operator()(const Point& target, const Point& source) const {
    return target == source
               ? diagonal
               : (1 + target[0]) / (0.05 + std::sqrt(hmatrix::Box{target, source}.squared_diameter()));
  }
};

troth::future<std::uint32_t> serve(const troth::buffer<char>& file, Kernel kernel) {
  const std::span points(reinterpret_cast<const Point*>(file.data()), file.size() / sizeof(Point));
  return hmatrix::serve(hmatrix::factor(points, kernel, {.panel_size = 256}));
}

troth::future<std::uint32_t> root(const std::vector<std::string>& arguments) {
  return troth::spawn<serve>(troth::input(arguments.at(0)), Kernel{std::stod(arguments.at(1))});
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
