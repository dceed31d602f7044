#include "bem/input/text.hpp"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <boost/nowide/utf/utf.hpp>
#include <charconv>
#include <utility>

namespace bem {
namespace {

constexpr std::string_view unicode_minus = "\xE2\x88\x92";

bool is_blank(char c) { return c == ' ' || c == '\t' || c == '\x1A'; }

std::optional<double> parse_plain(std::string_view text) {
  double value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || end != text.data() + text.size()) return std::nullopt;
  return value;
}

// "1,234" is either a thousand or one and a bit. "0,234", "1234,567" and "1,23" are not thousands.
bool could_mark_thousands(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_of("0123456789,"), text.size()));
  const std::size_t comma = text.find(',');
  return comma >= 1 && comma <= 3 && text.front() != '0' && text.size() == comma + 4;
}

}  // namespace

bool holds(std::span<const LineRange> ranges, std::size_t line) {
  return std::ranges::any_of(ranges,
                             [&](LineRange range) { return range.first <= line && line <= range.last; });
}

Lines::Lines(const Source& source, std::span<const LineRange> skipped)
    : rest_(source.bytes), skipped_(skipped) {
  if (rest_.starts_with("\xEF\xBB\xBF")) rest_.remove_prefix(3);
}

// A spreadsheet's error, such as #N/A or #DIV/0!, starts a row of data and not a comment.
bool is_comment(std::string_view line) {
  line = trim(line);
  const std::string_view word = line.substr(0, line.find_first_of(" \t,;|"));
  const bool is_error = word == "#N/A" || (word.size() > 2 && (word.back() == '!' || word.back() == '?'));
  return line.front() == '%' || (line.front() == '#' && !is_error);
}

std::string comment_text(std::string_view line) {
  line = trim(line);
  return std::string(line.substr(std::min(line.find_first_not_of("#% "), line.size())));
}

std::optional<std::string_view> Lines::next(std::vector<Line>* comments) {
  while (const auto line = next_of_any_kind()) {
    if (!is_comment(*line)) return line;
    if (comments != nullptr && !comment_text(*line).empty())
      comments->push_back({comment_text(*line), number_, true});
  }
  return std::nullopt;
}

std::optional<std::string_view> Lines::next_of_any_kind() {
  while (!rest_.empty()) {
    const auto* const end = std::ranges::find_if(rest_, [](char c) { return c == '\n' || c == '\r'; });
    std::string_view line(rest_.begin(), end);
    rest_.remove_prefix(line.size());
    rest_.remove_prefix(rest_.starts_with("\r\n") ? 2 : std::min<std::size_t>(1, rest_.size()));
    ++number_;
    if (trim(line).empty() || holds(skipped_, number_)) continue;
    // Tabs stay, because each one ends a field.
    while (line.back() != '\t' && is_blank(line.back())) line.remove_suffix(1);
    return line;
  }
  return std::nullopt;
}

std::optional<std::string_view> Lines::take(std::size_t count) {
  if (count > rest_.size()) return std::nullopt;
  const std::string_view bytes = rest_.substr(0, count);
  rest_.remove_prefix(count);
  return bytes;
}

void require_text(const Source& source) {
  if (source.bytes.substr(0, 4096).find('\0') != std::string_view::npos) {
    source.fail(
        0,
        "this is UTF-16, compressed or binary data; save text as plain UTF-8 or ASCII, convert a mesh with "
        "`meshio convert -o gmsh`, and a raster with `gdal_translate -of AAIGrid`");
  }
}

std::string_view trim(std::string_view text) {
  while (!text.empty() && is_blank(text.front())) text.remove_prefix(1);
  while (!text.empty() && is_blank(text.back())) text.remove_suffix(1);
  return text;
}

std::string lower_case(std::string_view text) {
  return boost::to_lower_copy(std::string(text), std::locale::classic());
}

std::string quote(std::string_view text, std::size_t longest) {
  std::string shown;
  const auto* next = text.begin();
  while (next != text.end() && std::cmp_less(next - text.begin(), longest)) {
    const auto* const first = next;
    const auto code = boost::nowide::utf::utf_traits<char>::decode(next, text.end());
    // Controls, odd blanks and marks that cannot be seen would hide what is wrong.
    const bool is_hidden =
        code < ' ' || (code > '~' && code <= 0xAD) || (code >= 0x2000 && code <= 0x206F) || code == 0xFEFF;
    if (!boost::nowide::utf::is_valid_codepoint(code)) next = first + 1;
    shown += is_hidden || !boost::nowide::utf::is_valid_codepoint(code) ? "?" : std::string_view(first, next);
  }
  return '"' + shown + (next != text.end() ? "...\"" : "\"");
}

bool split(std::string_view line, char separator, std::vector<std::string_view>& fields) {
  fields.clear();
  const bool by_blanks = separator == ' ';
  std::size_t start = 0;
  bool quoted = false;
  bool has_quotes = false;  // Only a field that starts with one has, so that 6" is no quote.
  for (std::size_t at = 0; at <= line.size(); ++at) {
    if (at < line.size()) {
      if (line[at] == '"') {
        has_quotes = has_quotes || trim(line.substr(start, at - start)).empty();
        quoted = has_quotes && !quoted;
      }
      if (quoted || !(by_blanks ? is_blank(line[at]) : line[at] == separator)) continue;
    }
    std::string_view field = trim(line.substr(start, at - start));
    start = at + 1;
    has_quotes = false;
    if (by_blanks && field.empty()) continue;
    if (field.size() >= 2 && field.front() == '"' && field.back() == '"') {
      field = trim(field.substr(1, field.size() - 2));
    }
    fields.push_back(field);
  }
  return !quoted;
}

bool means_no_data(std::string_view field) {
  if (field.empty()) return true;
  if (field.back() >= '0' && field.back() <= '9') return false;
  const std::string word = lower_case(field);
  return word == "na" || word == "n/a" || word == "#n/a" || word == "null" || word == "none" || word == "-" ||
         word == "--" || word == "nodata";
}

std::optional<double> parse_number(std::string_view text) {
  if (const auto value = parse_plain(text)) return value;
  if (text.starts_with('+') && !text.starts_with("+-")) text.remove_prefix(1);
  std::string copy(text);
  boost::replace_all(copy, unicode_minus, "-");
  std::ranges::replace_if(
      copy, [](char c) { return c == 'd' || c == 'D'; }, 'e');
  return parse_plain(copy);
}

std::optional<std::complex<double>> parse_complex(std::string_view text) {
  if (text.starts_with('(') && text.ends_with(')')) text = text.substr(1, text.size() - 2);
  if (!text.ends_with('j') && !text.ends_with('i')) return std::nullopt;
  text.remove_suffix(1);
  if (const auto imaginary = parse_number(text)) return std::complex<double>(0, *imaginary);
  for (std::size_t sign = 1; sign < std::min<std::size_t>(text.size(), 64); ++sign) {
    if (text[sign] != '+' && text[sign] != '-') continue;
    const auto real = parse_number(text.substr(0, sign));
    const auto imaginary = parse_number(text.substr(sign));
    if (real && imaginary) return std::complex<double>(*real, *imaginary);
  }
  return std::nullopt;
}

std::optional<double> parse_with_comma(std::string_view text) {
  std::string copy(text);
  std::ranges::replace(copy, ',', '.');
  return parse_number(copy);
}

bool Numbers::resembles(std::string_view text) { return parse_with_comma(text).has_value(); }

double Numbers::parse(std::string_view text, std::size_t line) {
  const bool has_comma = text.find(',') != std::string_view::npos;
  const auto value = has_comma ? parse_with_comma(text) : parse_number(text);
  if (!value) {
    source_.fail(line, "{} is not a plain number; remove any units and thousands separators", quote(text));
  }
  if (has_comma) {
    if (comma_line_ == 0) {
      comma_line_ = line;
      first_with_comma_ = text;
    }
    comma_is_decimal_ = comma_is_decimal_ || !could_mark_thousands(text);
  } else if (point_line_ == 0 && text.find('.') != std::string_view::npos) {
    point_line_ = line;
  }
  if (comma_line_ != 0 && point_line_ != 0) {
    source_.fail(line,
                 "numbers have a comma (line {}) and a point (line {}); use one decimal mark and no "
                 "thousands separators",
                 comma_line_, point_line_);
  }
  return *value;
}

void Numbers::finish() const {
  if (comma_line_ != 0 && !comma_is_decimal_) {
    source_.fail(comma_line_, "the comma in {} could mark decimals or thousands; save with decimal points",
                 quote(first_with_comma_));
  }
}

}  // namespace bem
