#include "bem/input/coordinates.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "bem/input/further_columns.hpp"
#include "bem/input/summary_rows.hpp"

namespace bem {
namespace {

using Layout = std::array<std::size_t, 3>;

bool names_axes(const std::vector<std::string>& names) {
  return std::ranges::count_if(names,
                               [](const std::string& name) { return meaning_of(name).axes.size() == 1; }) > 1;
}

// Names such as V1, V2, V3 or field_1, field_2, field_3 say nothing.
bool are_placeholders(const std::vector<std::string>& names) {
  std::set<std::string> stems;
  for (const std::string& name : names) {
    const std::vector<std::string> words = words_of(name);
    if (name.empty()) continue;
    if (words.empty() || words.size() > 2 || !parse_number(words.back())) return false;
    stems.insert(words.size() == 1 ? "" : words.front());
  }
  return stems.size() <= 1;
}

std::size_t find_column(const Source& source, const Table& table, const std::string& wanted,
                        std::string_view option) {
  const auto named = std::ranges::find(table.names(), lower_case(wanted), lower_case);
  const double number = parse_number(wanted).value_or(0);
  if (number >= 1 && number <= static_cast<double>(table.columns()))
    return static_cast<std::size_t>(number) - 1;
  if (std::ranges::count(table.names(), lower_case(wanted), lower_case) > 1)
    source.fail(table.header_line(), "several columns are named {}; give {} the number of one", quote(wanted),
                option);
  if (named == table.names().end())
    source.fail(table.header_line(), "{} asks for {}, which is not among the {} columns", option,
                quote(wanted), table.columns());
  return static_cast<std::size_t>(named - table.names().begin());
}

// Every column of numbers whose name mentions an axis may be that axis, whatever else the name says.
Layout layout_by_names(const Source& source, const Table& table, std::string_view option) {
  const std::vector<std::string>& names = table.names();
  std::array<std::vector<std::size_t>, 3> candidates;
  for (std::size_t column = 0; column < names.size(); ++column) {
    const std::vector<int> axes = meaning_of(names[column]).axes;
    // A raster's heights are in "Band 1" or "band_data", and "band" is the band's number.
    if (axes.size() == 1 && table.is_numeric(column) && lower_case(names[column]) != "band")
      candidates.at(axes[0]).push_back(column);
  }
  Layout layout{};
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (!candidates[axis].empty()) {
      layout[axis] = candidates[axis].front();
      continue;
    }
    for (std::size_t column = 0; column < names.size(); ++column) {
      if (!table.is_numeric(column) && meaning_of(names[column]).axes == std::vector{static_cast<int>(axis)})
        source.fail(table.header_line(),
                    "the column {} holds few or no plain numbers; mend it, or give {} X,Y,Z",
                    quote(names[column]), option);
    }
    std::vector<std::string> quoted(names.size());
    std::ranges::transform(names, quoted.begin(), [](const std::string& name) { return quote(name); });
    source.fail(
        table.header_line(),
        "cannot tell which of the columns {} is {}; name it so, or give {} X,Y,Z with their numbers{}",
        fmt::join(quoted, ", "), "xyz"[axis], option,
        names_axes(names) ? ""
                          : fmt::format("; if this line is a title, give --skip-lines {}:{}", source.name,
                                        table.header_line()));
  }
  for (std::size_t axis = 0; axis < 3; ++axis) {
    if (candidates[axis].size() == 1) continue;
    std::vector<std::string> choices;
    for (const std::size_t column : candidates[axis]) {
      layout[axis] = column;
      choices.push_back(fmt::format("for {} give {} {},{},{}", quote(names[column]), option, layout[0] + 1,
                                    layout[1] + 1, layout[2] + 1));
    }
    source.fail(table.header_line(), "cannot tell which of the columns is {}: {}", "xyz"[axis],
                fmt::join(choices, ", or "));
  }
  return layout;
}

Layout find_layout(const Source& source, const Table& table, const Reading& reading,
                   std::string_view option) {
  const std::vector<std::string>& names = table.names();
  Layout layout{0, 1, 2};
  if (!reading.columns.empty()) {
    std::ranges::transform(reading.columns, layout.begin(),
                           [&](const std::string& name) { return find_column(source, table, name, option); });
    if (std::set(layout.begin(), layout.end()).size() != 3)
      source.fail(0, "{} gives one column twice", option);
    return layout;
  }
  if (are_placeholders(names)) {
    const std::size_t labels = !names.empty() && names[0].empty() ? 1 : 0;
    if (table.columns() == labels + 3) return {labels, labels + 1, labels + 2};
    source.fail(names.empty() ? table.line() : table.header_line(),
                "cannot tell which of {} columns are x, y and z; name each of them once in a header row, or "
                "give {} X,Y,Z with their numbers",
                table.columns(), option);
  }
  return layout_by_names(source, table, option);
}

// No option says which way x or y runs.
void refuse_reversal(const Source& source, const Line& name, const Meaning& meaning) {
  if (meaning.says_west_or_south || meaning.says_negative || meaning.positive != Vertical::unstated ||
      factor_in(name.text.substr(0, 200)).find('-') != std::string::npos || name.text.starts_with("\u2212")) {
    source.fail(
        name.number,
        "the column {} may count the other way, or from another origin; convert it, so that x grows to "
        "the east and y to the north, and rename it",
        quote(name.text));
  }
}

// What the user has yet to give before the unknown words in a name may pass, or nothing if no option would
// do.
std::optional<std::string> missing_options(const Source& source, const Reading& reading, bool is_surface,
                                           int axis, const Meaning& meaning) {
  if (axis == 2) {
    if (!is_surface) return std::nullopt;
    return std::string(reading.height_units.stated() ? "" : " --height-units UNIT") +
           (reading.vertical != Vertical::unstated ? "" : " --vertical depth|height");
  }
  if (!is_surface && meaning.units.empty()) return std::nullopt;
  return (!is_surface || reading.units.stated() ? "" : " --units UNIT") +
         (reading.answers.ignores_text || !reading.columns.empty()
              ? ""
              : fmt::format(" --ignore-text {}", source.name));
}

void take_names(const Source& source, const Table& table, const Layout& layout, const Reading& reading,
                Bathymetry& bathymetry) {
  for (int axis = 0; axis < 3 && !are_placeholders(table.names()); ++axis) {
    const Line name{table.names()[layout[axis]], table.header_line()};
    Meaning meaning = meaning_of(name.text);
    if (axis != 2) refuse_reversal(source, name, meaning);
    if (meaning.may_say_inches) meaning.unknown.emplace_back("in");
    const auto options = missing_options(source, reading, bathymetry.is_surface(), axis, meaning);
    if (!meaning.unknown.empty() && options != "") {
      source.fail(name.number,
                  "{} in the column {} is not understood, and may be a unit or a sign; convert the file{}{}",
                  quote(meaning.unknown[0]), quote(name.text),
                  !options    ? " if it is, and rename the column"
                  : axis == 2 ? ", or give"
                              : ", or if it is no sign, give",
                  options.value_or(""));
    }
    bathymetry.take_name(axis, name, meaning);
  }
}

}  // namespace

Coordinates read_coordinates(const Source& source, const Reading& reading, Bathymetry& bathymetry,
                             std::size_t most_points, std::string_view columns_option) {
  Table table(source, reading.answers, {.least_numbers = 3}, names_axes);
  const Layout layout = find_layout(source, table, reading, columns_option);
  table.use({layout.begin(), layout.end()});
  if (table.may_start_with_column_numbers() || (table.names().empty() && table.row().counts_columns(0, 1)))
    ask_about_lines(source, std::array{table.line()}, table.row().text, "the names of the columns");
  take_names(source, table, layout, reading, bathymetry);
  Coordinates result{.has_names = !are_placeholders(table.names()), .y_first = layout[1] < layout[0]};
  const Table start = table;
  SummaryRows summaries(/*are_points=*/true);
  while (table.next_row()) {
    if (result.points.size() == most_points)
      source.fail(table.line(), "more points than the limit of {}; crop or thin them", most_points);
    Point point{};
    std::ranges::transform(layout, point.begin(), [&](std::size_t column) { return table.number(column); });
    if (!(std::abs(point[0]) + std::abs(point[1]) < 1e30))
      source.fail(table.line(), "x or y is missing; mend it, or give --skip-lines {}:{}", source.name,
                  table.line());
    summaries.add(table, point);
    result.points.push_back(point);
    result.lines.push_back(static_cast<std::uint32_t>(table.line()));
  }
  summaries.check(source, reading.answers);
  std::string& columns = result.account.emplace_back();
  for (int axis = 0; axis < 3; ++axis) {
    columns += fmt::format("{}{} from column {}", axis == 0 ? "" : ", ", "xyz"[axis], layout[axis] + 1);
    if (!table.names().empty()) columns += ' ' + quote(table.names()[layout[axis]]);
  }
  Convention convention = bathymetry.convention(result.points);
  convention.y_first = result.y_first;
  convention.by_option.order = !reading.columns.empty();
  convention.stated.order = result.has_names || convention.by_option.order;
  convention.header_line = result.has_names ? table.header_line() : 0;
  convention.columns_option = columns_option;
  check_text(source, reading.answers, table.titles(), convention, result.account);
  check_further_columns(source, reading.answers, start, convention, result.account);
  return result;
}

std::vector<Point> read_receivers(const Source& source, const Mesh& surface, std::string* account,
                                  const Reading& reading) {
  Bathymetry bathymetry(source, surface.frame);
  Coordinates rows = read_coordinates(source, reading, bathymetry, max_receivers, "--receiver-columns");
  const auto missing =
      std::ranges::find_if(rows.points, [](const Point& point) { return !std::isfinite(point[2]); });
  if (missing != rows.points.end()) source.fail(rows.lines[missing - rows.points.begin()], "z is missing");
  if (!rows.has_names && reading.columns.empty())
    bathymetry.check_order_like_surface(rows.points, rows.lines.front());
  const std::string frame = bathymetry.convert_like_surface(rows.points, rows.lines.front());
  if (account != nullptr)
    *account = fmt::format("{}: {} receivers\n  {}\n  {}\n", source.name, rows.points.size(),
                           fmt::join(rows.account, "\n  "), frame);
  return std::move(rows.points);
}

}  // namespace bem
