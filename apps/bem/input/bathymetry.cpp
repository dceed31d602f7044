#include "bem/input/bathymetry.hpp"

#include <fmt/ranges.h>

#include <Eigen/Geometry>
#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "bem/numerics/elementary.hpp"

namespace bem {
namespace {

constexpr double earth_radius = 6'371'008.8;
constexpr double radians_per_degree = std::numbers::pi / 180;
constexpr double metres_per_degree = radians_per_degree * earth_radius;
// Receivers past this many metres from the surface may be in another system of coordinates.
constexpr double far_away = 100'000;
// A flat map of a wider area misplaces its corners by more than a few percent.
constexpr double widest_degrees = 10;
constexpr double deepest_sea = 11'100;
constexpr std::size_t most_markers = 3;

Eigen::AlignedBox2d plan_of(const std::vector<Point>& points) {
  Eigen::AlignedBox2d plan;
  for (const Point& point : points) plan.extend(Eigen::Vector2d(point[0], point[1]));
  return plan;
}

bool on_globe(const Eigen::AlignedBox2d& plan) {
  return Eigen::AlignedBox2d(Eigen::Vector2d(-360, -90), Eigen::Vector2d(540, 90)).contains(plan);
}

// The width of the longitudes once those below the middle of their range have been moved a turn east.
double unwrapped_width(const std::vector<Point>& points, double middle) {
  Eigen::AlignedBox1d range;
  for (const Point& point : points)
    range.extend(Eigen::Matrix<double, 1, 1>(point[0] + (point[0] < middle ? 360 : 0)));
  return range.sizes()[0];
}

bool wraps(const std::vector<Point>& points) {
  const Eigen::AlignedBox2d plan = plan_of(points);
  return on_globe(plan) && plan.sizes().x() > 180 && plan.sizes().y() <= widest_degrees &&
         unwrapped_width(points, plan.center().x()) <= widest_degrees;
}

Point from_degrees(const std::array<double, 2>& middle, const Point& point) {
  const double shrink = sine_cosine(point[1] * radians_per_degree).cosine;
  return {std::remainder(point[0] - middle[0], 360) * radians_per_degree * earth_radius * shrink,
          (point[1] - middle[1]) * radians_per_degree * earth_radius, point[2]};
}

double metres_from_middle(const Frame& frame, const Eigen::Vector2d& place) {
  if (!frame.plan.is_degrees())
    return (place - Eigen::Vector2d(frame.middle[0], frame.middle[1])).norm() * frame.plan.metres;
  return std::hypot(std::remainder(place.x() - frame.middle[0], 360), place.y() - frame.middle[1]) *
         metres_per_degree;
}

// As -999.25, 9999.9 and 32767 do. Such a height need stand less far apart for the user to be asked.
bool looks_like_marker(double height) {
  const double whole = std::floor(std::abs(height));
  return std::ranges::count(std::array{99, 999, 8888, 9998, 9999, 32767, 32768, 65535, 99999}, whole) != 0;
}

// In metres, without what may be a marker.
Eigen::AlignedBox1d heights_of(const std::vector<Point>& points, const Unit& unit) {
  Eigen::AlignedBox1d heights;
  for (const Point& point : points) {
    const double height = point[2] * (unit.stated() ? unit.metres : 1);
    if (std::abs(height) < deepest_sea && !looks_like_marker(point[2]))
      heights.extend(Eigen::Matrix<double, 1, 1>(height));
  }
  return heights;
}

std::string describe(const Frame& frame) {
  return fmt::format("x and y in {}, {} in {}", frame.plan.name,
                     frame.is_depth ? "depths (positive down)" : "heights (positive up)", frame.height.name);
}

}  // namespace

void Bathymetry::take_name(int axis, const Line& name, const Meaning& meaning) {
  const std::vector<std::string> words = words_of(name.text);
  if (axis == 2) {
    says_height_ = meaning.says_height && !meaning.says_depth && !meaning.says_below;
    // Bathymetry that is positive throughout can only be depth.
    says_depth_ =
        !says_height_ &&
        (meaning.says_depth || meaning.says_below ||
         std::ranges::any_of(words, [](const std::string& word) { return word.starts_with("bathy"); }));
    if (said_.vertical == Vertical::unstated) reading_.vertical = meaning.positive;
    height_name_ = name;
  } else if (std::ranges::any_of(words, [](const std::string& word) {
               return word.starts_with("east") || word.starts_with("north") || word.starts_with("utm");
             })) {
    says_projected_ = true;
  }
  if (meaning.units.empty() || (axis == 2 ? said_.height_units : said_.units).stated()) return;
  Unit& unit = axis == 2 ? reading_.height_units : reading_.units;
  if (meaning.units.size() > 1 || (unit.stated() && unit != meaning.units[0]) ||
      (axis == 2 && meaning.units[0].is_degrees())) {
    source_.fail(name.number, "the unit of the column {} contradicts another; {}", quote(name.text),
                 !is_surface() ? "mend the header"
                 : axis == 2   ? "say which is right with --height-units"
                               : "say which is right with --units");
  }
  unit = meaning.units[0];
  if (axis != 2) plan_name_ = name;
}

bool Bathymetry::states_sign() const {
  return says_depth_ || says_height_ || reading_.vertical != Vertical::unstated;
}

Convention Bathymetry::convention(const std::vector<Point>& points) const {
  const Frame usual = is_surface() ? Frame{metres, metres} : *surface_;
  const bool is_never_positive =
      std::ranges::none_of(points, [](const Point& point) { return point[2] > 0; });
  return {.plan = reading_.units.stated() ? reading_.units : usual.plan,
          .height = reading_.height_units.stated() ? reading_.height_units : usual.height,
          .is_depth = !states_sign()                            ? usual.is_depth
                      : reading_.vertical == Vertical::unstated ? says_depth_ && !is_never_positive
                                                                : reading_.vertical == Vertical::depth,
          .is_never_positive = is_never_positive,
          .stated = {reading_.units.stated(), reading_.height_units.stated(), states_sign(), true},
          .by_option = {said_.units.stated(), said_.height_units.stated(),
                        said_.vertical != Vertical::unstated, true},
          .is_surface = is_surface()};
}

// Degrees are saved under the names of eastings and northings too. As metres, they would be a cliff, or a
// speck far from its origin.
bool Bathymetry::is_local_grid(const std::vector<Point>& points) const {
  if (!says_projected_ || wraps(points)) return false;
  const Eigen::AlignedBox2d plan = plan_of(points);
  const double width = plan.sizes().maxCoeff();
  return heights_of(points, reading_.height_units).sizes()[0] <= width &&
         (width > widest_degrees || plan.contains(Eigen::Vector2d::Zero()));
}

void Bathymetry::unwrap(std::vector<Point>& points) const {
  if (!reading_.units.is_degrees() || !wraps(points)) return;
  const double middle = plan_of(points).center().x();
  for (Point& point : points) point[0] += point[0] < middle ? 360 : 0;
}

void Bathymetry::settle_units(const std::vector<Point>& points, std::size_t line) {
  Unit& plan_unit = reading_.units;
  Unit& height_unit = reading_.height_units;
  // A file in feet may or may not be in feet throughout.
  if (!plan_unit.stated() && height_unit.stated() && height_unit != metres && !said_.height_units.stated()) {
    source_.fail(height_name_.number,
                 "the column {} is not in metres, and x and y have no unit; say theirs with --units",
                 quote(height_name_.text));
  }
  if (!height_unit.stated() && plan_unit.stated() && plan_unit != metres && !plan_unit.is_degrees()) {
    source_.fail(
        plan_name_.number,
        "x and y are in {} and not in metres, and the heights have no unit; say theirs with --height-units",
        plan_unit.name);
  }
  if (!height_unit.stated()) height_unit = metres;
  if (plan_unit.stated()) return;
  plan_unit = metres;
  if (is_local_grid(points)) return;
  const Eigen::AlignedBox2d plan = plan_of(points);
  const Eigen::AlignedBox1d heights = heights_of(points, height_unit);
  const double deepest = std::max({0.0, -heights.min()[0], heights.max()[0]});
  const double width = wraps(points) ? unwrapped_width(points, plan.center().x()) : plan.sizes().maxCoeff();
  // Latitude may come first.
  const Eigen::AlignedBox2d swapped(plan.min().reverse(), plan.max().reverse());
  if ((on_globe(plan) || (on_globe(swapped) && width <= widest_degrees)) && deepest > width / 2) {
    source_.fail(line,
                 "x and y could be degrees or metres: they span {:g} while heights reach {:g}; say which "
                 "with --units degrees or --units metres",
                 width, deepest);
  }
}

void Bathymetry::project(std::vector<Point>& points, std::size_t line) const {
  if (!reading_.units.is_degrees()) {
    for (Point& point : points)
      point = {point[0] * reading_.units.metres, point[1] * reading_.units.metres, point[2]};
    return;
  }
  const Eigen::AlignedBox2d plan = plan_of(points);
  if (!on_globe(plan)) {
    source_.fail(line,
                 "x and y are outside the range of longitude and latitude; if a table has latitude "
                 "first, name its columns so, or give --columns 2,1,3");
  }
  if (plan.sizes().maxCoeff() > widest_degrees) {
    source_.fail(line, "the area spans {:g} degrees and the limit is {:g}; project it to metres first",
                 plan.sizes().maxCoeff(), widest_degrees);
  }
  for (Point& point : points) point = from_degrees({plan.center().x(), plan.center().y()}, point);
}

bool Bathymetry::denies_markers() const {
  return !said_.no_data.empty() &&
         std::ranges::none_of(said_.no_data, [](double marker) { return std::isfinite(marker); });
}

bool Bathymetry::is_sure_marker(double height) const {
  const Unit& unit = reading_.height_units.stated() ? reading_.height_units : metres;
  return std::abs(height) * unit.metres > deepest_sea || std::abs(height) == 9999;
}

bool Bathymetry::take_marker(double marker) {
  if (std::isfinite(marker)) stated_markers_.push_back(marker);
  return !denies_markers() || is_sure_marker(marker) || looks_like_marker(marker);
}

// The lowest and the highest heights are peeled off while they stand apart from the rest.
void Bathymetry::drop_markers(Mesh& mesh, const std::vector<std::uint32_t>& lines) const {
  const double scale = reading_.height_units.metres;
  std::vector<double> heights;
  for (const Point& point : mesh.points) {
    if (!std::isnan(point[2])) heights.push_back(point[2]);
  }
  std::ranges::sort(heights);
  heights.erase(std::unique(heights.begin(), heights.end()), heights.end());
  const auto line_of = [&](double height) {
    return lines[std::ranges::find(mesh.points, height, [](const Point& point) { return point[2]; }) -
                 mesh.points.begin()];
  };
  std::vector<double> markers;
  std::ranges::copy_if(heights, std::back_inserter(markers),
                       [&](double height) { return is_sure_marker(height); });
  if (markers.size() > most_markers && said_.no_data.empty()) {
    source_.fail(line_of(markers[most_markers]),
                 "{} different heights, such as {:g}, are beyond any seafloor; say their unit with "
                 "--height-units, or give --no-data none",
                 markers.size(), markers[most_markers]);
  }
  if (markers.size() > most_markers || denies_markers()) markers.clear();
  std::ranges::copy_if(heights, std::back_inserter(markers), [&](double height) {
    return std::ranges::count(markers, height) == 0 &&
           std::ranges::any_of(said_.no_data, [&](double marker) { return is_marker(height, marker); });
  });
  std::erase_if(heights, [&](double height) { return std::ranges::count(markers, height) != 0; });
  const double spacing = std::sqrt(plan_of(mesh.points).volume() / static_cast<double>(mesh.points.size()));
  std::vector<double> outliers;
  double first_gap = 0;
  for (std::span rest(heights); said_.no_data.empty() && rest.size() > 1;) {
    const double low_gap = rest[1] - rest[0];
    const double high_gap = rest.back() - rest[rest.size() - 2];
    // Of two heights alone, the marker is the one that looks like one, or else the larger.
    const bool tie = looks_like_marker(rest[0]) != looks_like_marker(rest.back()) ? looks_like_marker(rest[0])
                                                                                  : -rest[0] > rest.back();
    const bool low = rest.size() == 2 ? tie : low_gap > high_gap;
    const double height = low ? rest.front() : rest.back();
    const double gap = std::max(low_gap, high_gap) * scale;
    rest = low ? rest.subspan(1) : rest.first(rest.size() - 1);
    // A marker at the other end must not widen the range.
    const bool two = rest.size() > 2 && looks_like_marker(low ? rest.back() : rest.front());
    const std::span others = !two ? rest : low ? rest.first(rest.size() - 1) : rest.subspan(1);
    const double range = (others.back() - others.front()) * scale;
    const double least_gap =
        looks_like_marker(height) ? std::max(range / 2, 20.0) : std::max({5 * range, 3 * spacing, 100.0});
    if (gap <= least_gap || outliers.size() == most_markers) break;
    if (outliers.empty()) first_gap = gap;
    outliers.push_back(height);
  }
  if (!outliers.empty()) {
    // The option ends the guessing, so the advice names the other markers too.
    markers.insert(markers.end(), stated_markers_.begin(), stated_markers_.end());
    std::string found;
    for (const double marker : markers) found += fmt::format(" --no-data {:.9g}", marker);
    source_.fail(
        line_of(outliers[0]),
        "the height {0:.9g} is {1:g} m from any other, like a no-data marker; give --no-data {2:.9g}{3}, "
        "or{4} if it is real",
        outliers[0], first_gap, fmt::join(outliers, " --no-data "), found,
        found.empty() ? " --no-data none" : found);
  }
  for (Point& point : mesh.points) {
    if (std::ranges::count(markers, point[2]) != 0) point[2] = std::numeric_limits<double>::quiet_NaN();
  }
  if (!markers.empty())
    mesh.account.push_back(fmt::format("taken for no-data markers: {:g}", fmt::join(markers, ", ")));
}

bool Bathymetry::is_depth(const std::vector<Point>& points) const {
  if (reading_.vertical != Vertical::unstated) return reading_.vertical == Vertical::depth;
  const auto above = std::ranges::count_if(points, [](const Point& point) { return point[2] > 0; });
  const auto below = std::ranges::count_if(points, [](const Point& point) { return point[2] < 0; });
  // Depths that are all negative are heights by another name. A few are a shore that dries.
  if (above == 0 || !says_depth_) return false;
  if (above > 4 * below) return true;
  source_.fail(height_name_.number, "{} speaks of depth, and {} values are positive and {} negative; {}",
               quote(height_name_.text), above, below,
               is_surface() ? "say which way is positive with --vertical depth or --vertical height"
                            : "name the column z (positive up) or z (positive down)");
}

void Bathymetry::convert(Mesh& mesh, std::size_t first_line, const std::vector<std::uint32_t>& lines) {
  settle_units(mesh.points, first_line);
  const Eigen::Vector2d middle = plan_of(mesh.points).center();
  project(mesh.points, first_line);
  drop_markers(mesh, lines);
  const bool depth = is_depth(mesh.points);
  const double scale = depth ? -reading_.height_units.metres : reading_.height_units.metres;
  std::size_t missing = 0;
  for (Point& point : mesh.points) {
    point[2] *= scale;
    missing += std::isnan(point[2]) ? 1 : 0;
  }
  mesh.frame = {reading_.units, reading_.height_units, depth, {middle.x(), middle.y()}};
  mesh.account.push_back(describe(mesh.frame));
  if (reading_.units.is_degrees())
    mesh.account.push_back(
        fmt::format("projected about longitude {:.6f}, latitude {:.6f}", middle.x(), middle.y()));
  mesh.account.push_back(fmt::format("{} points, {} of them with no data", mesh.points.size(), missing));
  if (reading_.vertical == Vertical::unstated && !says_height_ &&
      std::ranges::none_of(mesh.points, [](const Point& point) { return point[2] <= 0; })) {
    mesh.account.emplace_back("all of it is above zero; if these are depths, give --vertical depth");
  }
}

void Bathymetry::check_order_like_surface(const std::vector<Point>& points, std::size_t line) const {
  const Frame& frame = *surface_;
  const Eigen::Vector2d centre = plan_of(points).center();
  const double as_read = metres_from_middle(frame, centre);
  const double swapped = metres_from_middle(frame, centre.reverse());
  if (frame.y_first ? swapped < as_read : as_read > far_away && swapped < as_read / 10) {
    source_.fail(line,
                 "these points lie nearer to the surface if y comes before x; name the columns in a "
                 "header, such as x,y,z or lat,lon,z");
  }
}

std::string Bathymetry::convert_like_surface(std::vector<Point>& points, std::size_t line) const {
  const Frame& frame = *surface_;
  Frame own{reading_.units.stated() ? reading_.units : frame.plan,
            reading_.height_units.stated() ? reading_.height_units : frame.height, frame.is_depth};
  const bool in_degrees = frame.plan.is_degrees();
  if (own.plan.is_degrees() != in_degrees || (in_degrees && !on_globe(plan_of(points))))
    source_.fail(line, "x and y must {}be longitude and latitude, like the surface's",
                 in_degrees ? "" : "not ");
  for (const Point& point : points) {
    if (in_degrees && metres_from_middle(frame, {point[0], point[1]}) > widest_degrees * metres_per_degree)
      source_.fail(line, "the point at longitude {:g}, latitude {:g} is over {:g} degrees from the surface",
                   point[0], point[1], widest_degrees);
  }
  if (!in_degrees && !reading_.units.stated() && on_globe(plan_of(points)) &&
      metres_from_middle(frame, plan_of(points).center()) > far_away) {
    source_.fail(line,
                 "x and y could be degrees, far from a surface in {}; project them, or name their unit "
                 "in a header such as x (m),y (m),z (m)",
                 frame.plan.name);
  }
  if (states_sign()) {
    own.is_depth = is_depth(points);
    if (says_depth_ && reading_.vertical == Vertical::unstated && frame.is_depth && !own.is_depth &&
        std::ranges::any_of(points, [](const Point& point) { return point[2] < 0; })) {
      source_.fail(
          height_name_.number,
          "the depths under {} are negative and the surface's are positive, so these points may be above "
          "the sea or below it; name the column z (positive up) or z (positive down)",
          quote(height_name_.text));
    }
  }
  for (Point& point : points) {
    point = in_degrees ? from_degrees(frame.middle, point)
                       : Point{point[0] * own.plan.metres, point[1] * own.plan.metres, point[2]};
    point[2] *= own.is_depth ? -own.height.metres : own.height.metres;
  }
  return describe(own);
}

}  // namespace bem
