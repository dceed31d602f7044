#include "bem/input/table.hpp"

#include <algorithm>
#include <limits>

namespace bem {
namespace {

constexpr std::size_t most_title_lines = 1000;

// The number of fields up to the last one that holds anything.
std::size_t filled(const std::vector<std::string_view>& fields) {
  std::size_t count = fields.size();
  while (count > 0 && fields[count - 1].empty()) --count;
  return count;
}

// Blanks win over commas only where commas sit inside every part of a line, as in "1,5 2,5".
char guess_separator(std::string_view line) {
  for (const char separator : {';', '|'}) {
    if (line.find(separator) != std::string_view::npos) return separator;
  }
  std::vector<std::string_view> words;
  split(line, ' ', words);
  const bool comma_ends_word = std::ranges::any_of(
      words, [](std::string_view word) { return word.starts_with(',') || word.ends_with(','); });
  if (comma_ends_word) return ',';
  std::vector<std::string_view> cells;
  split(line, '\t', cells);
  // Tabs that line columns up come in runs or mixed with spaces, and are only blanks.
  if (words.size() > 1 && std::ranges::all_of(words, Numbers::resembles)) {
    return cells.size() == words.size() ? '\t' : ' ';
  }
  if (cells.size() > 1) return '\t';
  return line.find(',') != std::string_view::npos ? ',' : ' ';
}

bool means_no_data(std::string_view field) {
  if (field.empty()) return true;
  if (field.back() >= '0' && field.back() <= '9') return false;
  const std::string word = lower_case(field);
  return word == "na" || word == "n/a" || word == "#n/a" || word == "null" || word == "none" || word == "-";
}

}  // namespace

Table::Table(const Source& source, std::size_t least_numbers, Test is_number)
    : source_(source), lines_(source), numbers_(source) {
  require_text(source);
  std::string_view previous;
  std::size_t previous_number = 0;
  for (std::size_t titles = 0; titles < most_title_lines; ++titles) {
    Lines ahead = lines_;
    const auto line = ahead.next();
    if (!line) break;
    if (starts_data(*line, least_numbers, is_number)) {
      columns_ = filled(fields_);
      read_header(previous, previous_number);
      // numpy.savetxt writes its header as a comment, and a comment may as well be a row that was switched
      // off.
      const std::string_view comment = ahead.comment();
      if (names_.empty() && comment.find_first_of("0123456789") == std::string_view::npos) {
        read_header(comment, ahead.number() - 1);
      }
      return;
    }
    if (filled(fields_) > 0) {
      previous = *line;
      previous_number = ahead.number();
    }
    lines_ = ahead;
  }
  if (previous_number == 0) source.fail(0, "the file is empty");
  source.fail(previous_number,
              "found no row of plain numbers, without units or thousands separators, up to {}",
              quote(previous));
}

bool Table::starts_data(std::string_view line, std::size_t least_numbers, Test is_number) {
  separator_ = guess_separator(line);
  split(line, separator_, fields_);
  const auto numbers = static_cast<std::size_t>(std::ranges::count_if(fields_, is_number));
  const auto gaps = static_cast<std::size_t>(std::ranges::count_if(fields_, means_no_data));
  const std::size_t words = fields_.size() - numbers - gaps;
  return numbers >= least_numbers && (numbers > words || numbers >= 3);
}

void Table::read_header(std::string_view line, std::size_t number) {
  std::vector<std::string_view> names;
  split(line, separator_, names);
  names.resize(filled(names));
  if (names.empty()) return;
  // A damaged first row must not pass for a header.
  if (names.size() >= columns_ && names.size() <= fields_.size() &&
      std::ranges::any_of(names, Numbers::resembles)) {
    source_.fail(number, "{} is neither a header nor a row of plain numbers", quote(line));
  }
  if (names.size() < columns_ || names.size() > fields_.size()) return;
  columns_ = names.size();
  header_line_ = number;
  for (const std::string_view name : names) names_.push_back(lower_case(name));
}

bool Table::next_row() {
  while (const auto text = lines_.next()) {
    split(*text, separator_, fields_);
    const std::size_t count = filled(fields_);
    if (count == 0) continue;
    if (count > columns_ || fields_.size() < columns_) {
      source_.fail(line(), "{} has {} fields, but the table has {} columns", quote(*text), count, columns_);
    }
    return true;
  }
  numbers_.finish();
  return false;
}

double Table::number(std::size_t column) {
  if (means_no_data(fields_[column])) return std::numeric_limits<double>::quiet_NaN();
  return numbers_.parse(fields_[column], line());
}

}  // namespace bem
