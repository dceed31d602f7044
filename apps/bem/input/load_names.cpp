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

const std::regex& sign_pattern() {
  static const std::regex sign(
      R"((^|[ (\[,;="])(-|−|–)[a-z(]|(^|[^a-z])(neg(ative|ated)?|minus|signs?|reversed|inverted|flipped|conj(ugated?)?)(?![a-z]))",
      std::regex::icase);
  return sign;
}

Name parse(std::string_view text) {
  static const std::regex factor(
      R"(^ *(-|−|–)|\*|×|÷|10\^|/ *[0-9]|\+ *[0-9]|[ (\[]- *[0-9](?![0-9.]* ?k?hz)|^[0-9.]+(?![0-9.]| ?k?hz) ?[a-z]|[ (\[]x ?[0-9]|)"
      R"((^|_)x100+|[0-9]x\b|[0-9]e[-+]?[0-9]|[(\[] *(10+|0\.0*1) *[a-z]*[)\]]|\b(in|of) +[0-9]|)"
      R"((^|[^a-z])(times|scaled?|factor|multiplied|divided)(?![a-z]))",
      std::regex::icase);
  static const std::regex multiple(
      R"((?:^|[^a-z])((?:[kmhgcdnu]|µ|μ|kilo|milli|micro|mega|hecto)(?:pa|pascals?|v|volts?|bars?)|bars?|psi|atm|%|percent)(?![a-z0-9]))",
      std::regex::icase);
  // Those of "Re(p)" hold the name, and others a unit.
  static const std::regex part(R"(\b(re|im|real|imag)\w* ?[(\[]([^()\[\]]*)[)\]])", std::regex::icase);
  static const std::regex bracket(R"([(\[]([^)\]]*)[)\]]?)");
  static const std::regex filler("re|im|real.*|reel.*|imag.*|part|of|in|pa|pascals?|v|volts?|m|k?hz|[0-9]+");
  const auto is_filler = [](std::string_view piece) {
    return std::ranges::all_of(words_of(piece),
                               [](const auto& word) { return std::regex_match(word, filler); });
  };
  const std::string name(text.substr(0, longest_name));
  Name parsed{.words = text.size() > longest_name ? text.size() : 0};
  if (std::smatch match;
      std::regex_search(name, match, sign_pattern()) || std::regex_search(name, match, factor))
    parsed.change = trim(match.str());
  const std::string opened = std::regex_replace(name, part, "$1 $2 ");
  for (std::sregex_iterator each(opened.begin(), opened.end(), bracket), end; each != end; ++each) {
    if (!is_filler(each->str(1))) parsed.units.push_back(each->str(1));
  }
  const std::string rest = std::regex_replace(opened, bracket, " ");
  for (std::sregex_iterator each(rest.begin(), rest.end(), multiple), end; each != end; ++each)
    parsed.units.push_back(each->str(1));
  for (const Unit& unit : words_meaning(rest).units) {
    if (unit != metres && !unit.is_degrees()) parsed.units.push_back(unit.name);
  }
  std::vector<std::string_view> pieces;
  split(rest, ' ', pieces);
  parsed.words += pieces.size() - std::ranges::count_if(pieces, is_filler);
  return parsed;
}

}  // namespace

bool names_a_sign(std::string_view text) {
  text = text.substr(0, longest_name);
  return std::regex_search(text.begin(), text.end(), sign_pattern());
}

bool is_plain_name(std::string_view name, std::size_t most_words) {
  const Name parsed = parse(name);
  return parsed.words <= most_words && parsed.change.empty() && parsed.units.empty();
}

void check_load_names(const Source& source, const Table& table, std::span<const LoadColumns> loads,
                      bool passes_words) {
  if (table.names().empty()) return;
  const auto check = [&](std::size_t column) {
    const std::string shown = quote(table.names()[column], longest_name);
    const Name name = parse(table.names()[column]);
    if (!name.change.empty()) {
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
