// Rows that could sum up the others, as a spreadsheet's totals, means and extremes do. They are told by their
// numbers and by the form of their labels, since a label may be any word.
#pragma once

#include <functional>
#include <map>

#include "bem/input/table.hpp"

namespace bem {

class SummaryRows {
 public:
  explicit SummaryRows(bool are_points) : are_points_(are_points) {}

  // Notes the table's current row. `values` are those of its used columns.
  void add(const Table& table, std::span<const double> values);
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
    std::string_view text;
  };
  class Scan;

  void find_odd_labels(const Answers& answers, std::map<std::size_t, std::string_view>& found) const;

  bool are_points_;
  std::vector<Row> rows_;
  std::vector<Cell> cells_;           // Row by row.
  std::vector<std::uint32_t> forms_;  // Of the unused cells, row by row.
  bool has_labels_first_ = false;     // Whether the first column is one of those.
};

}  // namespace bem
