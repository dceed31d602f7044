#include "bem/input/load_names.hpp"

#include <algorithm>
#include <regex>

#include "bem/input/names.hpp"

namespace bem {
namespace {

constexpr std::size_t longest_name = 200;

struct Name {
  std::string change;              // A sign or a factor.
  std::vector<std::string> units;  // Those that are a multiple of another.
  std::size_t words = 0;           // Between blanks. Parts, numbers and plain units do not count.
};

bool matches(const std::string& word, const std::regex& pattern) { return std::regex_match(word, pattern); }

Name parse(std::string_view text) {
  static const std::regex change(
      R"(^[ "]*(-|−|–)|[ (\[,=](-|−|–)(?! +[a-z0-9])|\*|×|·|\^|/ *[0-9]|\+ *[0-9]| - +[0-9]|)"
      R"([^a-z]x ?[0-9]|^x ?10+$|[0-9]e[-+]?[0-9]|[(\[] *(10+|0\.0*1) *[a-z]*[)\]]|\b(in|of) +[0-9])",
      std::regex::icase);
  static const std::regex changing(
      "neg(ative|ated)?|minus|signs?|reversed|inverted|flipped|conj(ugated?)?|times|scaled?|factor|"
      "multiplied|divided");
  static const std::regex multiple(
      R"((?:^|[^a-z])((?:[kmhgcdnu]|µ|μ|kilo|milli|micro|mega)(?:pa|pascals?|v|volts?)|[mk]?bars?|dbar|psi|atm|[kcm]m|ft|feet|%)(?![a-z0-9]))",
      std::regex::icase);
  static const std::regex filler("re|im|real.*|reel.*|imag.*|part|of|in|pa|pascals?|v|volts?|m|k?hz|[0-9]+");
  const std::string name(text.substr(0, longest_name));
  Name parsed;
  if (std::smatch match; std::regex_search(name, match, change)) parsed.change = trim(match.str());
  for (std::sregex_iterator each(name.begin(), name.end(), multiple), end; each != end; ++each)
    parsed.units.push_back(each->str(1));
  std::vector<std::string_view> pieces;
  split(text, ' ', pieces);
  for (const std::string_view piece : pieces) {
    const std::vector<std::string> words = words_of(piece.substr(0, longest_name));
    const auto sign = std::ranges::find_if(words, [](const auto& word) { return matches(word, changing); });
    if (sign != words.end()) parsed.change = *sign;
    if (std::ranges::all_of(words, [](const auto& word) { return matches(word, filler); })) continue;
    // A bracket after a name holds a unit, and this one is not known.
    if (parsed.words != 0 && (piece.front() == '(' || piece.front() == '[')) parsed.units.emplace_back(piece);
    ++parsed.words;
  }
  return parsed;
}

}  // namespace

bool is_plain_name(std::string_view name) {
  const Name parsed = parse(name);
  return parsed.words <= 1 && parsed.change.empty() && parsed.units.empty();
}

void check_load_names(const Source& source, const Table& table, std::span<const LoadColumns> loads,
                      bool passes_words) {
  if (table.names().empty()) return;
  const auto check = [&](std::size_t column) {
    const std::string shown = quote(table.names()[column], longest_name);
    const Name name = parse(table.names()[column]);
    // Among x1 to x12 it is a number.
    if (!name.change.empty() && !(loads.size() > 1 && name.change.starts_with('x'))) {
      source.fail(
          table.header_line(),
          "{} in the column {} may be a sign or a factor, and none is applied; convert the numbers if "
          "it is, and give the column a plain name",
          quote(name.change), shown);
    }
    if (!passes_words && (name.words > 2 || !name.units.empty())) {
      source.fail(
          table.header_line(),
          "the column {} may state a unit, a factor, a sign or an order, and none is applied; give it a "
          "plain name, or give --ignore-text {} to take its numbers as they are",
          shown, source.name);
    }
  };
  for (const LoadColumns& load : loads) {
    if (load.imaginary &&
        parse(table.names()[load.real]).units != parse(table.names()[*load.imaginary]).units) {
      source.fail(table.header_line(),
                  "the parts {} and {} may differ in their unit; convert one, and name them alike",
                  quote(table.names()[load.real]), quote(table.names()[*load.imaginary]));
    }
    check(load.real);
    if (load.imaginary) check(*load.imaginary);
  }
}

}  // namespace bem
