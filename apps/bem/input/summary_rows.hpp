// Rows that could sum up the others, as a spreadsheet's totals, means and extremes do. They are told by their
// numbers, since a label may be any word.
#pragma once

#include <functional>

#include "bem/input/table.hpp"

namespace bem {

class SummaryRows {
 public:
  // Notes the table's current row, whose used columns must have been read as numbers.
  void add(const Table& table);
  // Fails if a row could be either, and the user has not said which. `could_be` may rule out that so many are
  // no data.
  void check(const Source& source, const Answers& answers,
             const std::function<bool(std::size_t)>& could_be = {}) const;

 private:
  struct Cell {
    double value;
    double last_digit;  // What a 1 in that place is worth.
  };
  struct Row {
    std::size_t line;
    std::size_t label;  // A hash of its unused cells, less their digits. "S7" and "S8" have one label.
    bool lacks_number;  // In a first column that numbers the other rows.
    std::string_view text;
  };
  class Scan;

  std::vector<Row> rows_;
  std::vector<Cell> cells_;  // Row by row.
};

}  // namespace bem
