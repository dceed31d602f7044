#include "bem/input/table.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <limits>
#include <locale>
#include <utility>

#include "bem/input/free_text.hpp"

namespace bem {
namespace {

constexpr std::string_view no_break_space = "\xC2\xA0";
constexpr std::size_t longest_header = 10'000;

// As "degrees_north", "(m)" and "[Pa]" are, and "Lat (deg)" is not.
bool is_unit_row_field(std::string_view field) {
  const std::vector<std::string> words = words_of(field);
  return words.empty() || field.front() == '(' || field.front() == '[' || words[0] == "pa" ||
         words[0] == "v" || (meaning_of(words[0]).axes.empty() && !meaning_of(field).units.empty());
}

// Three numbers in a row, with any separators and units.
bool holds_a_point(std::string_view text) {
  std::size_t run = 0;
  for (std::size_t start = 0, end = 0; start < text.size() && run < 3; start = end + 1) {
    end = std::min(text.find_first_of(" \t,;|\"", start), text.size());
    const std::string_view word = text.substr(start, end - start);
    if (!word.empty()) run = parse_number(word.substr(0, word.find_last_of("0123456789") + 1)) ? run + 1 : 0;
  }
  return run == 3;
}

// Joins what a separator within brackets has parted, as in "Depth (m, MSL)". Between blanks it also joins a
// unit to the name before it, as in "Lat deg".
std::vector<std::string> join_brackets(const std::vector<std::string_view>& words, char separator) {
  std::vector<std::string> names;
  bool open = false;
  for (const std::string_view word : words) {
    const auto is_unit = [](std::string_view text) { return !text.empty() && is_unit_row_field(text); };
    if (!names.empty() && (open || (separator == ' ' && is_unit(word) && !is_unit(names.back())))) {
      (names.back() += separator) += word;
    } else {
      names.emplace_back(word);
    }
    const std::size_t bracket = word.find_last_of("([)]");
    if (bracket != std::string_view::npos) open = word[bracket] == '(' || word[bracket] == '[';
  }
  return names;
}

}  // namespace

Table::Table(const Source& source, const Answers& answers, Needs needs, Test are_names, Test are_plain)
    : source_(source),
      answers_(&answers),
      shape_(find_shape(source, answers, needs)),
      records_(source, answers, shape_.dialect, shape_.has_comments) {
  Records ahead = records_;
  std::optional<Record> damaged;  // Since the last line of only words.
  std::vector<Record> points;
  while (ahead.next() && ahead->line < shape_.first_line) {
    const std::string text = ahead->is_comment ? comment_text(ahead->text) : std::string(ahead->text);
    if (!says_nothing(text))
      titles_.push_back({boost::replace_all_copy(text, no_break_space, " "), ahead->line, ahead->is_comment});
    if (ahead->is_comment) continue;
    // A load that lost a row would have the wrong length, but nothing would miss a point.
    if (needs.least_numbers > 1 && holds_a_point(ahead->text)) points.push_back(*ahead);
    if (may_be_damaged_row(*ahead)) {
      damaged = *ahead;
    } else if (ahead->numbers(dialect()) == 0) {
      damaged.reset();
    }
  }
  if (damaged) ask_about_lines(source, std::array{damaged->line}, damaged->text, "a title");
  first_ = *ahead;
  const bool counts_rows =
      needs.least_numbers == 1 && first_.fields[0] == "1" && ahead.next() && ahead->fields[0] == "2";
  has_row_labels_ = counts_rows || (first_.text.starts_with('"') && !first_.text.ends_with('"'));
  find_header(are_names, are_plain);
  for (const Record& point : points) {
    if (point.line != header_line_) ask_about_lines(source, std::array{point.line}, point.text, "a title");
  }
  numbered_ = names_.empty() && first_.counts_columns(0) && !answers.takes(first_.line);
  check_row();
}

bool Table::may_be_damaged_row(const Record& record) const {
  // pandas names its row labels "" or "Unnamed: 0".
  if (!dialect().real(record.fields[0]) && record.counts_columns(1) && record.filled() == columns())
    return false;
  const std::size_t numbers = record.numbers(dialect());
  return is_bare_numbers(record.text) || 2 * numbers > record.filled() ||
         (numbers != 0 && record.filled() == columns());
}

// One name for each column, or none. A header need not use the data's separator.
std::vector<std::string> Table::split_names(const Line& line) const {
  // Each run of two blanks or more is one tab.
  std::string tabbed;
  for (const char letter : line.text.substr(0, longest_header)) {
    if (!tabbed.empty() && std::isblank(letter, std::locale::classic()) &&
        std::isblank(tabbed.back(), std::locale::classic())) {
      tabbed.back() = '\t';
    } else {
      tabbed += letter;
    }
  }
  std::vector<std::string> labelled;
  const std::string_view text = line.text;
  for (const auto& [spelling, separator] : {std::pair(text, dialect().separator),
                                            {text, ';'},
                                            {text, '|'},
                                            {text, ','},
                                            {text, '\t'},
                                            {trim(tabbed), '\t'},
                                            {text, ' '}}) {
    Record record;
    std::vector<std::string_view>& fields = record.fields;
    split(spelling, separator, fields);
    // A row of units may have none for the last columns.
    const bool are_units = std::ranges::all_of(fields, is_unit_row_field);
    fields.resize(std::max(record.filled(), are_units ? std::min(fields.size(), columns()) : 0));
    std::vector<std::string> names = join_brackets(fields, separator);
    if (names.size() >= columns() && names.size() <= shape_.numeric.size()) return names;
    // R gives its row labels no name.
    if (labelled.empty() && names.size() + 1 == columns() && !line.is_comment && has_row_labels_) {
      names.insert(names.begin(), "");
      labelled = names;
    }
  }
  return labelled;
}

// The header is the last line that fits, with the row of units below it if there is one.
void Table::find_header(Test are_names, Test are_plain) {
  // numpy.savetxt writes a header as a comment, with the data's separator.
  const auto is_text = [&](const Line& line, const std::vector<std::string>& names) {
    const char separator = dialect().separator;
    return are_plain == nullptr || !are_plain(names) ||
           (columns() > 1 && separator != ' ' && line.text.find(separator) == std::string::npos);
  };
  std::vector<std::string> units;
  std::size_t units_at = 0;
  bool adjacent = true;  // Only comments lie between this line and the data.
  for (std::size_t at = titles_.size(); at-- > 0;) {
    const Line line = titles_[at];
    const std::vector<std::string> names = split_names(line);
    const auto count = [&](const auto& test) {
      return static_cast<std::size_t>(std::ranges::count_if(names, test));
    };
    const std::size_t numbers =
        count([&](const std::string& name) { return dialect().value(name).has_value(); });
    const bool known = are_names(names);
    const bool by_blanks =
        line.text.find_first_of(",;|\t") == std::string::npos && dialect().separator != ' ';
    const bool is_header =
        !names.empty() &&
        (known || (adjacent && (line.is_comment ? !is_text(line, names) : !by_blanks || columns() == 1)));
    adjacent = adjacent && line.is_comment;
    if (!is_header || (line.is_comment && numbers != 0)) continue;
    const bool are_units =
        2 * count([](const std::string& name) { return is_unit_row_field(name); }) > names.size();
    if (units.empty() && are_units && at > 0 && split_names(titles_[at - 1]).size() == names.size()) {
      units = names;
      units_at = at;
      adjacent = true;
      continue;
    }
    names_ = names;
    for (std::size_t i = 0; i < std::min(units.size(), names.size()); ++i)
      names_[i] += units[i].empty() ? "" : ' ' + units[i];
    shape_.columns = names.size();
    header_line_ = line.number;
    if (!units.empty()) titles_.erase(titles_.begin() + static_cast<std::ptrdiff_t>(units_at));
    titles_.erase(titles_.begin() + static_cast<std::ptrdiff_t>(at));
    return;
  }
}

bool Table::has_used_numbers(const Record& record) const {
  const auto is_number = [&](std::size_t column) {
    return dialect().value(record.fields[column]).has_value();
  };
  const auto is_cell = [&](std::size_t column) {
    return is_number(column) || means_no_data(record.fields[column]);
  };
  return record.filled() <= columns() && record.fields.size() >= columns() &&
         std::ranges::all_of(used_, is_cell) && std::ranges::any_of(used_, is_number);
}

void Table::check_row() const {
  if (row().filled() > columns() || row().fields.size() < columns()) {
    source_.fail(line(),
                 "{} has {} fields, but the table has {} columns; mend it, or give --skip-lines {}:{}",
                 quote(row().text), row().filled(), columns(), source_.name, line());
  }
  if (row().has_open_quote && !answers_->takes(line())) {
    source_.fail(line(),
                 "a quote in {} is not closed before the next row; close it, or give --take-lines {}:{}",
                 quote(row().text), source_.name, line());
  }
}

bool Table::next_row() {
  started_ = true;
  while (records_.next()) {
    if (!row().is_comment) {
      if (line() < shape_.first_line) continue;
      check_row();
      return true;
    }
    if (line() > header_line_ && has_used_numbers(row())) {
      if (doubtful_lines_.empty()) first_doubtful_ = row().text;
      doubtful_lines_.push_back(line());
    }
    // The comments above the first row are known already.
    if (line() > shape_.first_line) titles_.push_back({comment_text(row().text), line(), true});
  }
  if (!doubtful_lines_.empty()) ask_about_lines(source_, doubtful_lines_, first_doubtful_, "a comment");
  return false;
}

double Table::number(std::size_t column) const {
  if (means_no_data(field(column))) return std::numeric_limits<double>::quiet_NaN();
  const auto value = dialect().real(field(column));
  if (!value) {
    source_.fail(line(), "{} is not a plain number with a decimal {}; mend it, or give --skip-lines {}:{}",
                 quote(field(column)), dialect().decimal == '.' ? "point" : "comma", source_.name, line());
  }
  return *value;
}

}  // namespace bem
