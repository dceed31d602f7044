// A table of numbers as spreadsheets and scripts save it: fields between commas, semicolons, tabs, bars or
// blanks, under any number of title lines and at most one row of column names.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "bem/input/text.hpp"

namespace bem {

class Table {
 public:
  using Test = bool (*)(std::string_view);

  // The data starts at the first line that is mostly numbers and has `least_numbers` of them.
  Table(const Source& source, std::size_t least_numbers, Test is_number = Numbers::resembles);

  [[nodiscard]] char separator() const { return separator_; }
  [[nodiscard]] std::size_t columns() const { return columns_; }
  // One lower-case name a column, or none if the table has no header.
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }
  [[nodiscard]] std::size_t header_line() const { return header_line_; }

  // Moves to the next row, which is the first row on the first call.
  bool next_row();
  [[nodiscard]] std::size_t line() const { return lines_.number(); }
  [[nodiscard]] std::string_view field(std::size_t column) const { return fields_[column]; }
  // NaN for a cell that is empty or says that it has no data.
  double number(std::size_t column);

 private:
  bool starts_data(std::string_view line, std::size_t least_numbers, Test is_number);
  void read_header(std::string_view line, std::size_t number);

  Source source_;
  Lines lines_;
  Numbers numbers_;
  char separator_ = ' ';
  std::size_t columns_ = 0;
  std::size_t header_line_ = 0;
  std::vector<std::string> names_;
  std::vector<std::string_view> fields_;
};

}  // namespace bem
