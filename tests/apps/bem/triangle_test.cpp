// A triangle's integrals against another formula in 50 digits.
#include <gtest/gtest.h>

#include <boost/multiprecision/cpp_bin_float.hpp>
#include <random>

#include "bem/numerics/needles.hpp"
#include "bem/numerics/single_layer.hpp"

namespace bem {
namespace {

using Wide = boost::multiprecision::cpp_bin_float_50;
using Triple = std::array<Wide, 3>;

Triple widened(const Point& point) { return {point[0], point[1], point[2]}; }
Triple less(const Triple& a, const Triple& b, const Wide& times = 1) {
  return {a[0] - times * b[0], a[1] - times * b[1], a[2] - times * b[2]};
}
Wide dot(const Triple& a, const Triple& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }
Triple unit(const Triple& a) { return less({}, a, -1 / sqrt(dot(a, a))); }
Triple square_to(const Triple& a, const Triple& direction) { return less(a, direction, dot(a, direction)); }

// The mean of 1 / (4 pi r).
double exact_mean(const Corners& triangle, const Triple& point) {
  Wide total = 0;
  Wide area = 0;
  for (std::size_t side = 0; side < 3; ++side) {
    const auto corner = [&](std::size_t step) { return less(widened(triangle[(side + step) % 3]), point); };
    const Triple along = unit(less(corner(1), corner(0)));
    const Triple across = square_to(less(corner(0), corner(2)), along);
    area = dot(less(corner(1), corner(0)), along) * sqrt(dot(across, across)) / 2;
    const Wide aside = dot(corner(0), unit(across));
    const Triple up = square_to(square_to(corner(0), along), unit(across));
    const Wide height = sqrt(dot(up, up));
    const Wide nearest = sqrt(aside * aside + height * height);
    for (std::size_t end = 0; end < 2 && nearest != 0; ++end) {
      const Wide ahead = dot(corner(end), along);
      const Wide distance = sqrt(ahead * ahead + nearest * nearest);
      const Wide term = aside * log((abs(ahead) + distance) / nearest) -
                        height * atan(aside * abs(ahead) / (nearest * nearest + height * distance));
      total += (ahead < 0) == (end == 0) ? term : -term;
    }
  }
  return static_cast<double>(total / area) * quarter_over_pi;
}

Triple exact_centre(const Corners& triangle) {
  Triple centre{};
  for (const Point& corner : triangle) centre = less(centre, widened(corner), Wide(-1) / 3);
  return centre;
}

// Gives points in axes that are scaled, moved and turned.
auto frame(double size, double offset, double turn) {
  return [=](double x, double y, double z) {
    const double turned = x * std::sin(turn) + y * std::cos(turn);
    return Point{size * (offset + x * std::cos(turn) - y * std::sin(turn)),
                 size * (offset + turned * std::cos(turn) - z * std::sin(turn)),
                 size * (turned * std::sin(turn) + z * std::cos(turn))};
  };
}

TEST(Triangle, ItsPotentialKeepsItsDigitsAtEveryAspectDistanceOffsetAndSize) {
  std::mt19937_64 random(1);
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  for (int trial = 0; trial < 330; ++trial) {
    const double size = std::pow(10, trial % 3 == 0 ? between(-29, 11) : 0);
    const double width = std::pow(10, -std::min(trial % 11 + between(0, 1), 10.0));
    const double offset = std::min(std::pow(10, between(-2, 12)), 1e14 * width);
    const double turn = trial % 5 == 0 ? 0 : between(0, 6);
    const auto place = frame(size, offset, turn);
    // A needle or a cap.
    const double apex = trial % 2 == 0 ? width * between(-1, 1) : between(0, 1);
    Corners triangle{place(0, 0, 0), place(1, 0, 0), place(apex, width, 0)};
    std::ranges::shuffle(triangle, random);
    SCOPED_TRACE(testing::Message() << "size " << size << ", width " << width << ", offset " << offset
                                    << ", apex " << apex);
    const Cell cell = triangle_cell(triangle);
    EXPECT_NEAR(cell.diagonal / exact_mean(triangle, exact_centre(triangle)), 1, 4e-15);

    std::vector<Point> points{triangle[0], place(0.5, 0, 0), place(2, 0, 0)};
    for (const double gap : {width * 1e-6, width, std::sqrt(width), 2.0}) {
      points.push_back(place(between(-2, 3), gap * between(-1, 1), 0));
      points.push_back(place(between(0, 1), gap * between(-1, 1), gap * between(-1, 1)));
      points.push_back(place(apex + gap * between(-1, 1), width, gap * between(-1, 1)));
    }
    for (const Point& point : points) {
      EXPECT_NEAR(triangle_potential(triangle, {point}) / cell.area / exact_mean(triangle, widened(point)), 1,
                  1e-13)
          << "point " << &point - points.data();
    }
  }
}

// From the closest that any rule takes to the edge of the reach, and in every direction. The worst for
// Gauss's rule is in line with the short side.
TEST(Needles, TheirMeansKeepThirteenDigitsAtEveryAspectDistanceOffsetAndSize) {
  std::mt19937_64 random(3);
  const auto between = [&](double low, double high) {
    return std::uniform_real_distribution(low, high)(random);
  };
  double worst = 0;
  int given = 0;
  constexpr int trials = 440;
  for (int trial = 0; trial < trials; ++trial) {
    const double size = std::pow(10, trial % 3 == 0 ? between(-29, 11) : 0);
    const double side = std::pow(10, trial % 2 == 0 ? between(-4, 0) : between(-10, 0));
    const double offset = std::min(std::pow(10, between(-2, 12)), 1e12 * side);
    const double turn = trial % 5 == 0 ? 0 : between(0, 6);
    const auto place = frame(size, offset, turn);
    // The short side is across the triangle, or nearly along it.
    const double slant = trial % 7 == 0 ? std::pow(10, between(-3, 0)) : between(0.3, 2.8);
    const auto on_side = [&](double at) {
      return place(1 + at * side * std::cos(slant), at * side * std::sin(slant), 0);
    };
    Corners triangle{place(0, 0, 0), on_side(-0.5), on_side(0.5)};
    std::ranges::shuffle(triangle, random);
    SCOPED_TRACE(testing::Message() << "trial " << trial << ", short side " << side);
    Needles needles(triangle);
    for (const double least : {1.8 * side, 7.6 * side, 66 * side, 1041 * side, 0x1p-9, between(0, 2.3)}) {
      const double gap = std::min(least * between(1, 1.02), 2.3);
      const double way = between(0, 7);
      const std::array points{on_side(gap / side),
                              place(between(0, 1), gap * std::cos(way), gap * std::sin(way)),
                              place(1 + gap * std::abs(std::cos(way)), gap * std::sin(way), 0),
                              place(-gap * std::abs(std::cos(way)), 0, gap * std::sin(way))};
      const auto axis = [&](std::size_t k) {
        return Four{points[0][k], points[1][k], points[2][k], points[3][k]};
      };
      const Four means = needles.means({axis(0), axis(1), axis(2)}, {}, ~Lanes{});
      for (int lane = 0; lane < 4; ++lane) {
        EXPECT_EQ(means[lane], Needles(triangle).means(Arrows::to(points[lane]), {}, ~Lanes{})[0]);
        if (means[lane] == 0) continue;
        ++given;
        const double error = std::abs(means[lane] / exact_mean(triangle, widened(points[lane])) - 1);
        EXPECT_LT(error, 1e-13) << "gap " << gap << ", lane " << lane;
        worst = std::max(worst, error);
      }
    }
  }
  EXPECT_GT(given, trials * 12);
  RecordProperty("error", testing::PrintToString(worst));
}

// By the reach and the far rule.
Complex exact_entry(const Corners& triangle, const Triple& point, double wavenumber) {
  const Triple centre = exact_centre(triangle);
  const auto distance_to = [&](const Triple& other) {
    return Wide(sqrt(dot(less(other, centre), less(other, centre))));
  };
  const Wide distance = distance_to(point);
  const bool is_near = std::ranges::any_of(
      triangle, [&](const Point& corner) { return distance < 4 * distance_to(widened(corner)); });
  if (distance == 0) return {exact_mean(triangle, point), wavenumber * quarter_over_pi};
  const Complex wave(static_cast<double>((cos(wavenumber * distance) - (is_near ? 1 : 0)) / distance),
                     static_cast<double>(sin(wavenumber * distance) / distance));
  return wave * quarter_over_pi + (is_near ? exact_mean(triangle, point) : 0);
}

// The largest relative error of any entry, and of any cell's potential at another's corner.
double worst_error(const std::vector<Corners>& mesh, double wavenumber, Reach typical = Reach::narrow) {
  std::array<std::vector<double>, 9> of;
  for (const Corners& triangle : mesh) {
    const auto [at, area, diagonal, reach, rest] = triangle_cell(triangle);
    auto* list = of.begin();
    for (const double each : {at[0], at[1], at[2], diagonal, area, reach, rest[0], rest[1], rest[2]})
      list++->push_back(each);
  }
  const SingleLayer layer{of[0], of[1],      of[2],  of[3], of[4], of[5], {of[6], of[7], of[8]},
                          mesh,  wavenumber, typical};
  const Index cells = std::ssize(mesh);
  std::vector<Complex> entries(mesh.size() * mesh.size());
  OperatorBlock<Complex>(layer, {0, cells}, {0, cells}).evaluate_all({entries.data(), cells, cells});
  // An entry has the same bits along any line.
  std::vector<Complex> line(mesh.size());
  for (Index first = 0; first < cells; ++first) {
    for (const Direction direction : {Direction::across, Direction::diagonal}) {
      OperatorBlock<Complex>(layer, {0, cells}, {0, cells})
          .evaluate(first, 0, direction, {line.data(), cells - first, 1});
      for (Index n = 0; n < cells - first; ++n)
        EXPECT_EQ(line[n], entries[first + (direction == Direction::diagonal ? n : 0) + n * cells]);
    }
  }
  double worst = 0;
  for (Index n = 0; n < cells * cells; ++n) {
    const Corners& target = mesh[n % cells];
    const Corners& source = mesh[n / cells];
    for (const Complex ratio :
         {entries[n] / exact_entry(source, exact_centre(target), wavenumber),
          potential_at(layer, target[0], n / cells) / exact_entry(source, widened(target[0]), wavenumber)})
      worst = std::isnan(std::abs(ratio)) ? INFINITY : std::max(worst, std::abs(ratio - 1.0));
  }
  return worst;
}

TEST(Needles, AMeshOfThemHasExactEntries) {
  std::mt19937_64 random(4);
  std::uniform_real_distribution<double> part(0, 1);
  for (const double ping : {0.2, 1e-2, 1e-3, 1e-5, 1e-8}) {
    std::vector<Corners> mesh;
    for (int cell = 0; cell < 15; ++cell) {
      const double along = 512'000 + (cell < 4 ? cell * ping : std::pow(ping, 1.2 * part(random) - 0.2));
      const double line = 6'650'000 + cell % 3;
      Corners& triangle =
          mesh.emplace_back(Corners{{{along, line, -5},
                                     {along + ping, line, -5},
                                     {along + ping * part(random), line + 1 - cell % 2 * 2, -5.1}}});
      std::ranges::shuffle(triangle, random);
    }
    EXPECT_LT(worst_error(mesh, 0.5, Reach::wide), 1e-13) << ping;
  }
}

// Up to where a cell is a few roundings wide, with meshes of 1e-29 m and with those that end at 1e11 m.
TEST(Triangle, AMeshHasEntriesAsExactAtEveryOffsetAsAboutItsOwnMiddle) {
  std::mt19937_64 random(2);
  std::uniform_real_distribution<double> part(0, 1);
  std::array<double, 2> worst{};
  for (int trial = 0; trial < 42; ++trial) {
    const int decade = 2 + trial / 3;
    const double offset = std::pow(10, decade);
    const double size = std::array{1e-29, std::min(1.0, 1e7 / offset), 1e11 / offset}[trial % 3];
    const Point middle{size * offset, -0.7 * size * offset, 0.3 * size * offset};
    std::vector<Corners> mesh;
    for (const double gap : {0.0, 0.4, 2.0, 9.0}) {
      const double width = std::max(std::pow(1e-10, part(random)), 1e-15 * offset);
      Corners& triangle = mesh.emplace_back();
      for (std::size_t axis = 0; axis < 3; ++axis) {
        const std::array along{0.0, 0.5 + part(random), 0.0};
        for (std::size_t corner = 0; corner < 3; ++corner)
          triangle[corner][axis] =
              middle[axis] +
              size * (gap + along[corner] + (corner == 2 && axis == mesh.size() % 3 ? width : 0));
      }
    }
    for (double& each : worst) {
      each = std::max(each, worst_error(mesh, trial % 2 / size));
      // This rounds nothing.
      for (Corners& triangle : mesh) {
        for (Point& corner : triangle) corner = Place{corner} - Place{middle};
      }
    }
  }
  EXPECT_LT(worst[0], 1e-13);
  EXPECT_LT(worst[0], 2 * worst[1]);
  RecordProperty("errors", testing::PrintToString(worst));
}

}  // namespace
}  // namespace bem
