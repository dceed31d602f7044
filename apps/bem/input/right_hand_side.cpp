#include "bem/input/right_hand_side.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "bem/input/free_text.hpp"
#include "bem/input/load_names.hpp"
#include "bem/input/summary_rows.hpp"

namespace bem {
namespace {

using Complex = std::complex<double>;

// By as many rows as could sum up the others.
bool is_a_little_over(std::size_t rows, std::size_t length) { return rows > length && rows <= length + 8; }

bool fits(const Mesh& mesh, std::size_t rows) { return rows == mesh.cells() || rows == mesh.points.size(); }

// Tags and row numbers that have no name would pass for a right-hand side.
void refuse_row_numbers(const Source& source, const Table& table, const Mesh& mesh, const Columns& columns,
                        const std::vector<LoadColumns>& loads) {
  if (columns.count < 2 || columns.rows < 3) return;
  const bool is_first = loads.front().real == 0;
  std::vector<double> numbers(columns.rows);
  for (std::size_t row = 0; row < columns.rows; ++row) numbers[row] = columns.values[row].real();
  if (is_first && are_tags(std::move(numbers), mesh)) {
    source.fail(table.header_line(),
                "column 1 has the mesh's tags, so it may be no right-hand side; name it \"tag\" in a header, "
                "or say what each column is with --rhs-columns");
  }
  // In a short table, any load may rise by ones.
  constexpr std::size_t least_rows = 8;
  for (std::size_t load = 0; load < columns.count; ++load) {
    const auto values = std::span(columns.values).subspan(load * columns.rows, columns.rows);
    const auto skips = [](Complex one, Complex next) { return next != one + 1.0; };
    const bool is_usual = loads[load].real == 0 && (values[0] == 0.0 || values[0] == 1.0);
    if (values[0] != std::floor(values[0].real()) ||
        std::ranges::adjacent_find(values, skips) != values.end() || (!is_usual && columns.rows < least_rows))
      continue;
    source.fail(
        table.header_line(),
        "column {} counts the rows, so it may be an index and no right-hand side; name it \"index\" in "
        "a header, or say what each column is with --rhs-columns",
        loads[load].real + 1);
  }
}

// As "(0.25)", "-3 Pa" and "np.float64(2)" do, and the labels "c7" and "station 4" do not.
bool holds_a_number(std::string_view cell) {
  static const std::regex number(R"(^[^a-z]*[0-9]|[(=][-+.\[' "]*[0-9]|[0-9][.,][0-9])", std::regex::icase);
  cell = cell.substr(0, 200);
  return std::regex_search(cell.begin(), cell.end(), number);
}

bool has_numbers_before(const Table& table, std::size_t end) {
  for (std::size_t column = 0; column < end; ++column) {
    if (table.is_numeric(column) && !names_a_column(table.names()[column])) return true;
  }
  return false;
}

// Notes and names, under a header. A column with even one number in it is data, however damaged.
void drop_text_columns(const Source& source, const Answers& answers, const Table& table, const Mesh& mesh,
                       std::vector<LoadColumns>& loads, std::vector<std::string>& account) {
  const std::size_t count = loads.size();
  std::erase_if(loads, [&](const LoadColumns& load) {
    if (load.imaginary || count == 1 || table.is_numeric(load.real)) return false;
    bool is_empty = true;
    bool repeats = false;
    std::string_view last;
    for (Table rows = table; rows.next_row(); last = rows.field(load.real)) {
      const std::string_view cell = rows.field(load.real);
      if (holds_a_number(cell)) return false;
      is_empty = is_empty && cell.empty();
      repeats = repeats || cell == last;
    }
    // NaN or null throughout is a load that is missing.
    if (!is_empty && means_no_data(table.field(load.real)) && !table.field(load.real).empty()) return false;
    check_order(source, table, load.real, mesh);
    const std::string& name = table.names()[load.real];
    const bool names_rows = !repeats && !has_numbers_before(table, load.real);
    check_further_column(source, answers, {name, table.header_line()},
                         (is_empty || names_rows) && is_plain_name(name, 2), "", account);
    return true;
  });
}

// A header that does not fit its columns must not pass as text, or a sign or an imaginary part would be lost.
void refuse_dropped_header(const Source& source, std::span<const Line> lines, bool may_lack_parts) {
  for (const Line& line : lines) {
    if (names_a_sign(line.text)) {
      source.fail(line.number,
                  "{} is not read, and may state a sign; convert the numbers if it does, and remove it",
                  quote(line.text, 200));
    }
    if (!may_lack_parts || !names_a_part(line.text)) continue;
    source.fail(
        line.number,
        "{} is not read, and names the parts of a load; give each column one name, or say what each is "
        "with --rhs-columns",
        quote(line.text));
  }
}

void drop_first_row(Columns& columns) {
  for (std::size_t column = columns.count; column-- > 0;)
    columns.values.erase(columns.values.begin() + static_cast<std::ptrdiff_t>(column * columns.rows));
  --columns.rows;
}

Columns mean_of_corners(const Columns& at_points, const Mesh& mesh) {
  Columns at_cells{.rows = mesh.cells(),
                   .count = at_points.count,
                   .is_complex = at_points.is_complex,
                   .account = at_points.account,
                   .scaling = at_points.scaling};
  at_cells.values.resize(at_cells.rows * at_cells.count);
  for (std::size_t column = 0; column < at_cells.count; ++column) {
    for (std::size_t corner = 0; corner < mesh.corners.size(); ++corner) {
      at_cells.values[column * at_cells.rows + corner / mesh.corners_per_cell] +=
          at_points.values[column * at_points.rows + mesh.corners[corner]];
    }
  }
  for (Complex& value : at_cells.values) value /= mesh.corners_per_cell;
  return at_cells;
}

Columns read_csv(const Source& source, const Mesh& mesh, const std::vector<std::string>& roles,
                 const Answers& answers) {
  using Names = const std::vector<std::string>&;
  Table table(
      source, answers, {.columns = roles.size()},
      [](Names names) {
        return std::ranges::any_of(
            names, [](const std::string& name) { return !name.empty() && names_a_column(name); });
      },
      [](Names names) {
        return std::ranges::all_of(names, [](const std::string& name) { return is_plain_name(name, 1); });
      });
  std::vector<LoadColumns> loads = find_loads(source, table, mesh, roles);
  std::vector<std::string> unread;
  if (roles.empty() && !table.names().empty()) drop_text_columns(source, answers, table, mesh, loads, unread);
  check_load_names(source, table, loads, answers.ignores_text);
  if (loads.empty())
    source.fail(table.header_line(), "no column is a right-hand side; say what each is with --rhs-columns");
  Columns result{.count = loads.size(), .account = " from column"};
  if (!table.names().empty()) {
    result.unread.push_back(fmt::format("line {} taken for the header: {}", table.header_line(),
                                        quote(fmt::format("{}", fmt::join(table.names(), ",")), 400)));
  }
  result.unread.insert(result.unread.end(), unread.begin(), unread.end());
  std::vector<std::size_t> used;
  for (const LoadColumns& load : loads) {
    result.account +=
        fmt::format(" {}{}", load.real + 1, load.imaginary ? fmt::format("+{}i", *load.imaginary + 1) : "");
    used.push_back(load.real);
    if (load.imaginary) used.push_back(*load.imaginary);
  }
  table.use(used);
  const Table start = table;
  std::vector<Complex> by_rows;
  while (table.next_row()) {
    const auto value_in = [&](std::size_t column) {
      const std::string_view cell = table.field(column);
      const auto written_complex = table.dialect().real(cell) ? std::nullopt : table.dialect().value(cell);
      const Complex value = written_complex ? *written_complex : table.number(column);
      if (!std::isfinite(value.real() + value.imag()))
        source.fail(table.line(), "column {} is empty or not finite", column + 1);
      result.is_complex = result.is_complex || written_complex;
      return value;
    };
    for (const LoadColumns& load : loads) {
      by_rows.push_back(value_in(load.real));
      if (load.imaginary) by_rows.back() += Complex(0, 1) * value_in(*load.imaginary);
      result.is_complex = result.is_complex || load.imaginary;
    }
    ++result.rows;
    if (by_rows.size() > max_solution_values) {
      source.fail(table.line(), "more values than the limit of {}", max_solution_values);
    }
  }
  result.values.resize(by_rows.size());
  for (std::size_t index = 0; index < by_rows.size(); ++index) {
    result.values[index % result.count * result.rows + index / result.count] = by_rows[index];
  }
  // The surface says how many rows there are, so only where it allows fewer could a row be something else.
  if (table.may_start_with_column_numbers() && fits(mesh, result.rows - 1)) {
    if (fits(mesh, result.rows))
      ask_about_lines(source, std::array{start.line()}, start.row().text, "the names of the columns");
    drop_first_row(result);
    result.account += fmt::format(", named in line {}", start.line());
  } else if (is_a_little_over(result.rows, mesh.cells()) ||
             is_a_little_over(result.rows, mesh.points.size())) {
    SummaryRows summaries(/*are_points=*/false);
    std::vector<double> values(used.size());
    for (Table rows = start; rows.next_row();) {
      for (std::size_t at = 0; at < used.size(); ++at)
        values[at] = rows.dialect().value(rows.field(used[at])).value_or(NAN).real();
      summaries.add(rows, values);
    }
    summaries.check(source, answers, [&](std::size_t count) {
      return !fits(mesh, result.rows) || fits(mesh, result.rows - count);
    });
  }
  if (roles.empty()) refuse_row_numbers(source, table, mesh, result, loads);
  const bool may_lack_parts = roles.empty() && loads.size() > 1 && !result.is_complex;
  refuse_dropped_header(source, table.titles(), may_lack_parts);
  refuse_dropped_header(source, skipped_text(source, answers), may_lack_parts);
  check_text(source, answers, table.titles(), result.unread);
  return result;
}

}  // namespace

Columns read_right_hand_sides(const Source& source, const Mesh& mesh, const std::vector<std::string>& roles,
                              const Answers& answers) {
  const bool is_npy = source.bytes.starts_with("\x93NUMPY");
  if (is_npy && std::ranges::any_of(roles, [](const std::string& role) { return role != "re"; }))
    source.fail(0, "--rhs-columns is for a CSV file; save the array with just the loads, as real or complex");
  if (is_npy && !answers.skipped.empty()) source.fail(0, "--skip-lines is for text, and this is an array");
  if (is_npy) refuse_answers(source, answers);
  Columns columns = is_npy ? read_npy(source) : read_csv(source, mesh, roles, answers);
  if (!fits(mesh, columns.rows)) {
    source.fail(0,
                "wrong length: {} rows, but the surface has {} cells and {} points; give one row for each of "
                "either{}",
                columns.rows, mesh.cells(), mesh.points.size(),
                fits(mesh, columns.count) ? " (transpose it)" : "");
  }
  if (columns.count * mesh.cells() > max_solution_values) {
    source.fail(0, "{} right-hand sides of {} cells pass the limit of {} values", columns.count, mesh.cells(),
                max_solution_values);
  }
  columns.account =
      fmt::format("{}: {} {} right-hand side{}{}, with a row for each {}", source.name, columns.count,
                  columns.is_complex ? "complex" : "real", columns.count == 1 ? "" : "s", columns.account,
                  columns.rows == mesh.cells() ? "cell" : "point");
  for (const std::string& line : columns.unread) columns.account += "\n  " + line;
  const hmatrix::View<Complex> values{columns.values.data(), static_cast<hmatrix::Index>(columns.rows),
                                      static_cast<hmatrix::Index>(columns.count)};
  columns.scaling = hmatrix::Scaling::apply(hmatrix::Doubles::of(values));
  if (columns.rows != mesh.cells()) columns = mean_of_corners(columns, mesh);
  const auto bad =
      std::ranges::find_if(columns.values, [](Complex v) { return !std::isfinite(v.real() + v.imag()); });
  if (bad != columns.values.end()) {
    const auto index = static_cast<std::size_t>(bad - columns.values.begin());
    source.fail(0, "the value for cell {} in column {} is not finite", index % columns.rows + 1,
                index / columns.rows + 1);
  }
  return columns;
}

}  // namespace bem
