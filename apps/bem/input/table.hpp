// A table of numbers as spreadsheets and scripts save it: fields between commas, semicolons, tabs, bars or
// blanks, under any number of title lines, a row of column names and a row of their units.
#pragma once

#include "bem/input/shape.hpp"

namespace bem {

class Table {
 public:
  using Test = bool (*)(const std::vector<std::string>&);

  // A row of names is one that has a name for each column. A comment counts only if `are_names` accepts
  // them, or if it is just above the data and `are_plain` does. `answers` must outlive this.
  Table(const Source& source, const Answers& answers, Needs needs, Test are_names, Test are_plain = nullptr);

  [[nodiscard]] const Dialect& dialect() const { return shape_.dialect; }
  [[nodiscard]] std::size_t columns() const { return shape_.columns; }
  [[nodiscard]] bool is_numeric(std::size_t column) const { return shape_.numeric[column]; }
  // One name a column, with its unit, or none if the table has no header. Row labels have an empty name.
  [[nodiscard]] const std::vector<std::string>& names() const { return names_; }
  [[nodiscard]] std::size_t header_line() const { return header_line_; }
  // The other lines above the data, and the comments so far. They are for check_text().
  [[nodiscard]] const std::vector<Line>& titles() const { return titles_; }
  // Whether the first row is 0, 1, 2 and so on, and so may be the names that pandas gives.
  [[nodiscard]] bool may_start_with_column_numbers() const { return numbered_; }

  // From now on a comment with numbers in these columns is a question for the user.
  void use(std::vector<std::size_t> columns) { used_ = std::move(columns); }
  [[nodiscard]] const std::vector<std::size_t>& used() const { return used_; }

  // Moves to the next row, which is the first row on the first call.
  bool next_row();
  // Before that call, these are the first row's.
  [[nodiscard]] std::size_t line() const { return row().line; }
  [[nodiscard]] const Record& row() const { return started_ ? *records_ : first_; }
  [[nodiscard]] std::string_view field(std::size_t column) const { return row().fields[column]; }
  // NaN for a cell that is empty or says that it has no data.
  [[nodiscard]] double number(std::size_t column) const;

 private:
  [[nodiscard]] bool may_be_damaged_row(const Record& record) const;
  [[nodiscard]] bool has_used_numbers(const Record& record) const;
  [[nodiscard]] std::vector<std::string> split_names(const Line& line) const;
  void find_header(Test are_names, Test are_plain);
  void check_row() const;

  Source source_;
  const Answers* answers_;
  Shape shape_;
  Records records_;
  Record first_;
  std::size_t header_line_ = 0;
  bool started_ = false;
  bool numbered_ = false;
  bool has_row_labels_ = false;
  std::vector<std::string> names_;
  std::vector<Line> titles_;
  std::vector<std::size_t> used_;
  std::vector<std::size_t> doubtful_lines_;
  std::string_view first_doubtful_;
};

}  // namespace bem
