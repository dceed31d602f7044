#include "bem/input/free_text.hpp"

#include <fmt/ranges.h>

#include <algorithm>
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

struct Differences {
  bool plan = false;
  bool height = false;
  bool sign = false;
};

Differences compare(const Convention& convention, const Meaning& meaning) {
  const auto names = [&](const Unit& unit) { return std::ranges::count(meaning.units, unit) != 0; };
  const bool names_both = names(convention.plan) && names(convention.height);
  const bool is_of_heights = meaning.axes == std::vector{2};
  Differences found;
  for (const Unit& unit : meaning.units) {
    if (names_both && (unit == convention.plan || unit == convention.height)) continue;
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
  return found;
}

// The options that would state what this line speaks of.
std::vector<std::string> options_for(const Convention& convention, const Meaning& meaning) {
  const Differences differences = compare(convention, meaning);
  std::vector<std::string> options;
  if (meaning.axes.size() > 1 && !convention.states_order)
    options.push_back(fmt::format("{} X,Y,Z", convention.columns_option));
  if (differences.plan && !convention.states_plan) options.emplace_back("--units UNIT");
  if (differences.height && !convention.states_height) options.emplace_back("--height-units UNIT");
  if (differences.sign && !convention.states_sign) options.emplace_back("--vertical depth|height");
  return options;
}

}  // namespace

bool says_nothing(std::string_view text) {
  return text.find_first_not_of(" \t,;|\"-=_*#%~+", text.starts_with("sep=") ? 4 : 0) ==
         std::string_view::npos;
}

bool differs_from(const Convention& convention, std::string_view text) {
  // Dates, times, apostrophes and the marks that frame a title are no factors, ticks or signs.
  static const std::regex plain(
      R"([0-9]+[-/.:][0-9]+[-/.:][0-9]+|[0-9]+:[0-9]+|'(?=[a-z])|^[-*= ]{2,}|[-*= ]{2,}$)");
  const Meaning meaning = words_meaning(text);
  const auto [plan, height, sign] = compare(convention, meaning);
  const std::string start(text.substr(0, longest_quote));
  return plan || height || sign || meaning.says_negative || meaning.says_scaled ||
         text.size() > longest_quote || !factor_in(std::regex_replace(start, plain, "_")).empty();
}

void check_nothing_is_dropped(const Source& source, const Answers& answers, std::span<const Line> lines,
                              const Convention& convention) {
  if (convention.is_fully_stated() && convention.states_order) return;
  for (const Line& line : lines) {
    const std::vector<std::string> options = options_for(convention, words_meaning(line.text));
    if (options.empty()) continue;
    const bool is_skipped = holds(answers.skipped, line.number);
    const bool has_options = convention.is_surface || (options.size() == 1 && options[0].ends_with("X,Y,Z"));
    source.fail(line.number,
                "{} is not read, and names columns, a unit or a sign; say that in a header with one name for "
                "each column, such as x (m),y (m),depth (m){}{}",
                quote(line.text, longest_quote),
                has_options ? fmt::format(", or give {}", fmt::join(options, " ")) : ", and remove this line",
                has_options && !is_skipped && !answers.ignores_text
                    ? fmt::format(" --ignore-text {}", source.name)
                    : "");
  }
}

void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                const Convention& convention, std::size_t header_line, std::vector<std::string>& account) {
  check_nothing_is_dropped(source, answers, lines, convention);
  std::vector<Line> rest(lines.begin(), lines.end());
  const auto texts = texts_of(lines);
  if (convention.is_fully_stated() && std::distance(texts.begin(), texts.lower_bound(header_line)) == 1) {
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
