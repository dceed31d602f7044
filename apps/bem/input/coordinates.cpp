#include "bem/input/coordinates.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "bem/input/statements.hpp"
#include "bem/input/summary_rows.hpp"

namespace bem {
namespace {

using Layout = std::array<std::size_t, 3>;

// Beside one axis, any unknown words may name the others. So they make a header unless they are known for a
// title, as "North Ridge survey" is, or for a remark that is wholly understood, as "Depth in metres" is.
bool names_axes(const std::vector<std::string>& names) {
  constexpr std::string_view title_words =
      " survey cruise sea ocean atlantic pacific bank basin bay beach canyon cape channel coast fjord gulf "
      "harbor harbour inlet island lake reef ridge river shelf shoal sound strait trench "
      "accuracy: resolution: 0: 1: 2: 3: ";
  const auto axes =
      std::ranges::count_if(names, [](const std::string& name) { return meaning_of(name).axes.size() == 1; });
  if (axes != 1) return axes > 1;
  bool is_remark = false;
  std::string rest;
  for (const std::string& name : names) {
    if (is_among(title_words, lower_case(name))) return false;
    const bool joins = is_among(" in i en ", name);
    is_remark = is_remark || joins || name.starts_with("in ") || name.ends_with(':');
    if (!joins && lower_case(name) != "water") rest += name + ' ';
  }
  // One in a unit's place gets its own question.
  const std::string line = fmt::format("{}", fmt::join(names, " "));
  if (is_remark && (qualifies_an_axis(line) || has_a_factor(line))) return false;
  return !is_remark || !meaning_of(rest).unknown.empty();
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

// Without a header, a title that speaks of columns may be one that was not understood.
void check_titles_for_columns(const Source& source, const Table& table, std::string_view option) {
  for (const Line& title : table.titles()) {
    std::vector<int> axes = meaning_of(title.text).axes;
    if (axes.size() == 3 ? axes == std::vector{0, 1, 2} : (std::erase(axes, 2), axes != std::vector{1, 0}))
      continue;
    source.fail(title.number,
                "{} names columns, but is no header with one name for each of {}; say which are x, y and z "
                "with {}",
                quote(title.text), table.columns(), option);
  }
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
    std::vector<std::string> quoted(names.size());
    std::ranges::transform(names, quoted.begin(), [](const std::string& name) { return quote(name); });
    source.fail(table.header_line(),
                "cannot tell which of the columns {} is {}; name it so, or give {} X,Y,Z with their numbers",
                fmt::join(quoted, ", "), "xyz"[axis], option);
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
    check_titles_for_columns(source, table, option);
    const std::size_t labels = !names.empty() && names[0].empty() ? 1 : 0;
    if (table.columns() == labels + 3) return {labels, labels + 1, labels + 2};
    source.fail(names.empty() ? table.line() : table.header_line(),
                "cannot tell which of {} columns are x, y and z; name each of them once in a header row, or "
                "give {} X,Y,Z with their numbers",
                table.columns(), option);
  }
  return layout_by_names(source, table, option);
}

void take_names(const Source& source, const Table& table, const Layout& layout, const Reading& reading,
                Bathymetry& bathymetry) {
  for (int axis = 0; axis < 3 && !are_placeholders(table.names()); ++axis) {
    const Line name{table.names()[layout[axis]], table.header_line()};
    Meaning meaning = meaning_of(name.text);
    if (meaning.may_say_inches) meaning.unknown.emplace_back("in");
    const bool settled = axis == 2 ? reading.height_units.stated() && reading.vertical != Vertical::unstated
                                   : reading.units.stated();
    if (!meaning.unknown.empty() && !settled) {
      source.fail(
          name.number,
          "{} in the column {} is not understood, and may be a unit or a sign; convert the file, or give {}",
          quote(meaning.unknown[0]), quote(name.text),
          axis == 2 ? "--height-units and --vertical" : "--units");
    }
    bathymetry.take_name(axis, name, meaning);
  }
  // A row of units that fits no header.
  for (const Line& title : table.titles()) {
    std::vector<std::string_view> fields;
    split(title.text, table.dialect().separator, fields);
    if (title.is_comment || table.names().empty() || title.number < table.header_line() ||
        fields.size() != table.columns() || meaning_of(title.text).unknown.empty() ||
        (reading.units.stated() && reading.height_units.stated()))
      continue;
    source.fail(title.number,
                "{} under the header is not understood, and may be units; convert the file, or give --units "
                "and --height-units",
                quote(title.text));
  }
}

void check_titles_for_order(const Source& source, const Table& table, const Layout& layout,
                            std::string_view option) {
  const bool has_header = !are_placeholders(table.names());
  // Under "Easting", it does not matter what the file calls x.
  if (has_header && words_of(table.names()[layout[0]]).front() != "x") return;
  if (const Line title = find_other_order(table.titles(), has_header); title.number != 0) {
    source.fail(title.number,
                "{} may give the columns another order; say which are east, north and up with {}",
                quote(title.text, longest_remark), option);
  }
}

// Each value of a column such as "z_unit" or "crs" is a remark. So is a unit, a sign or an EPSG code that
// fills a column of any name.
class RemarkColumns {
 public:
  RemarkColumns(const Table& table, const Layout& layout) : first_line_(table.line()) {
    for (std::size_t column = 0; column < table.columns(); ++column) {
      if (std::ranges::count(layout, column) != 0) continue;
      const std::string name = table.names().empty() ? "" : table.names()[column];
      const std::string_view value = table.field(column);
      if (names_a_setting(name)) {
        seen_[column];
        const auto number = table.dialect().real(value);
        if (number && !is_scale_of_a_chart(name, *number)) constant_[column] = value;
      } else if (is_a_setting(value) && !holds_proper_names(name)) {
        constant_[column] = value;
      }
    }
  }

  void read_row(const Table& table, Bathymetry& bathymetry) {
    std::erase_if(constant_, [&](const auto& each) {
      return table.field(each.first) != each.second && !table.field(each.first).empty();
    });
    for (auto& [column, values] : seen_) {
      const std::string_view value = table.field(column);
      if (means_no_data(value) || table.dialect().real(value) || !values.insert(value).second) continue;
      bathymetry.take_remarks(std::array{remark(table, column, value, table.line())});
    }
  }

  void finish(const Table& table, Bathymetry& bathymetry) const {
    for (const auto& [column, value] : constant_)
      bathymetry.take_remarks(std::array{remark(table, column, value, first_line_)});
  }

 private:
  // As 25000 is. A power of ten may be a factor.
  static bool is_scale_of_a_chart(const std::string& name, double number) {
    return lower_case(name) == "scale" && number > 1000 && std::fmod(number, 500) == 0 &&
           !is_power_of_ten(number);
  }

  static bool holds_proper_names(const std::string& name) {
    return is_among(" vessel ship boat site station survey project operator ", lower_case(name));
  }

  // Two capitals, as in "FM" and "CM", are more often initials.
  static bool is_a_setting(std::string_view value) {
    const std::string word = lower_case(value);
    if (word.size() == 2 && word != value && word != "ft") return false;
    const Meaning meaning = meaning_of(value);
    const bool is_unit = word.find_first_of("0123456789") == std::string::npos &&
                         (parse_unit(value) || (meaning.says_other_unit && words_of(value).size() == 1));
    return is_unit || meaning.declared_sign != Vertical::unstated || word.starts_with("epsg");
  }

  static Line remark(const Table& table, std::size_t column, std::string_view value, std::size_t line) {
    return {table.names().empty() ? std::string(value) : fmt::format("{}: {}", table.names()[column], value),
            line};
  }

  std::size_t first_line_;
  std::map<std::size_t, std::set<std::string_view>> seen_;
  std::map<std::size_t, std::string_view> constant_;  // So far.
};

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
  RemarkColumns remark_columns(table, layout);
  SummaryRows summaries(/*are_points=*/true);
  while (table.next_row()) {
    remark_columns.read_row(table, bathymetry);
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
  remark_columns.finish(table, bathymetry);
  bathymetry.take_remarks(table.titles());
  if (reading.columns.empty()) check_titles_for_order(source, table, layout, columns_option);
  summaries.check(source, reading.answers);
  for (int axis = 0; axis < 3; ++axis) {
    result.account +=
        fmt::format("{}{} from column {}", axis == 0 ? "" : ", ", "xyz"[axis], layout[axis] + 1);
    if (!table.names().empty()) result.account += ' ' + quote(table.names()[layout[axis]]);
  }
  result.account += table.account();
  return result;
}

std::vector<Point> read_receivers(const Source& source, const Mesh& surface, std::string* account,
                                  const Reading& reading) {
  Bathymetry bathymetry(source, {}, Remarks::Kind::receivers);
  Coordinates rows = read_coordinates(source, reading, bathymetry, max_receivers, "--receiver-columns");
  const auto missing =
      std::ranges::find_if(rows.points, [](const Point& point) { return !std::isfinite(point[2]); });
  if (missing != rows.points.end()) source.fail(rows.lines[missing - rows.points.begin()], "z is missing");
  if (!rows.has_names && reading.columns.empty())
    bathymetry.check_order_like(surface.frame, rows.points, rows.lines.front());
  const std::string frame = bathymetry.convert_like(surface.frame, rows.points, rows.lines.front());
  if (account != nullptr)
    *account =
        fmt::format("{}: {} receivers\n  {}\n  {}\n", source.name, rows.points.size(), rows.account, frame);
  return std::move(rows.points);
}

}  // namespace bem
