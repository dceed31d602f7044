// A table of numbers as spreadsheets and scripts save it: fields between commas, semicolons, tabs, bars or
// blanks, under any number of title lines, a row of column names and a row of their units.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bem/input/text.hpp"

namespace bem {

class Table {
 public:
  using Test = bool (*)(std::string_view);

  // The data starts at the first line that is mostly numbers and has `least_numbers` of them. A row of names
  // is one that has a name for each column. A comment counts only if `is_name` accepts one of them.
  Table(const Source& source, std::size_t least_numbers, Test is_name, Test is_number = Numbers::resembles);

  [[nodiscard]] char separator() const { return separator_; }
  [[nodiscard]] std::size_t columns() const { return columns_; }
  // One name a column, with its unit, or none if the table has no header. Row labels have an empty name.
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }
  [[nodiscard]] std::size_t header_line() const { return header_line_; }
  // The other lines above the data, and the comments so far. The caller must make sure that they do not
  // matter.
  [[nodiscard]] const std::vector<Line>& titles() const { return titles_; }
  // Whether the first row is 0, 1, 2 and so on, which is how pandas names columns that have no names.
  [[nodiscard]] bool may_start_with_column_numbers() const { return numbered_; }

  // Moves to the next row, which is the first row on the first call.
  bool next_row();
  [[nodiscard]] std::size_t line() const { return lines_.number(); }
  [[nodiscard]] std::string_view row() const { return row_; }
  // Before that call, these are the first row's.
  [[nodiscard]] std::string_view field(std::size_t column) const { return fields_[column]; }
  // NaN for a cell that is empty or says that it has no data.
  double number(std::size_t column);

 private:
  bool starts_data(std::string_view line, std::size_t least_numbers, Test is_number);
  [[nodiscard]] bool counts_columns(std::size_t first) const;
  [[nodiscard]] std::vector<std::string> split_names(const Line& line) const;
  void find_header(Test is_name, Test is_number);

  Source source_;
  Lines lines_;
  Numbers numbers_;
  char separator_ = ' ';
  std::size_t columns_ = 0;
  std::size_t header_line_ = 0;
  bool started_ = false;
  bool numbered_ = false;
  bool has_row_labels_ = false;
  std::vector<std::string> names_;
  std::vector<Line> titles_;
  std::string_view row_;
  std::vector<std::string_view> fields_;
};

}  // namespace bem
