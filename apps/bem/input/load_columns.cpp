#include "bem/input/load_columns.hpp"

#include <algorithm>
#include <cmath>

#include "bem/input/names.hpp"

namespace bem {
namespace {

enum class Role : std::uint8_t { value, real, imaginary, label, doubtful };

struct Column {
  Role role = Role::value;
  std::vector<std::string> stem;  // The words that a real and an imaginary part share.
};

bool is_one_of(const std::string& word, std::initializer_list<std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

double as_double(std::uint64_t tag) { return static_cast<double>(tag); }

bool names_a_size(const std::string& word) {
  return is_one_of(
      word, {"mag", "magn", "magnitude", "amp", "ampl", "amplitude", "abs", "mod", "modulus", "r", "rho"});
}

bool names_an_angle(const std::string& word) {
  return is_one_of(word, {"ph", "pha", "phs", "phi", "theta", "ang", "argument"});
}

Column classify(std::string_view name) {
  const std::vector<std::string> words = words_of(name);
  const auto is_label = [](const std::string& word) {
    return is_one_of(word, {"index",    "idx",    "id",    "row",   "rows",    "cell", "element",
                            "triangle", "face",   "node",  "point", "vertex",  "no",   "nr",
                            "num",      "number", "label", "name",  "unnamed", "tag",  "elem"});
  };
  if (std::ranges::all_of(words, is_label) || words.front() == "unnamed") return {Role::label, {}};
  Column column;
  for (const std::string& word : words) {
    if (word == "re" || word.starts_with("real") || word.starts_with("reel")) {
      column.role = Role::real;
    } else if (word == "im" ||
               (word.starts_with("imag") && !word.starts_with("image") && word != "imaging")) {
      column.role = Role::imaginary;
    } else if (is_one_of(word, {"phase", "arg", "angle", "db", "deg", "degrees", "rad", "radians", "spl"})) {
      return {Role::doubtful, {}};
    } else {
      column.stem.push_back(word);
    }
  }
  return column;
}

// Columns such as p_r and p_i, or preal and pimag, are parts only as a pair. Beside p_a, they may be two of
// a series.
void mark_pairs(const Source& source, const Table& table, std::vector<Column>& columns) {
  const std::vector<std::string>& names = table.names();
  for (const auto& [real, imaginary] : {std::pair("real", "imag"), {"re", "im"}, {"r", "i"}}) {
    for (std::size_t first = 0; first < names.size(); ++first) {
      const std::string name = lower_case(names[first]);
      const std::size_t at = name.rfind(real);
      if (columns[first].role != Role::value || at == std::string::npos) continue;
      const std::string partner = std::string(name).replace(at, std::string_view(real).size(), imaginary);
      const auto second = std::ranges::find(names, partner, lower_case);
      if (second == names.end()) continue;
      columns[first] = {Role::real, {name}};
      columns[second - names.begin()] = {Role::imaginary, {name}};
      for (std::size_t third = 0; third < names.size(); ++third) {
        if (columns[third].role != Role::value || names[third].size() != name.size() ||
            lower_case(names[third]).replace(at, std::string_view(real).size(), real) != name)
          continue;
        source.fail(
            table.header_line(),
            "{} and {} may be a real and an imaginary part, or two right-hand sides like {}; say what "
            "each column is with --rhs-columns",
            quote(names[first]), quote(*second), quote(names[third]));
      }
    }
  }
}

// Such a name is a load's too, so its numbers decide.
bool numbers_the_rows(Table rows) {
  if (rows.names().empty() || rows.columns() < 2 ||
      !is_one_of(lower_case(rows.names()[0]),
                 {"n", "i", "j", "k", "fid", "oid", "objectid", "station", "seq", "pt"}))
    return false;
  double next = rows.field(0) == "0" ? 0 : 1;
  while (rows.next_row()) {
    if (rows.dialect().real(rows.field(0)) != next++) return false;
  }
  return true;
}

std::vector<Column> classify_header(const Source& source, const Table& table) {
  const std::vector<std::string>& names = table.names();
  std::vector<Column> columns(table.columns());
  std::ranges::transform(names, columns.begin(), classify);
  if (columns.size() == 1 && columns[0].role == Role::label) columns[0].role = Role::value;
  if (numbers_the_rows(table)) columns[0].role = Role::label;
  mark_pairs(source, table, columns);
  const auto position = [&](int axis) {
    return std::ranges::find_if(names, [&](const std::string& name) {
      const Meaning meaning = meaning_of(name);
      return meaning.axes == std::vector{axis} && meaning.unknown.empty();
    });
  };
  // Nothing would check that the rows are at these coordinates.
  if (position(0) != names.end() && position(1) != names.end())
    columns[position(0) - names.begin()].role = Role::doubtful;
  // Alone, "phi" is a potential.
  const auto named = [&](auto test) {
    return std::ranges::find_if(
        names, [&](const std::string& name) { return std::ranges::any_of(words_of(name), test); });
  };
  const auto size = named(names_a_size);
  const auto angle = named(names_an_angle);
  if (size != names.end() && angle != names.end() && size != angle &&
      columns[angle - names.begin()].role == Role::value)
    columns[angle - names.begin()].role = Role::doubtful;
  const auto doubtful = std::ranges::find(columns, Role::doubtful, &Column::role);
  if (doubtful != columns.end()) {
    source.fail(table.header_line(),
                "the header's {} is no real or imaginary part of a right-hand side; convert it, or say what "
                "each column is with --rhs-columns",
                quote(names[doubtful - columns.begin()]));
  }
  return columns;
}

// The numbers in labels such as "cell_7", if those count the rows or are the mesh's tags, in any order.
std::vector<double> numbers_within(Table rows, std::size_t column, const Mesh& mesh) {
  std::vector<std::vector<double>> by_place(8);
  std::size_t count = 0;
  for (; rows.next_row(); ++count) {
    std::size_t place = 0;
    for (const std::string& word : words_of(rows.field(column))) {
      if (word[0] >= '0' && word[0] <= '9' && place < by_place.size())
        by_place[place++].push_back(parse_number(word).value_or(-1));
    }
  }
  const auto skips = [](double one, double next) { return next != one + 1; };
  for (const std::vector<double>& numbers : by_place) {
    if (numbers.empty() || numbers.size() != count) break;
    std::vector<double> sorted = numbers;
    std::ranges::sort(sorted);
    if ((sorted[0] <= 1 && std::ranges::adjacent_find(sorted, skips) == sorted.end()) ||
        are_tags(numbers, mesh))
      return numbers;
  }
  return {};
}

// A table that is as long as both the cells and the points is taken for one of cells.
void check_not_nodes(const Source& source, const Table& table, std::size_t column, const Mesh& mesh) {
  const auto names_a_node = [](const std::string& word) { return is_one_of(word, {"node", "vertex"}); };
  if (mesh.cells() != mesh.points.size() ||
      std::ranges::none_of(words_of(table.names()[column]), names_a_node))
    return;
  source.fail(table.header_line(),
              "the column {} numbers points, but a surface with as many cells as points takes a row for each "
              "cell; give those, and name the column \"cell\"",
              quote(table.names()[column]));
}

// A load may be named as labels are, as that of a "point" source is. Labels are whole, and no two are
// equal.
void check_labels(const Source& source, Table rows, std::size_t column) {
  const std::string name = rows.names()[column];
  if (name.empty() || lower_case(name).starts_with("unnamed")) return;
  bool holds_values = false;
  for (double last = NAN; rows.next_row();) {
    const std::string_view cell = rows.field(column);
    const double number = rows.dialect().real(cell).value_or(NAN);
    holds_values = holds_values || number > std::floor(number) || number == last || parse_complex(cell);
    last = number;
  }
  if (holds_values) {
    source.fail(
        rows.header_line(),
        "the column {} is named as labels are, and holds values; say what each column is with --rhs-columns",
        quote(name));
  }
}

// The other column may be its imaginary part, in a spelling that is not known.
void check_lone_parts(const Source& source, const Table& table, const std::vector<Column>& columns,
                      const std::vector<LoadColumns>& loads) {
  const auto lone = [&](Role role) {
    return std::ranges::find_if(loads, [&](const LoadColumns& load) {
      return !load.imaginary && columns[load.real].role == role &&
             table.dialect().real(table.field(load.real));
    });
  };
  const auto part = lone(Role::real);
  const auto other = lone(Role::value);
  if (part == loads.end() || other == loads.end()) return;
  source.fail(table.header_line(),
              "{} is a real part, and {} may or may not be its imaginary part; say what each column is with "
              "--rhs-columns",
              quote(table.names()[part->real]), quote(table.names()[other->real]));
}

}  // namespace

bool are_tags(std::vector<double> numbers, const Mesh& mesh) {
  const auto tags = mesh.tags_for(numbers.size());
  if (tags.empty() || !std::ranges::all_of(numbers, [](double number) { return number >= 0; })) return false;
  std::vector sorted(tags.begin(), tags.end());
  std::ranges::sort(sorted);
  std::ranges::sort(numbers);
  return std::ranges::equal(numbers, sorted, {}, {}, as_double);
}

void check_order(const Source& source, Table rows, std::size_t column, const Mesh& mesh) {
  const std::string name = rows.names()[column];
  const std::vector<double> within = numbers_within(rows, column, mesh);
  std::vector<double> numbers;
  std::size_t line_out_of_order = 0;
  for (double last = -HUGE_VAL; rows.next_row();) {
    numbers.push_back(
        rows.dialect().real(rows.field(column)).value_or(within.empty() ? last : within[numbers.size()]));
    if (numbers.back() < last && line_out_of_order == 0) line_out_of_order = rows.line();
    last = numbers.back();
  }
  const auto tags = mesh.tags_for(numbers.size());
  if (std::ranges::equal(numbers, tags, {}, {}, as_double)) return;
  const bool counts_rows = is_one_of(lower_case(name), {"index", "idx", "row", "rows"}) &&
                           line_out_of_order == 0 && !numbers.empty() &&
                           numbers.back() <= static_cast<double>(numbers.size());
  if (!counts_rows && are_tags(numbers, mesh)) {
    source.fail(
        rows.header_line(),
        "the column {} has the mesh's tags in another order, and rows are taken in the order of the "
        "mesh's file; list them in that order, or if they only count the rows, name the column \"row\"",
        quote(name));
  }
  if (line_out_of_order != 0) {
    source.fail(line_out_of_order,
                "the column {} is out of order, and rows are taken in the order of the file; sort them, or "
                "skip it with --rhs-columns",
                quote(name));
  }
}

bool names_a_column(std::string_view name) {
  const Meaning meaning = meaning_of(name);
  return classify(name).role != Role::value ||
         (meaning.axes.size() == 1 && meaning.axes[0] != 2 && meaning.unknown.empty()) ||
         std::ranges::any_of(words_of(name), names_an_angle);
}

bool names_a_part(std::string_view text) {
  return std::ranges::any_of(words_of(text), [](const std::string& word) {
    const Role role = classify(word).role;
    return role == Role::imaginary || role == Role::doubtful;
  });
}

std::vector<LoadColumns> find_loads(const Source& source, const Table& table, const Mesh& mesh,
                                    const std::vector<std::string>& roles) {
  if (!roles.empty() && roles.size() != table.columns())
    source.fail(0, "--rhs-columns has {} words, but the table has {} columns", roles.size(), table.columns());
  std::vector<Column> columns =
      roles.empty() ? classify_header(source, table) : std::vector<Column>(roles.size());
  for (std::size_t i = 0; i < roles.size(); ++i)
    columns[i].role = roles[i] == "skip" ? Role::label : roles[i] == "im" ? Role::imaginary : Role::value;
  std::vector<LoadColumns> loads;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].role == Role::value || columns[i].role == Role::real) loads.push_back({i, {}});
    if (columns[i].role != Role::label || !roles.empty()) continue;
    check_labels(source, table, i);
    check_not_nodes(source, table, i, mesh);
    check_order(source, table, i, mesh);
  }
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (columns[i].role != Role::imaginary) continue;
    auto load = std::ranges::find_if(loads, [&](const LoadColumns& each) {
      return !each.imaginary && columns[each.real].stem == columns[i].stem && roles.empty();
    });
    if (load == loads.end()) load = std::ranges::find(loads, i - 1, &LoadColumns::real);
    if (load == loads.end() || load->imaginary)
      source.fail(table.header_line(), "column {} is an imaginary part, but no column is its real part",
                  i + 1);
    load->imaginary = i;
  }
  check_lone_parts(source, table, columns, loads);
  return loads;
}

}  // namespace bem
