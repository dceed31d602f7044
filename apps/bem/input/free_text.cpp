#include "bem/input/free_text.hpp"

#include <algorithm>
#include <map>

namespace bem {
namespace {

constexpr std::size_t longest_quote = 400;

// As a rule does, and a spreadsheet's empty row or its "sep=;".
bool says_nothing(std::string_view text) {
  return text.find_first_not_of(" \t,;|\"-=_*#%~+", text.starts_with("sep=") ? 4 : 0) ==
         std::string_view::npos;
}

[[noreturn]] void refuse(const Source& source, std::size_t line, std::string_view what,
                         std::string_view option) {
  source.fail(
      line,
      "{} is not read, and may state a unit, a factor, a sign, an order or a no-data marker; put what "
      "matters in a header or an option, and give --ignore-text {}{}{}",
      what, source.name, option.empty() ? "" : " for all of the file's text, or ", option);
}

}  // namespace

void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                std::size_t full_header, std::vector<std::string>& account) {
  std::map<std::size_t, std::string_view> texts;
  for (const Line& line : lines) {
    if (!says_nothing(line.text)) texts.emplace(line.number, line.text);
  }
  if (std::distance(texts.begin(), texts.lower_bound(full_header)) == 1) {
    const auto [number, title] = *texts.begin();
    // A quoted cell may run over several lines.
    if (title.find_first_of("\r\n") == std::string_view::npos) {
      account.push_back(
          fmt::format("line {} taken for a title, and not read: {}", number, quote(title, title.size())));
      texts.erase(number);
    }
  }
  if (texts.empty()) return;
  std::vector<std::size_t> numbers(texts.size());
  std::ranges::transform(texts, numbers.begin(), [](const auto& text) { return text.first; });
  if (!answers.ignores_text) {
    numbers.resize(std::min(numbers.size(), most_lines_in_a_message));
    refuse(source, numbers[0], quote(texts.begin()->second, longest_quote),
           fmt::format("--skip-lines {}:{}", source.name, list_lines(numbers)));
  }
  account.push_back("lines ignored as text: " + list_lines(numbers));
}

void check_further_column(const Source& source, const Answers& answers, const Line& name,
                          std::string_view option) {
  if (!answers.ignores_text)
    refuse(source, name.number, "the column " + quote(name.text, longest_quote), option);
}

}  // namespace bem
