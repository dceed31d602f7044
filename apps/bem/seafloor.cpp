#include "bem/seafloor.hpp"

#include "bem/numerics/elementary.hpp"
#include "hmatrix/seafloor.hpp"

namespace bem {
namespace {

double sine(double x) { return sine_cosine(x).sine; }
double cosine(double x) { return sine_cosine(x).cosine; }

double height(double x, double y) {
  const double from_summit = squared(x - 0.35) + squared(y - 0.3);
  return 0.05 * sine(7 * x + 1) * cosine(5 * y) + 0.015 * sine(23 * x + 11 * y) +
         0.004 * cosine(61 * y - 37 * x) + 0.12 * exponential(-from_summit / 0.008);
}

double jitter(std::uint64_t index) {
  return 0.35 + 0.3 * hmatrix::fraction((index + 1) * 0x9E3779B97F4A7C15);
}

}  // namespace

Seafloor::Seafloor(std::uint32_t cells) : cells_(cells) {
  while (width_ * width_ < cells) width_ *= 2;
}

Point Seafloor::centre(std::uint32_t cell) const {
  const std::uint32_t row = cell / width_;
  const double x = (cell % width_ + jitter(2 * std::uint64_t{cell})) / width_;
  const double y = (row + jitter(2 * std::uint64_t{cell} + 1)) / width_;
  return {x, y, height(x, y)};
}

Cell Seafloor::cell_at(const Point& centre) const {
  constexpr double step = 1e-6;
  const auto [x, y, z] = centre;
  const double slope = squared((height(x + step, y) - z) / step) + squared((height(x, y + step) - z) / step);
  return disc_cell(centre, std::sqrt(1 + slope) / squared(width_));
}

Mesh Seafloor::mesh() const {
  Mesh mesh{.corners_per_cell = 4};
  const std::uint32_t rows = (cells_ + width_ - 1) / width_;
  mesh.points.reserve(std::size_t{rows + 1} * (width_ + 1));
  for (std::uint32_t row = 0; row <= rows; ++row) {
    for (std::uint32_t column = 0; column <= width_; ++column) {
      const double x = static_cast<double>(column) / width_;
      const double y = static_cast<double>(row) / width_;
      mesh.points.push_back({x, y, height(x, y)});
    }
  }
  mesh.corners.reserve(std::size_t{4} * cells_);
  for (std::uint32_t cell = 0; cell < cells_; ++cell) {
    const std::uint32_t first = cell + cell / width_;
    for (const std::uint32_t offset : {0U, 1U, width_ + 2, width_ + 1})
      mesh.corners.push_back(first + offset);
  }
  return mesh;
}

double Seafloor::potential(const Point& point) {
  return 1 + 0.5 * sine(9 * point[0]) * cosine(4 * point[1]) + point[2];
}

}  // namespace bem
