#include "bem/input/summary_rows.hpp"

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cmath>
#include <ranges>
#include <set>

namespace bem {
namespace {

constexpr std::size_t least_summed = 3;
// Extremes are points of many grids, so they count only this near an end of the table.
constexpr std::size_t edge_rows = 8;

bool is_digit(char c) { return c >= '0' && c <= '9'; }

// A cell's form is one of these, or else a hash of the letters beside its digits: "S7" and "S8" have one
// form.
enum Form : std::uint8_t { empty_form, word_form, number_form };

double last_digit_of(std::string_view cell, char decimal) {
  const auto* const exponent = std::ranges::find_if(cell, [](char c) { return c > '9'; });
  double worth =
      exponent == cell.end() ? 1 : parse_number("1" + std::string(exponent, cell.end())).value_or(1);
  for (const auto* at = std::find(cell.begin(), exponent, decimal); exponent - at > 1; ++at) worth *= 0.1;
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
    const auto ranked = [&](std::size_t rank) {
      std::ranges::nth_element(values, values.begin() + static_cast<std::ptrdiff_t>(rank));
      return values[rank];
    };
    return (ranked(values.size() / 2) + ranked((values.size() - 1) / 2)) / 2;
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

  // Whether three other points make a rectangle with it, seen from above.
  [[nodiscard]] bool is_in_a_grid(std::size_t index) const {
    std::array<std::set<double>, 2> in_line;
    for (const std::size_t other : plain_) {
      for (const std::size_t axis : {0, 1}) {
        const double along = cell(other, axis).value;
        if (cell(other, 1 - axis).value == cell(index, 1 - axis).value && !std::isnan(along))
          in_line[axis].insert(along);
      }
    }
    return std::ranges::any_of(plain_, [&](std::size_t other) {
      return in_line[0].contains(cell(other, 0).value) && in_line[1].contains(cell(other, 1).value);
    });
  }

  // With `roundings` at 0, a figure that takes no arithmetic must be shown in full.
  [[nodiscard]] std::string_view other_statistic(std::size_t index, double roundings) const {
    const auto equals = [&](const auto& statistic, double allowed) {
      return every_cell(
          index, [&](const Cell& shown, std::size_t at) { return rounds_to(statistic(at), shown, allowed); });
    };
    if (equals([&](std::size_t at) { return all_[at].most; }, roundings)) return "their maximum";
    if (equals([&](std::size_t at) { return all_[at].least; }, roundings)) return "their minimum";
    if (equals([&](std::size_t at) { return all_[at].most - all_[at].least; }, roundings))
      return "their range";
    for (const double lost : {0, 1}) {
      const auto variance = [&](std::size_t at) { return all_[at].squares / (all_[at].count - lost); };
      if (equals(variance, 1) || equals([&](std::size_t at) { return std::sqrt(variance(at)); }, 1))
        return "their spread";
    }
    return equals([&](std::size_t at) { return median(at); }, 1) ? "their median" : "";
  }

  // Empty for a row that can only be data. `left` rows come after it.
  [[nodiscard]] std::string_view kind_of(std::size_t index, std::size_t left) const {
    const Row& row = table_.rows_[index];
    if (plain_.size() < least_summed - 1) return "";
    const Row& before = table_.rows_[plain_.back()];
    const bool is_set_apart =
        left < edge_rows && !is_beside(row.line, before.line) && group_.front().count == all_.front().count;
    if (row.label == before.label && !is_set_apart) {
      // Among few, a point that is not the last may be such by chance.
      if (upwards_ || left >= edge_rows || plain_.size() < (left == 0 ? least_summed : edge_rows)) return "";
      if (const std::string_view kind = sum_or_mean(index, all_); !kind.empty()) return kind;
      // The last corner of a flat grid is the others' maximum, and any row of an even load is.
      return table_.are_points_ && !is_in_a_grid(index) ? other_statistic(index, 0) : "";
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
    // A label that points have too, such as a kind of seabed, marks nothing.
    const auto has_this_label = [&](std::size_t other) { return table_.rows_[other].label == row.label; };
    if (!is_set_apart && std::ranges::any_of(plain_, has_this_label)) return "";
    if (const std::string_view kind = other_statistic(index, 1); !kind.empty()) return kind;
    const bool is_footer =
        is_set_apart && !upwards_ && plain_.size() >= edge_rows && row.label != before.label;
    return is_footer ? "it stands apart, under a label of its own" : "";
  }

  const SummaryRows& table_;
  bool upwards_;
  std::size_t width_;
  std::vector<Moments> all_;
  std::vector<Moments> group_;
  std::vector<std::size_t> plain_;  // The rows in `all_`.
};

void SummaryRows::add(const Table& table, std::span<const double> values) {
  const std::vector<std::size_t>& used = table.used();
  Row row{table.line(), 0, table.row().text};
  for (std::size_t column = 0; column < table.columns(); ++column) {
    if (std::ranges::count(used, column) != 0) continue;
    has_labels_first_ = has_labels_first_ || column == 0;
    const std::string_view text = table.field(column);
    const bool is_number = table.dialect().real(text).has_value();
    boost::hash_combine(row.label, is_number);
    std::size_t stem = 0;
    for (const char c : is_number ? "" : text) {
      if (!is_digit(c)) boost::hash_combine(row.label, c);
      // A no-break space is a blank like any other.
      if (static_cast<unsigned char>(c) >= 'A' && c != '\xC2' && c != '\xA0') boost::hash_combine(stem, c);
    }
    if (is_number || std::ranges::any_of(text, is_digit)) {
      forms_.push_back(number_form + static_cast<std::uint32_t>(stem % (1U << 31)));
    } else {
      forms_.push_back(means_no_data(text) ? empty_form : word_form);
    }
  }
  rows_.push_back(row);
  for (std::size_t at = 0; at < used.size(); ++at)
    cells_.push_back({values[at], last_digit_of(table.field(used[at]), table.dialect().decimal)});
}

// Whatever the formula, its label breaks the form that the points' labels share.
void SummaryRows::find_odd_labels(const Answers& answers,
                                  std::map<std::size_t, std::string_view>& found) const {
  const std::size_t count = rows_.size();
  const std::size_t width = forms_.size() / count;
  for (std::size_t column = 0; column < width; ++column) {
    const auto form = [&](std::size_t index) { return forms_[index * width + column]; };
    const auto indices = std::views::iota(std::size_t{0}, count);
    // A form that most rows have is also the median one.
    std::vector<std::uint32_t> forms(count);
    std::ranges::transform(indices, forms.begin(), form);
    std::ranges::nth_element(forms, forms.begin() + std::ssize(forms) / 2);
    const std::uint32_t usual = forms[count / 2];
    const auto sharing = static_cast<std::size_t>(std::ranges::count(forms, usual));
    if (sharing < least_summed || 2 * sharing <= count) continue;
    const auto is_usual = [&](std::size_t index) { return form(index) == usual; };
    const std::size_t first = *std::ranges::find_if(indices, is_usual);
    const std::size_t last = *std::ranges::find_if(indices | std::views::reverse, is_usual);
    const bool is_shared = std::ranges::all_of(std::views::iota(first, last), is_usual);
    const bool is_first = column == 0 && has_labels_first_;
    for (const std::size_t index : indices) {
      const bool at_an_end =
          is_shared && ((index < first && first <= edge_rows) || (index > last && count - last <= edge_rows));
      bool is_odd = false;
      if (usual >= number_form) {
        // Elsewhere than first, a measurement may be missing, or a time may turn from AM to PM.
        is_odd = is_first ? at_an_end || form(index) == word_form : at_an_end && form(index) == word_form;
      } else if (is_first && at_an_end) {
        // A name may have digits, and a group's name may be in its first row alone.
        is_odd = usual == word_form ? form(index) == empty_form : index > last;
      }
      if (is_odd && !answers.takes(rows_[index].line)) found.emplace(index, "it is not labelled as they are");
    }
  }
}

void SummaryRows::check(const Source& source, const Answers& answers,
                        const std::function<bool(std::size_t)>& could_be) const {
  if (rows_.empty()) return;
  std::map<std::size_t, std::string_view> found;
  for (const bool upwards : {false, true}) {
    if (found.empty()) Scan(*this, upwards).run(answers, found);
  }
  find_odd_labels(answers, found);
  if (found.empty() || (could_be && !could_be(found.size()))) return;
  std::vector<std::size_t> lines;
  lines.reserve(found.size());
  for (const auto& [index, kind] : found) lines.push_back(rows_[index].line);
  ask_about_lines(source, lines, rows_[found.begin()->first].text,
                  fmt::format("a summary of other rows ({})", found.begin()->second));
}

}  // namespace bem
