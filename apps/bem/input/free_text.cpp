#include "bem/input/free_text.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <locale>
#include <map>
#include <regex>

namespace bem {
namespace {

constexpr std::size_t longest_quote = 400;

[[noreturn]] void refuse(const Source& source, std::size_t line, std::string_view what,
                         std::string_view option) {
  source.fail(
      line,
      "{} is not read, and may state a unit, a factor, a sign, an order or a no-data marker; put what "
      "matters in a header or an option, and give --ignore-text {}{}{}",
      what, source.name, option.empty() ? "" : " for all of the file's text, or ", option);
}

// A grid's reader may list a line twice.
std::map<std::size_t, std::string_view> texts_of(std::span<const Line> lines) {
  std::map<std::size_t, std::string_view> texts;
  for (const Line& line : lines) {
    if (!says_nothing(line.text)) texts.emplace(line.number, line.text);
  }
  return texts;
}

// What `meaning` gives otherwise than the convention.
Stated compare(const Convention& convention, const Meaning& meaning) {
  const bool is_of_heights = meaning.axes == std::vector{2};
  Stated found;
  for (const Unit& unit : meaning.units) {
    // "Depths in feet" says nothing of x and y, if the heights are in feet.
    const bool is_heights_own = unit == convention.height && (is_of_heights || convention.plan.is_degrees());
    found.plan = found.plan || (unit != convention.plan && !is_heights_own);
    found.height = found.height || (unit != convention.height && !unit.is_degrees());
  }
  if (meaning.positive != Vertical::unstated) {
    found.sign = (meaning.positive == Vertical::depth) != convention.is_depth;
  } else if (meaning.says_depth || meaning.says_below) {
    found.sign = !convention.is_depth && !convention.is_never_positive;
  } else {
    found.sign = meaning.says_height && convention.is_depth;
  }
  found.sign = found.sign || (meaning.says_negative && std::ranges::count(meaning.axes, 2) != 0);
  const auto x = std::ranges::find(meaning.axes, 0);
  const auto y = std::ranges::find(meaning.axes, 1);
  found.order = x != meaning.axes.end() && y != meaning.axes.end() && (y < x) != convention.y_first;
  return found;
}

bool says(std::string_view text, const std::regex& pattern) {
  text = text.substr(0, longest_quote);
  return std::regex_search(text.begin(), text.end(), pattern);
}

// The options that would state what this line speaks of.
std::vector<std::string> options_for(const Convention& convention, std::string_view text,
                                     const Meaning& meaning) {
  static const std::regex region("north[ -]east", std::regex::icase);
  const bool names_region = meaning.axes.size() == 2 && convention.stated.order && says(text, region);
  const bool is_header =
      (meaning.axes.size() > 1 && !names_region) || (meaning.axes.empty() && meaning.unknown.empty() &&
                                                     text.find_first_of(",;|\t(") != std::string_view::npos);
  const Stated& known = is_header ? convention.by_option : convention.stated;
  static const std::regex minus_z("(^|[ ,;|\t(])-(z|depth|elev|height)", std::regex::icase);
  Stated differs = compare(convention, meaning);
  differs.sign = differs.sign || says(text, minus_z);
  std::vector<std::string> options;
  if (meaning.axes.size() > 1 && !known.order && (differs.order || !convention.stated.order))
    options.push_back(fmt::format("{} X,Y,Z", convention.columns_option));
  if (differs.plan && !known.plan) options.emplace_back("--units UNIT");
  if (differs.height && !known.height) options.emplace_back("--height-units UNIT");
  if (differs.sign && !known.sign) options.emplace_back("--vertical depth|height");
  return options;
}

// As "longitude positive west" and the units "W,N,m" do, and "West Bay" does not.
bool reverses_an_axis(const Convention& convention, std::string_view text, const Meaning& meaning) {
  static const std::regex direction("positive|westing|southing", std::regex::icase);
  const auto is_letter = [](const std::string& word) { return word.size() == 1; };
  return meaning.says_west_or_south &&
         (says(text, direction) ||
          (convention.plan.is_degrees() && (std::ranges::count(meaning.units, degrees) != 0 ||
                                            std::ranges::all_of(meaning.unknown, is_letter))));
}

void check_nothing_is_dropped(const Source& source, const Answers& answers, std::span<const Line> lines,
                              const Convention& convention) {
  // Files that were joined repeat their header.
  Lines above(source);
  std::optional<std::string_view> header;
  while (above.number() < convention.header_line && (header = above.next_of_any_kind())) continue;
  for (const Line& line : lines) {
    if (header && comment_text(line.text) == comment_text(*header)) continue;
    const Meaning meaning = words_meaning(line.text);
    if (reverses_an_axis(convention, line.text, meaning)) {
      source.fail(
          line.number,
          "{} is not read, and may count x or y the other way; convert the file, so that x grows to the "
          "east and y to the north, and remove this line",
          quote(line.text, longest_quote));
    }
    const std::vector<std::string> options = options_for(convention, line.text, meaning);
    if (options.empty()) continue;
    const bool is_passed_over = holds(answers.skipped, line.number) || answers.ignores_text;
    const bool has_options = convention.is_surface || (options.size() == 1 && options[0].ends_with("X,Y,Z"));
    source.fail(line.number,
                "{} is not read, and names columns, a unit or a sign; say that in one header with a name for "
                "each column, such as x (m),y (m),depth (m){}{}",
                quote(line.text, longest_quote),
                has_options ? fmt::format(", or give {}", fmt::join(options, " ")) : ", and remove this line",
                has_options && !is_passed_over ? fmt::format(" --ignore-text {}", source.name) : "");
  }
}

}  // namespace

bool says_nothing(std::string_view text) {
  return text.find_first_not_of(" \t,;|\"-=_*#%~+", text.starts_with("sep=") ? 4 : 0) ==
         std::string_view::npos;
}

bool differs_from(const Convention& convention, std::string_view text) {
  // A title has dates and counts too, so a number is a factor only beside an operator or as a fraction.
  static const std::regex factor(
      R"((^|[^a-z])(x|times|by) ?10+([^0-9]|$)|[^*]\* *[0-9]|[0-9] *\*[^*]|×|÷|[a-z)] ?/ ?10+([^0-9/]|$)|(^|[^0-9.])(0\.0*1|1e-?[0-9])([^0-9]|$)|)"
      R"((\b(in|of) |[(\[])10+ *[a-z]|[a-z] ?\+ ?[0-9.]+ *[)\]]|(^|[(\[,;] ?)-[a-z]|(above|below|from) (the )?(sea ?)?(bed|floor|bottom))",
      std::regex::icase);
  const Meaning meaning = words_meaning(text);
  const Stated differs = compare(convention, meaning);
  return differs.plan || differs.height || differs.sign || meaning.says_negative || meaning.says_scaled ||
         text.size() > longest_quote || says(text, factor);
}

std::vector<Line> skipped_text(const Source& source, const Answers& answers) {
  std::vector<Line> found;
  if (answers.skipped.empty()) return found;
  const auto is_letter = [](char c) { return c < 0 || std::isalpha(c, std::locale::classic()); };
  for (Lines lines(source); const auto text = lines.next_of_any_kind();) {
    if (holds(answers.skipped, lines.number()) && std::ranges::any_of(*text, is_letter))
      found.push_back({std::string(*text), lines.number()});
  }
  return found;
}

void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                const Convention& convention, std::vector<std::string>& account) {
  check_nothing_is_dropped(source, answers, skipped_text(source, answers), convention);
  check_nothing_is_dropped(source, answers, lines, convention);
  std::vector<Line> rest(lines.begin(), lines.end());
  const auto texts = texts_of(lines);
  if (convention.is_fully_stated() &&
      std::distance(texts.begin(), texts.lower_bound(convention.header_line)) == 1) {
    const auto [number, title] = *texts.begin();
    // A quoted cell may run over several lines.
    if (title.find_first_of("\r\n") == std::string_view::npos && !differs_from(convention, title)) {
      account.push_back(
          fmt::format("line {} taken for a title, and not read: {}", number, quote(title, title.size())));
      std::erase_if(rest, [&](const Line& line) { return line.number == texts.begin()->first; });
    }
  }
  check_text(source, answers, rest, account);
}

void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                std::vector<std::string>& account) {
  const auto texts = texts_of(lines);
  if (texts.empty()) return;
  std::vector<std::size_t> numbers(texts.size());
  std::ranges::transform(texts, numbers.begin(), [](const auto& text) { return text.first; });
  const std::span shown = std::span(numbers).first(std::min(numbers.size(), most_lines_in_a_message));
  if (!answers.ignores_text) {
    refuse(source, numbers[0], quote(texts.begin()->second, longest_quote),
           fmt::format("--skip-lines {}:{}", source.name, list_lines(shown)));
  }
  account.push_back("lines ignored as text: " + list_lines(numbers));
  for (const std::size_t number : shown)
    account.push_back(fmt::format("  line {}: {}", number, quote(texts.at(number), longest_quote)));
}

void check_further_column(const Source& source, const Answers& answers, const Line& name, bool is_harmless,
                          std::string_view option, std::vector<std::string>& account) {
  const std::string column = "the column " + quote(name.text, longest_quote);
  if (!is_harmless && !answers.ignores_text) refuse(source, name.number, column, option);
  account.push_back(column + " is not read");
}

}  // namespace bem
