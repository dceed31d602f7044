// A kernel of short range that is rightly declared smooth: short_range_program KIND LENGTH TOLERANCE [once].
// It solves for the doubles in `loads` on those in `points`, and multiplies by them.
#include <cmath>
#include <hmatrix/solver.hpp>

#include "arrays.hpp"

namespace {

struct ShortRange {
  static constexpr bool smooth = true;

  bool is_screened;
  double length;

  double operator()(const hmatrix::Point& a, const hmatrix::Point& b) const {
    const double square = hmatrix::Box{a, b}.squared_diameter() / (length * length);
    if (square == 0) return 1.1;
    const double exponent = is_screened ? 4 * (std::sqrt(1 + square) - 1) : square;
    // exp() takes long to find its zeros.
    return exponent > 746 ? 0 : std::exp(-exponent) / (is_screened ? std::sqrt(1 + square) : 1);
  }
};

troth::report finish(const hmatrix::Solution<double>& solution, const hmatrix::Matrix<double>& product) {
  return {std::to_string(solution.quality.error * 1e12) + "e-12",
          {file_of("x", solution.x.bytes.span()), file_of("product", product.bytes.span())}};
}

troth::future<troth::report> start(const std::vector<std::string>& words, const Bytes& points,
                                   const Bytes& loads) {
  const auto lu = hmatrix::factor(as<hmatrix::Point>(points),
                                  ShortRange{words.at(0) == "screened", std::stod(words.at(1))},
                                  {.tolerance = std::stod(words.at(2)), .many_solves = words.size() == 3});
  return troth::spawn<finish>(hmatrix::solve(lu, as<double>(loads)),
                              hmatrix::multiply(lu, as<double>(loads)));
}

troth::future<troth::report> root(const std::vector<std::string>& words) {
  return troth::spawn<start>(words, troth::input("points"), troth::input("loads"));
}

}  // namespace

int main(int argc, char** argv) { return troth::run<root>(argc, argv); }
