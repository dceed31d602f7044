#include "bem/input/unread.hpp"

#include <algorithm>
#include <regex>

#include "bem/input/remarks.hpp"
#include "bem/input/tokens.hpp"
#include "bem/lexicon/lengths.hpp"

namespace bem {
namespace {

constexpr std::size_t longest_ending = 5;  // In bytes.

// The words of an English dictionary that may be in a title, and begin as a length does in another language.
constexpr std::string_view false_friends =
    " brace braces bracket brackets brackish brass depart departs departure fade faded fades fit footage "
    "foothill foothills footings footnote footnotes footpath footprint lab pedestals pedestrian stop "
    "stopover stoppage stoppages stops verge verges ";

bool is_unread(const Token& token) {
  return token.word.size() > 2 && (is_unknown(token) || is_foreign_quantity(token.word));
}

bool is_english(const std::vector<Token>& tokens) {
  const auto is_known = [](const Token& token) {
    return token.word.size() > 2 && !token.is_number() && !is_unread(token);
  };
  return has_any(tokens, " the and with from was were this that after ") ||
         std::ranges::count_if(tokens, is_known) > std::ranges::count_if(tokens, is_unread) ||
         std::ranges::none_of(tokens, is_unread);
}

bool names_length(const std::string& word, bool metre) {
  return std::ranges::any_of(length_words(), [&](const LengthWord& name) {
    if (name.is_metre != metre) return false;
    if (name.part == LengthWord::Part::anywhere) return word.find(name.text) != std::string::npos;
    return word.starts_with(name.text) &&
           word.size() - name.text.size() <= (name.part == LengthWord::Part::stem ? longest_ending : 0);
  });
}

// A capital marks a place, unless it follows as a unit does in German, or opens a bracket or a value.
bool names_another_length(const std::vector<Token>& tokens) {
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    const Token& token = tokens[at];
    const bool is_a_place =
        token.is_a_name() && !(at > 0 && (tokens[at - 1].word == "in" || token.follows("([")));
    const bool is_a_distance = at > 0 && tokens[at - 1].is_number() && !token.follows(",;:([");
    // As in "al pie del talud".
    const bool is_by_chance =
        token.word.size() <= 4 && at + 1 < tokens.size() && !tokens[at + 1].follows(",;.()");
    if (!is_a_place && !is_a_distance && !is_by_chance && is_unknown(token) &&
        !is_among(false_friends, token.word) && names_length(token.word, false))
      return true;
  }
  return false;
}

// A hundredth or less that has a decimal comma and no unit, or a power of ten after a sign for times.
bool ends_in_a_factor(std::string_view text) {
  static const std::regex pattern(R"((?:[ :=(]0,0+1|[^0-9 ] +(?:x|\*|×) ?10+)[ .)]*$)");
  return std::regex_search(std::string(text.substr(0, longest_remark)), pattern);
}

// As in "Site X wreck inspection", "BATIMETRÍA Y TOPOGRAFÍA" and "Coordenadas X e Y".
bool is_only_a_letter(const std::vector<Token>& tokens, std::size_t at) {
  if (at == 0) return false;
  const Token& before = tokens[at - 1];
  return starts_as("site area área Área lin bloc zon sect profil station transect", before.word) ||
         (tokens[at].word == "y" && ((before.is_in_capitals() && !has_any(tokens, " x ")) ||
                                     (at > 1 && tokens[at - 2].word == "x" && before.word.size() <= 3)));
}

// The axes that a sentence says something of. Settings such as "X spacing: 10" and "Z unit: m" are none.
std::string axes_spoken_of(const std::vector<Token>& tokens) {
  const auto is_axis = [](const Token& token) { return is_among(" x y z ", token.word); };
  const auto is_of_a_setting = [&](const Token& token) {
    return token.is_number() || kind_of(token.word) == Word::unit ||
           (token.word.size() > 2 && !is_unread(token));
  };
  std::string axes;
  if (std::ranges::any_of(tokens, is_of_a_setting)) return axes;
  for (auto axis = tokens.begin(); axis != tokens.end(); ++axis) {
    // Inside a sentence, a small "y" or "z" is a word of Spanish or Polish.
    if (!is_axis(*axis) || (axis != tokens.begin() && (!axis->has_capital() || is_axis(axis[-1])))) continue;
    const std::span said(axis + 1, std::find_if(axis + 1, tokens.end(), [&](const Token& token) {
                           return is_axis(token) || token.follows(",;:");
                         }));
    const auto is_no_metre = [](const Token& token) {
      return is_unread(token) && !names_length(token.word, true);
    };
    if (!is_only_a_letter(tokens, axis - tokens.begin()) && said.size() >= 2 &&
        std::ranges::any_of(said, is_no_metre))
      axes += axis->word;
  }
  return axes;
}

}  // namespace

Bearing bearing_of_unread(std::string_view text) {
  const std::vector<Token> tokens = tokens_of(text);
  if (is_english(tokens)) return {};
  const std::string axes = axes_spoken_of(tokens);
  return {names_another_length(tokens) || ends_in_a_factor(text),
          axes.find('z') != std::string::npos || std::ranges::any_of(tokens, is_foreign_depth, &Token::word),
          axes.find_first_of("xy") != std::string::npos};
}

}  // namespace bem
