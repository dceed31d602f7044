#include "bem/input/further_columns.hpp"

#include <algorithm>
#include <cmath>

namespace bem {
namespace {

struct Contents {
  bool is_empty = true;
  bool counts_rows = true;
  bool is_constant = true;
  bool repeats = false;  // From one row to the next.
};

Contents contents_of(Table rows, std::size_t column) {
  Contents contents;
  std::optional<std::string_view> last;
  for (double expected = NAN; rows.next_row(); last = rows.field(column)) {
    const std::string_view cell = rows.field(column);
    const double number = rows.dialect().real(cell).value_or(NAN);
    contents.counts_rows = contents.counts_rows && number == (last ? expected : std::floor(number));
    expected = number + 1;
    contents.is_empty = contents.is_empty && means_no_data(cell);
    contents.is_constant = contents.is_constant && last.value_or(cell) == cell;
    contents.repeats = contents.repeats || (!cell.empty() && last == cell);
  }
  return contents;
}

// Whether it could state nothing, whatever the header leaves open.
bool holds_only_labels(const Table& table, std::size_t column, const Convention& convention) {
  const Contents contents = contents_of(table, column);
  const std::string name = lower_case(table.names()[column]);
  // A lone row's 100 might be a factor.
  const bool starts_a_count = table.field(column) == "0" || table.field(column) == "1";
  const bool names_receivers =
      !convention.is_surface && !table.is_numeric(column) && column < std::ranges::min(table.used());
  return contents.is_empty || (contents.counts_rows && (!contents.is_constant || starts_a_count)) ||
         (!contents.repeats && ((column == 0 && name.empty()) || names_receivers)) ||
         (contents.is_constant && (name == "band" || name == "spatial_ref"));  // as xarray writes a raster
}

// Whether every cell passes `is_of_kind`, and some `is_odd`.
bool holds_an_odd_one(Table rows, std::size_t column, const auto& is_of_kind, const auto& is_odd) {
  bool found = false;
  for (std::string_view last; rows.next_row(); last = rows.field(column)) {
    const std::string_view cell = rows.field(column);
    if (cell == last || means_no_data(cell)) continue;
    if (!is_of_kind(cell)) return false;
    found = found || is_odd(cell);
  }
  return found;
}

bool holds_other_unit(const Table& table, std::size_t column, const Convention& convention) {
  return holds_an_odd_one(
      table, column, [](std::string_view cell) { return parse_unit(cell).has_value(); },
      [&](std::string_view cell) { return differs_from(convention, cell); });
}

bool holds_west_or_south(const Table& table, std::size_t column) {
  const auto among = [](std::string_view words) {
    return [words](std::string_view cell) {
      return words.find(' ' + lower_case(cell) + ' ') != std::string_view::npos;
    };
  };
  return holds_an_odd_one(table, column, among(" n s e w north south east west "), among(" s w south west "));
}

}  // namespace

void check_further_columns(const Source& source, const Answers& answers, const Table& table,
                           const Convention& convention, std::vector<std::string>& account) {
  const std::vector<std::size_t>& layout = table.used();
  const std::string option =
      fmt::format("{} {},{},{}", convention.columns_option, layout[0] + 1, layout[1] + 1, layout[2] + 1);
  for (std::size_t column = 0; column < table.names().size(); ++column) {
    if (std::ranges::count(layout, column) != 0) continue;
    const std::string& name = table.names()[column];
    if (holds_west_or_south(table, column)) {
      source.fail(table.header_line(),
                  "the column {} has hemispheres, and no sign is applied; give the coordinates their signs, "
                  "and remove it",
                  quote(name));
    }
    const auto is_harmless = [&] {
      return !differs_from(convention, name) && !holds_other_unit(table, column, convention) &&
             ((convention.is_fully_stated() && !name.empty()) ||
              holds_only_labels(table, column, convention));
    };
    check_further_column(source, answers, {name, table.header_line()},
                         convention.by_option.order || answers.ignores_text || is_harmless(), option,
                         account);
  }
}

}  // namespace bem
