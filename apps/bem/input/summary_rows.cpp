#include "bem/input/summary_rows.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>
#include <map>

namespace bem {
namespace {

constexpr std::size_t least_summed = 3;
// Extremes are points of many grids, so they count only this near an end of the table.
constexpr std::size_t edge_rows = 8;

bool is_digit(char c) { return c >= '0' && c <= '9'; }

double last_digit_of(std::string_view cell, char decimal) {
  const std::size_t end = std::min(cell.find_first_of("eEdD"), cell.size());
  double worth = 1;
  if (end != cell.size()) worth = parse_number("1" + std::string(cell.substr(end))).value_or(1);
  for (std::size_t at = std::min(cell.find(decimal), end) + 1; at < end; ++at) worth /= 10;
  return worth;
}

struct Moments {
  double count = 0;
  double sum = 0;
  double squares = 0;  // About the mean.
  double least = HUGE_VAL;
  double most = -HUGE_VAL;

  [[nodiscard]] double mean() const { return sum / count; }
  void add(double value) {
    if (std::isnan(value)) return;
    if (count != 0) squares += (value - mean()) * (value - mean()) * count / (count + 1);
    count += 1;
    sum += value;
    least = std::min(least, value);
    most = std::max(most, value);
  }
};

}  // namespace

// Compares each row with those before it, from the top or from the bottom.
class SummaryRows::Scan {
 public:
  Scan(const SummaryRows& table, bool upwards)
      : table_(table),
        upwards_(upwards),
        width_(table.cells_.size() / table.rows_.size()),
        all_(width_),
        group_(width_) {}

  void run(const Answers& answers, std::map<std::size_t, std::string_view>& found) {
    for (std::size_t step = 0; step < table_.rows_.size(); ++step) {
      const std::size_t index = upwards_ ? table_.rows_.size() - 1 - step : step;
      const Row& row = table_.rows_[index];
      const std::size_t left = table_.rows_.size() - 1 - step;
      if (const auto kind = answers.takes(row.line) ? "" : kind_of(index, left); !kind.empty()) {
        found.emplace(index, kind);
        group_.assign(width_, {});
        continue;
      }
      // Whatever lies between two rows may end a group.
      if (!plain_.empty() && !is_beside(row.line, table_.rows_[plain_.back()].line))
        group_.assign(width_, {});
      plain_.push_back(index);
      for (std::size_t column = 0; column < width_; ++column) {
        all_[column].add(cell(index, column).value);
        group_[column].add(cell(index, column).value);
      }
    }
  }

 private:
  static bool is_beside(std::size_t a, std::size_t b) { return a + 1 == b || b + 1 == a; }

  [[nodiscard]] const Cell& cell(std::size_t index, std::size_t column) const {
    return table_.cells_[index * width_ + column];
  }

  // An empty cell fits any statistic.
  template <class Fits>
  [[nodiscard]] bool every_cell(std::size_t index, const Fits& fits) const {
    for (std::size_t column = 0; column < width_; ++column) {
      if (!std::isnan(cell(index, column).value) && !fits(cell(index, column), column)) return false;
    }
    return true;
  }

  static bool rounds_to(double exact, const Cell& shown, double roundings = 1) {
    return std::abs(exact - shown.value) <= 0.501 * roundings * shown.last_digit + 1e-9 * std::abs(exact);
  }

  static bool is_sum(const Moments& of, const Cell& shown) {
    return rounds_to(of.sum, shown, shown.last_digit < 1 ? 1 + std::sqrt(of.count) : 0);
  }

  [[nodiscard]] double median(std::size_t column) const {
    std::vector<double> values;
    for (const std::size_t index : plain_) {
      if (!std::isnan(cell(index, column).value)) values.push_back(cell(index, column).value);
    }
    if (values.empty()) return NAN;
    std::ranges::sort(values);
    return (values[values.size() / 2] + values[(values.size() - 1) / 2]) / 2;
  }

  [[nodiscard]] std::string_view sum_or_mean(std::size_t index, const std::vector<Moments>& of) const {
    // On an axis, the third of evenly spaced points is the sum of the others.
    const auto sums = std::ranges::count_if(of, [](const Moments& column) { return column.sum != 0; });
    if ((sums > 1 || width_ == 1) &&
        every_cell(index, [&](const Cell& shown, std::size_t at) { return is_sum(of[at], shown); }))
      return "their sum";
    const bool varies =
        std::ranges::any_of(of, [](const Moments& column) { return column.least < column.most; });
    return varies && every_cell(index, [&](const Cell& shown,
                                           std::size_t at) { return rounds_to(of[at].mean(), shown); })
               ? "their mean"
               : "";
  }

  // Empty for a row that can only be data. `left` rows come after it.
  [[nodiscard]] std::string_view kind_of(std::size_t index, std::size_t left) const {
    const Row& row = table_.rows_[index];
    if (plain_.size() < least_summed - 1) return "";
    const bool has_own_label = row.label != table_.rows_[plain_.back()].label;
    const auto equals = [&](const auto& statistic) {
      return every_cell(index,
                        [&](const Cell& shown, std::size_t at) { return rounds_to(statistic(at), shown); });
    };
    if (!has_own_label) {
      if (left != 0 || upwards_ || plain_.size() < least_summed) return "";
      return sum_or_mean(index, all_);
    }
    for (const std::vector<Moments>* of : {&all_, &group_}) {
      if (of->front().count < 2) continue;
      if (const std::string_view kind = sum_or_mean(index, *of); !kind.empty()) return kind;
      // Among fewer, a regular array's next point is such a mixture.
      if (of->front().count > least_summed && every_cell(index, [&](const Cell& shown, std::size_t at) {
            const Moments& column = (*of)[at];
            return is_sum(column, shown) || rounds_to(column.mean(), shown) || column.count == shown.value;
          }))
        return "their sums, means or count";
    }
    if (left >= edge_rows || plain_.size() < least_summed) return "";
    if (equals([&](std::size_t at) { return all_[at].most; })) return "their maximum";
    if (equals([&](std::size_t at) { return all_[at].least; })) return "their minimum";
    if (equals([&](std::size_t at) { return all_[at].most - all_[at].least; })) return "their range";
    for (const double lost : {0, 1}) {
      const auto variance = [&](std::size_t at) { return all_[at].squares / (all_[at].count - lost); };
      if (equals(variance) || equals([&](std::size_t at) { return std::sqrt(variance(at)); }))
        return "their spread";
    }
    return equals([&](std::size_t at) { return median(at); }) ? "their median" : "";
  }

  const SummaryRows& table_;
  bool upwards_;
  std::size_t width_;
  std::vector<Moments> all_;
  std::vector<Moments> group_;
  std::vector<std::size_t> plain_;  // The rows in `all_`.
};

void SummaryRows::add(const Table& table) {
  const std::vector<std::size_t>& used = table.used();
  Row row{table.line(), 0, false, table.row().text};
  for (std::size_t column = 0; column < table.columns(); ++column) {
    if (std::ranges::count(used, column) != 0) continue;
    const std::string_view text = table.field(column);
    const bool is_number = table.dialect().real(text).has_value();
    boost::hash_combine(row.label, is_number);
    for (const char c : is_number ? "" : text) {
      if (!is_digit(c)) boost::hash_combine(row.label, c);
    }
    if (column == 0)
      row.lacks_number = table.is_numeric(0) && !means_no_data(text) && std::ranges::none_of(text, is_digit);
  }
  rows_.push_back(row);
  for (const std::size_t column : used) {
    const std::string_view text = table.field(column);
    cells_.push_back(
        {table.dialect().value(text).value_or(NAN).real(), last_digit_of(text, table.dialect().decimal)});
  }
}

void SummaryRows::check(const Source& source, const Answers& answers,
                        const std::function<bool(std::size_t)>& could_be) const {
  if (rows_.empty()) return;
  std::map<std::size_t, std::string_view> found;
  for (const bool upwards : {false, true}) {
    if (found.empty()) Scan(*this, upwards).run(answers, found);
  }
  for (std::size_t index = 0; index < rows_.size(); ++index) {
    if (rows_[index].lacks_number && !answers.takes(rows_[index].line))
      found.emplace(index, "unlike them, it is not numbered");
  }
  if (found.empty() || (could_be && !could_be(found.size()))) return;
  std::vector<std::size_t> lines;
  lines.reserve(found.size());
  for (const auto& [index, kind] : found) lines.push_back(rows_[index].line);
  ask_about_lines(source, lines, rows_[found.begin()->first].text,
                  fmt::format("a summary of other rows ({})", found.begin()->second));
}

}  // namespace bem
