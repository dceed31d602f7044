#include "bem/input/table.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <limits>
#include <regex>
#include <utility>

#include "bem/input/names.hpp"

namespace bem {
namespace {

constexpr std::size_t most_title_lines = 1000;
constexpr std::string_view no_break_space = "\xC2\xA0";
constexpr std::size_t longest_header = 10'000;

// As "degrees_north", "(m)" and "[Pa]" are, and "Lat (deg)" is not.
bool is_unit_row_field(std::string_view field) {
  const std::vector<std::string> words = words_of(field);
  return words.empty() || field.front() == '(' || field.front() == '[' || words[0] == "pa" ||
         (meaning_of(words[0]).axes.empty() && !meaning_of(field).units.empty());
}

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
  const auto no_comma_between = [](std::string_view a, std::string_view b) {
    return !a.ends_with(',') && !b.starts_with(',');
  };
  if (words.size() > 1 && std::ranges::adjacent_find(words, no_comma_between) == words.end()) return ',';
  std::vector<std::string_view> cells;
  split(line, '\t', cells);
  // Tabs that line columns up come in runs or mixed with spaces, and are only blanks.
  if (words.size() > 1 && std::ranges::all_of(words, Numbers::resembles)) {
    return cells.size() == words.size() ? '\t' : ' ';
  }
  if (cells.size() > 1) return '\t';
  return line.find(',') != std::string_view::npos ? ',' : ' ';
}

// Joins a unit to the name before it, as in "Lat deg Depth (m below MSL)".
std::vector<std::string> join_brackets(const std::vector<std::string_view>& words) {
  std::vector<std::string> names;
  bool open = false;
  for (const std::string_view word : words) {
    const auto is_unit = [](std::string_view text) { return !text.empty() && is_unit_row_field(text); };
    if (!names.empty() && (open || (is_unit(word) && !is_unit(names.back())))) {
      (names.back() += ' ') += word;
    } else {
      names.emplace_back(word);
    }
    const std::size_t bracket = word.find_last_of("([)]");
    if (bracket != std::string_view::npos) open = word[bracket] == '(' || word[bracket] == '[';
  }
  return names;
}

}  // namespace

Table::Table(const Source& source, std::size_t least_numbers, Test is_name, Test is_number)
    : source_(source), lines_(source), numbers_(source) {
  require_text(source);
  Line previous;
  for (std::size_t titles = 0; titles < most_title_lines; ++titles) {
    Lines ahead = lines_;
    const auto line = ahead.next(&titles_);
    if (!line) break;
    const bool is_data = starts_data(*line, least_numbers, is_number);
    // pandas leaves the name of its row labels empty.
    if (is_data && !(fields_[0].empty() && counts_columns(1))) {
      columns_ = filled(fields_);
      std::vector<std::string_view> second;
      split(ahead.next().value_or(""), separator_, second);
      const bool counts_rows = least_numbers == 1 && fields_[0] == "1" && !second.empty() && second[0] == "2";
      has_row_labels_ = counts_rows || (line->starts_with('"') && !line->ends_with('"'));
      find_header(is_name, is_number);
      numbered_ = names_.empty() && counts_columns(0);
      return;
    }
    if (filled(fields_) > 0) {
      previous = {boost::replace_all_copy(std::string(*line), no_break_space, " "), ahead.number()};
      titles_.push_back(previous);
    }
    lines_ = ahead;
  }
  if (previous.number == 0) source.fail(0, "the file is empty");
  source.fail(previous.number,
              "found no row of plain numbers, without units or thousands separators, up to {}",
              quote(previous.text));
}

bool Table::counts_columns(std::size_t first) const {
  for (std::size_t column = first; column < filled(fields_); ++column) {
    if (fields_[column] != std::to_string(column - first)) return false;
  }
  return true;
}

bool Table::starts_data(std::string_view line, std::size_t least_numbers, Test is_number) {
  separator_ = guess_separator(line);
  split(line, separator_, fields_);
  const auto numbers = static_cast<std::size_t>(std::ranges::count_if(fields_, is_number));
  const auto gaps = static_cast<std::size_t>(std::ranges::count_if(fields_, means_no_data));
  const std::size_t words = fields_.size() - numbers - gaps;
  // As in `c7,1.5`, which is no title like "Survey 2026" if a header has been seen.
  const bool is_labelled = !titles_.empty() && (separator_ != ' ' || line.starts_with('"'));
  return numbers >= least_numbers && (numbers > words || numbers >= 3 || (words == 1 && is_labelled));
}

// One name for each column, or none. A header need not use the data's separator.
std::vector<std::string> Table::split_names(const Line& line) const {
  const std::string tabbed =
      std::regex_replace(line.text.substr(0, longest_header), std::regex("[ \t]{2,}"), "\t");
  std::vector<std::string> labelled;
  const std::string_view text = line.text;
  for (const auto& [spelling, separator] : {std::pair(text, separator_),
                                            {text, ';'},
                                            {text, '|'},
                                            {text, ','},
                                            {text, '\t'},
                                            {trim(tabbed), '\t'},
                                            {text, ' '}}) {
    std::vector<std::string_view> fields;
    split(spelling, separator, fields);
    fields.resize(filled(fields));
    std::vector<std::string> names =
        separator == ' ' ? join_brackets(fields) : std::vector<std::string>(fields.begin(), fields.end());
    if (names.size() >= columns_ && names.size() <= fields_.size()) return names;
    // R gives its row labels no name.
    if (labelled.empty() && names.size() + 1 == columns_ && !line.is_comment && has_row_labels_) {
      names.insert(names.begin(), "");
      labelled = names;
    }
  }
  return labelled;
}

// The header is the last line that fits, with the row of units below it if there is one.
void Table::find_header(Test is_name, Test is_number) {
  const auto damaged = [&](const Line& line) {
    source_.fail(line.number, "{} is neither a header nor a row of plain numbers", quote(line.text));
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
    const std::size_t numbers = count(is_number);
    const bool known = count([&](const std::string& name) { return !name.empty() && is_name(name); }) != 0;
    const bool by_blanks = line.text.find_first_of(",;|\t") == std::string::npos && separator_ != ' ';
    const bool is_header = !names.empty() && (known || (adjacent && !line.is_comment && !by_blanks) ||
                                              (adjacent && columns_ == 1));
    if (!line.is_comment && adjacent) {
      // A damaged first row must not pass for a header or a title.
      std::vector<std::string_view> words;
      split(line.text, guess_separator(line.text), words);
      if (numbers != 0 && !names[0].empty() && (!known || is_number(names[0])) && columns_ > 1 && !by_blanks)
        damaged(line);
      if (std::ranges::all_of(words, is_number)) damaged(line);
    }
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
    columns_ = names.size();
    header_line_ = line.number;
    if (!units.empty()) titles_.erase(titles_.begin() + static_cast<std::ptrdiff_t>(units_at));
    titles_.erase(titles_.begin() + static_cast<std::ptrdiff_t>(at));
    return;
  }
}

bool Table::next_row() {
  // The comments above the first row are known already.
  while (const auto text = lines_.next(std::exchange(started_, true) ? &titles_ : nullptr)) {
    split(*text, separator_, fields_);
    const std::size_t count = filled(fields_);
    if (count == 0) continue;
    if (count > columns_ || fields_.size() < columns_) {
      source_.fail(line(), "{} has {} fields, but the table has {} columns", quote(*text), count, columns_);
    }
    row_ = trim(*text);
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
