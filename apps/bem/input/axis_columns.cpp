#include "bem/input/axis_columns.hpp"

#include <algorithm>
#include <cctype>
#include <cmath>
#include <regex>

#include "bem/input/names.hpp"

namespace bem {
namespace {

// The words before any bracket, less units and numbers, with a blank before and after each.
std::string core_of(std::string_view name) {
  std::string core = " ";
  for (const std::string& word :
       words_of(name.substr(0, std::min<std::size_t>(name.find_first_of("(["), 200)))) {
    const bool is_unit = parse_unit(word) && meaning_of(word).axes.empty();
    if (!is_unit && word != "in" && !parse_number(word)) core += word + ' ';
  }
  return core;
}

// Most words count only in one place: "depth source" is no depth, but "source depth" is one.
bool names_another_quantity(std::string_view name) {
  static const std::regex anywhere(
      "err(or)?s?|uncert.*|unc|sigma|sd|std.*|deviation|var(iance)?|rms|t[hvp]u|flags?|count");
  static const std::regex placed(
      " (acc(uracy)?|precision|quality|qc|confidence|resolution|residual|diff(erence)?|correction|weight|"
      "code|status|source|units?|uom|type|class(ification)?|category|name|id|no|nr|num(ber)?|index|idx|"
      "date|time(stamp)?|vel(ocity)?|speed|slope|gradient|normal|temp(erature)?|salinity|density|"
      "backscatter|intensity|hardness|roughness|mask|valid|src|score|anomaly|range) $|"
      "^ (acc(uracy)?|normal|slope|grad(ient)?|vel(ocity)?|wind|delta|d|num|(number|no) of) [a-z]+ $|"
      " (wave|swell|tide|tidal) (height|elevation) $|^ (current (east|north|x|y)|(east|north) current) $|"
      "^ n (obs|hits|points|pts|samples|beams|pings) $");
  return std::regex_search(core_of(name), placed) ||
         std::ranges::any_of(words_of(name.substr(0, 200)),
                             [](const std::string& word) { return std::regex_match(word, anywhere); });
}

// As "depth_min" is, beside "depth" or "mean depth".
bool is_bound_of_another(const std::vector<std::string>& names, std::size_t column) {
  static const std::regex bound(" (min|max)(imum)?(?= )");
  static const std::regex mean(" mean(?= )");
  const std::string core = core_of(names[column]);
  const std::string rest = std::regex_replace(core, bound, "");
  return rest != core && std::ranges::any_of(names, [&](const std::string& name) {
           return std::regex_replace(core_of(name), mean, "") == rest;
         });
}

bool has_text_and_no_number(Table rows, std::size_t column) {
  bool has_text = false;
  while (rows.next_row()) {
    const std::string_view cell = rows.field(column);
    if (cell.find_first_of("0123456789") != std::string_view::npos &&
        std::isalpha(static_cast<unsigned char>(cell.front())) == 0)
      return false;
    has_text = has_text || !(means_no_data(cell) || Numbers::resembles(cell));
  }
  return has_text;
}

// A raster's bands are numbered in a column named as their values may be.
bool numbers_bands(Table rows, std::size_t column) {
  if (lower_case(rows.names()[column]) != "band") return false;
  while (rows.next_row()) {
    const double number = parse_with_comma(rows.field(column)).value_or(0);
    if (number < 0 || number > std::floor(number)) return false;
  }
  return true;
}

}  // namespace

std::vector<std::size_t> columns_of_axis(const Table& table, int axis) {
  const std::vector<std::string>& names = table.names();
  const bool has_spare =
      std::ranges::count_if(names, [](const std::string& name) { return !name.empty(); }) > 3;
  std::vector<std::size_t> columns;
  for (std::size_t column = 0; column < names.size(); ++column) {
    const Meaning meaning = meaning_of(names[column]);
    if (meaning.axes != std::vector{axis}) continue;
    const bool is_other = has_spare && (meaning.unknown.empty() ? numbers_bands(table, column)
                                                                : names_another_quantity(names[column]) ||
                                                                      is_bound_of_another(names, column) ||
                                                                      has_text_and_no_number(table, column));
    if (!is_other) columns.push_back(column);
  }
  return columns;
}

}  // namespace bem
