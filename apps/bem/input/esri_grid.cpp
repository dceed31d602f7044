// ESRI ASCII grids. Each height is a point at its cell's centre, and each square of four points is two
// triangles, from the north-west corner and row by row.
#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <regex>
#include <utility>

#include "bem/input/bathymetry.hpp"
#include "bem/input/free_text.hpp"

namespace bem {
namespace {

constexpr std::array<std::string_view, 13> keywords{
    "ncols",     "nrows",    "xllcorner", "yllcorner", "xllcenter",    "yllcenter",  "xllcentre",
    "yllcentre", "cellsize", "dx",        "dy",        "nodata_value", "nodatavalue"};
constexpr std::string_view after_keyword = " \t,;=:\"";

std::string keyword_of(std::string_view line) {
  line.remove_prefix(std::min(line.find_first_not_of(after_keyword), line.size()));
  return lower_case(line.substr(0, line.find_first_of(after_keyword)));
}

// A spreadsheet pads the header with separators, which is how we learn which one it used.
char separator_of(std::string_view line) {
  const std::size_t end = line.find_first_of(" \t,;");
  const char next = end == std::string_view::npos ? ' ' : line[end];
  return next == ',' || next == ';' ? next : ' ';
}

class GridReader {
 public:
  GridReader(const Source& source, const Reading& reading)
      : source_(source),
        answers_(&reading.answers),
        lines_(source, reading.answers.skipped),
        numbers_(source),
        bathymetry_(source, reading) {}

  Mesh read() {
    read_header();
    read_heights();
    mesh_.account = {fmt::format("an ESRI grid of {} by {}", columns_, rows_)};
    Convention convention = bathymetry_.convention(mesh_.points);
    convention.header_line = first_header_line_;
    check_text(source_, *answers_, text_, convention, mesh_.account);
    bathymetry_.convert(mesh_, first_header_line_, point_lines_);
    for (std::size_t row = 0; row + 1 < rows_; ++row) {
      for (std::size_t column = 0; column + 1 < columns_; ++column) add_square(row, column);
    }
    mesh_.account.push_back(
        fmt::format("cells left out: {} for no data", 2 * (rows_ - 1) * (columns_ - 1) - mesh_.cells()));
    check_triangles(source_, mesh_, triangle_lines_);
    return std::move(mesh_);
  }

 private:
  struct Entry {
    double value;
    std::size_t line;
  };

  void read_entry(std::string_view line) {
    if (header_.empty()) {
      first_header_line_ = lines_.number();
      separator_ = separator_of(trim(line));
    }
    std::string keyword = keyword_of(line);
    line.remove_prefix(line.find_first_not_of(after_keyword) + keyword.size());
    const std::size_t start = std::min(line.find_first_not_of(after_keyword), line.size());
    // Fortran writes 0,25 as ",25". The counts show whether commas are separators instead.
    const bool comma = start > 0 && line[start - 1] == ',';
    if (keyword == "ncols" || keyword == "nrows") commas_separate_ = comma;
    const bool quoted = start > 1 && line[start - 2] == '"';
    line.remove_prefix(comma && (quoted || (!commas_separate_ && separator_ != ',')) ? start - 1 : start);
    line = line.substr(0, line.find_last_not_of(after_keyword) + 1);
    if (keyword.starts_with("nodata")) {
      keyword = "nodata_value";
      // A number with text after it is no word, though "-1.#QNAN" is.
      const std::string word = lower_case(line);
      const bool has_text =
          word.find_first_of("0123456789") != std::string::npos &&
          !std::regex_match(word.substr(0, 40), std::regex(R"([-+]?1[.,]#(qnan|snan|ind|inf)0*)"));
      if (!Numbers::resembles(line) && !has_text) no_data_word_ = lower_case(std::exchange(line, "nan"));
    }
    if (keyword.ends_with("centre")) keyword.replace(3, 6, "center");
    if (!header_.emplace(keyword, Entry{numbers_.parse(line, lines_.number()), lines_.number()}).second) {
      source_.fail(lines_.number(), "the header gives {} twice", keyword);
    }
  }

  [[nodiscard]] Entry entry(const std::string& keyword, const std::string& alternative = "") const {
    const auto found = header_.find(header_.contains(alternative) ? alternative : keyword);
    if (found == header_.end()) source_.fail(first_header_line_, "the header has no {}", keyword);
    return found->second;
  }

  [[nodiscard]] double count(const std::string& keyword) const {
    const auto [value, line] = entry(keyword);
    if (!(value >= 2) || value != std::floor(value)) {
      source_.fail(line, "{} must be a whole number, 2 or more", keyword);
    }
    return value;
  }

  [[nodiscard]] double step(const std::string& axis) const {
    const auto [value, line] = entry("cellsize", "d" + axis);
    if (!(value > 0) || std::isinf(value)) source_.fail(line, "the cell size must be positive");
    return value;
  }

  [[nodiscard]] double first_centre(const std::string& axis) const {
    const double origin = entry(axis + "llcorner", axis + "llcenter").value;
    return header_.contains(axis + "llcenter") ? origin : origin + step(axis) / 2;
  }

  void read_header() {
    for (Lines ahead = lines_; const auto line = ahead.next(&text_);) {
      const bool is_entry = is_esri_header(*line);
      if (!is_entry && !header_.empty() && !keyword_of(*line).empty()) break;
      lines_ = ahead;
      is_entry ? read_entry(*line) : text_.push_back({std::string(*line), lines_.number()});
    }
    if (2 * (count("ncols") - 1) * (count("nrows") - 1) > max_unknowns) {
      source_.fail(first_header_line_,
                   "a grid of {} by {} gives more triangles than the limit of {}; crop or coarsen it",
                   count("ncols"), count("nrows"), max_unknowns);
    }
    columns_ = static_cast<std::size_t>(count("ncols"));
    rows_ = static_cast<std::size_t>(count("nrows"));
  }

  void read_heights() {
    constexpr double nothing = std::numeric_limits<double>::quiet_NaN();
    const double stated = header_.contains("nodata_value") ? entry("nodata_value").value : nothing;
    const double no_data = bathymetry_.take_marker(stated) ? stated : nothing;
    const double west = first_centre("x");
    const double south = first_centre("y");
    const double step_x = step("x");
    const double step_y = step("y");
    std::vector<std::string_view> fields;
    while (const auto line = lines_.next(&text_)) {
      if (mesh_.points.empty()) choose_separator(*line);
      split(*line, separator_, fields);
      while (!fields.empty() && fields.back().empty()) fields.pop_back();
      for (const std::string_view field : fields) {
        const std::size_t row = mesh_.points.size() / columns_;
        const std::size_t column = mesh_.points.size() % columns_;
        if (row == rows_)
          source_.fail(lines_.number(), "more than the header's {} by {} heights", columns_, rows_);
        const bool is_word =
            means_no_data(field) || (!no_data_word_.empty() && lower_case(field) == no_data_word_);
        double height = is_word ? nothing : numbers_.parse(field, lines_.number());
        if (is_marker(height, no_data)) height = nothing;
        mesh_.points.push_back({west + static_cast<double>(column) * step_x,
                                south + static_cast<double>(rows_ - 1 - row) * step_y, height});
        point_lines_.push_back(static_cast<std::uint32_t>(lines_.number()));
      }
      check_row_length(fields.size());
    }
    numbers_.finish();
    if (mesh_.points.size() != rows_ * columns_) {
      source_.fail(lines_.number(), "the file ends after {} of {} by {} heights", mesh_.points.size(),
                   columns_, rows_);
    }
  }

  void choose_separator(std::string_view line) {
    line = trim(line);
    const bool listed = commas_separate_ || line.find(", ") != std::string_view::npos ||
                        line.find_first_of(" \t") == std::string_view::npos;
    if (line.find(';') != std::string_view::npos) {
      separator_ = ';';
    } else if (listed && std::ranges::count(line, ',') + 1 >= static_cast<std::ptrdiff_t>(columns_)) {
      separator_ = ',';
    }
  }

  // Rows may wrap anywhere. But where the first line is one row, a line of another length has lost a value.
  void check_row_length(std::size_t length) {
    if (length == 0) return;
    if (mesh_.points.size() == length) {
      row_a_line_ = length == columns_;
      if (length == rows_ && columns_ % length != 0) {
        source_.fail(lines_.number(), "this row has {} heights; are ncols and nrows swapped?", length);
      }
    }
    if (row_a_line_ && length != columns_) {
      source_.fail(lines_.number(), "this row has {} heights, but ncols is {}", length, columns_);
    }
  }

  // A square that lacks one height keeps the triangle of the other three.
  void add_square(std::size_t row, std::size_t column) {
    const std::size_t north_west = row * columns_ + column;
    std::array<std::uint32_t, 4> present{};
    std::size_t count = 0;
    for (const std::size_t point :
         {north_west, north_west + columns_, north_west + columns_ + 1, north_west + 1}) {
      if (!std::isnan(mesh_.points[point][2])) present[count++] = static_cast<std::uint32_t>(point);
    }
    for (std::size_t last = 2; last < count; ++last) {
      mesh_.corners.insert(mesh_.corners.end(), {present[0], present[last - 1], present[last]});
      triangle_lines_.push_back(point_lines_[present[0]]);
    }
  }

  Source source_;
  const Answers* answers_;
  Lines lines_;
  std::vector<Line> text_;
  Numbers numbers_;
  Bathymetry bathymetry_;
  std::string no_data_word_;
  bool commas_separate_ = false;
  std::map<std::string, Entry> header_;
  std::size_t first_header_line_ = 0;
  char separator_ = ' ';
  bool row_a_line_ = false;
  std::size_t rows_ = 0;
  std::size_t columns_ = 0;
  Mesh mesh_;
  std::vector<std::uint32_t> point_lines_;
  std::vector<std::uint32_t> triangle_lines_;
};

}  // namespace

bool is_esri_header(std::string_view line) {
  const std::string keyword = keyword_of(line);
  return std::ranges::find(keywords, keyword) != keywords.end() &&
         (keyword.starts_with("nodata") ||
          line.find_first_of("0123456789", line.find_first_of(after_keyword)) != std::string_view::npos);
}

Mesh read_esri_grid(const Source& source, const Reading& reading) {
  require_text(source);
  return GridReader(source, reading).read();
}

}  // namespace bem
