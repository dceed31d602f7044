#include "bem/input/records.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace bem {
namespace {

constexpr std::size_t most_lines_in_a_field = 100;
constexpr std::size_t longest_number = 400;
constexpr std::string_view digits = "0123456789";

// Takes the marks out of "1,234,567.5". "0,234", "1234,567" and "1,23" have no groups.
void ungroup(std::string& text, char decimal) {
  const std::size_t start = text.find_first_of(digits);
  std::size_t at = text.find_first_not_of(digits, start);
  if (at == std::string::npos || at - start > 3 || text[start] == '0' || text.find(decimal) < at) return;
  const char mark = text[at];
  if (mark != ' ' && mark != (decimal == '.' ? ',' : '.')) return;
  std::string joined = text;
  for (; at < joined.size() && joined[at] == mark; at += 3) {
    if (std::min(joined.find_first_not_of(digits, at + 1), joined.size()) != at + 4) return;
    joined.erase(at, 1);
  }
  if (at == joined.size() || joined[at] == decimal) text = joined;
}

}  // namespace

std::optional<double> Dialect::real(std::string_view cell) const {
  if (cell.size() > longest_number) return std::nullopt;
  if (decimal == '.' || cell.find('.') == std::string_view::npos) {
    if (const auto plain = parse_number(cell)) return plain;
  }
  std::string text(cell);
  for (const char* space : {"\xC2\xA0", "\xE2\x80\xAF"}) boost::replace_all(text, space, " ");
  ungroup(text, decimal);
  if (decimal == '.') return parse_number(text);
  return text.find('.') != std::string::npos || text.ends_with(',') ? std::nullopt : parse_with_comma(text);
}

std::optional<std::complex<double>> Dialect::value(std::string_view cell) const {
  if (const auto number = real(cell)) return *number;
  if (cell.size() > longest_number) return std::nullopt;
  std::string text(cell);
  for (const auto& [from, to] : {std::pair(" +", "+"), {" -", "-"}, {"+ ", "+"}, {"- ", "-"}})
    boost::replace_all(text, from, to);
  return parse_complex(text);
}

std::string list_lines(std::span<const std::size_t> lines) {
  std::string list;
  for (std::size_t first = 0, last = 0; first < lines.size(); first = ++last) {
    while (last + 1 < lines.size() && lines[last + 1] == lines[last] + 1) ++last;
    list += fmt::format("{}{}", first == 0 ? "" : ",", lines[first]);
    if (last != first) list += fmt::format("-{}", lines[last]);
  }
  return list;
}

void ask_about_lines(const Source& source, std::span<const std::size_t> lines, std::string_view text,
                     std::string_view other) {
  source.fail(lines.front(),
              "{0} could be a row of data or {1}; give --take-lines {2}:{3} or --skip-lines {2}:{3}",
              quote(text), other, source.name,
              list_lines(lines.first(std::min(lines.size(), most_lines_in_a_message))));
}

void refuse_answers(const Source& source, const Answers& answers) {
  if (answers.dialect.separator != 0 || answers.dialect.decimal != 0 || !answers.taken.empty())
    source.fail(0, "--separator, --decimal and --take-lines are for tables, and this is none");
}

std::size_t Record::filled() const {
  std::size_t count = fields.size();
  while (count > 0 && fields[count - 1].empty()) --count;
  return count;
}

std::size_t Record::numbers(const Dialect& dialect) const {
  return static_cast<std::size_t>(
      std::ranges::count_if(fields, [&](std::string_view cell) { return dialect.value(cell).has_value(); }));
}

bool Record::counts_columns(std::size_t first, std::size_t start) const {
  const std::size_t count = filled();
  for (std::size_t column = first; column < count; ++column) {
    if (fields[column] != std::to_string(start + column - first)) return false;
  }
  return count > first;
}

bool Records::next() {
  while (const auto text = lines_.next_of_any_kind()) {
    record_.text = *text;
    record_.line = lines_.number();
    record_.is_comment = has_comments_ && is_comment(*text) && !answers_->takes(record_.line);
    record_.has_open_quote = !split(*text, dialect_.separator, record_.fields);
    if (record_.has_open_quote && !record_.is_comment && !answers_->takes(record_.line)) close_quote();
    if (record_.filled() != 0) return true;
  }
  return false;
}

// A stray quote, or a ditto mark, must not swallow rows. So the quote stays open if a line could be one.
void Records::close_quote() {
  Lines ahead = lines_;
  Record part;
  for (std::size_t count = 0; count < most_lines_in_a_field; ++count) {
    const auto text = ahead.next_of_any_kind();
    if (!text) return;
    split(*text, dialect_.separator, part.fields);
    if (part.fields.size() >= record_.fields.size() && part.numbers(dialect_) >= record_.numbers(dialect_) &&
        part.numbers(dialect_) != 0)
      return;
    const std::string_view whole(record_.text.begin(), text->end());
    if (text->find('"') == std::string_view::npos || !split(whole, dialect_.separator, part.fields)) continue;
    record_ = {.text = whole, .line = record_.line, .fields = part.fields};
    lines_ = ahead;
    return;
  }
}

}  // namespace bem
