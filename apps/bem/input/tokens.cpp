#include "bem/input/tokens.hpp"

#include <algorithm>

#include "bem/input/names.hpp"
#include "bem/input/remarks.hpp"

namespace bem {
namespace {

// Beside the names that a header may have. Each is the start of a word.
constexpr std::string_view foreign_depths =
    "tiefe wassertiefe profond profundid diepte dybde dyp djup syvy głęboko Głęboko глубин Глубин 水深 深度";
constexpr std::string_view other_foreign_quantities =
    "höhe hoehe høyde höjd højde hoogte altura altezza hauteur quota cota korkeus wysoko высот Высот "
    "koordinat coördinat coordonn coordenad координат Координат élévation Élévation elevaci 標高 高程";
constexpr std::string_view other_quantities = " vertical values measurements lengths xy xyz ";
// Words and endings that no unit has.
constexpr std::string_view plain_words =
    " a across along average columns deepest median order rows shoalest all and are as ascii cartesian copy "
    "csv demo dense dgps draft east example field file first float "
    "fixed full gnss "
    "gps here is laser last lat lidar list map max metric min mixed new no none north old only part radar "
    "rtk sample "
    "second si sonar south sparse subset tab table test text tide total true txt unknown usbl west yes "
    "bedrock clean double grd ice int model points pts smooth ";
constexpr std::string_view plain_endings =
    "ed ing al ary ate ute ic ive ion ble beam shore ward wards ly oid";

template <class Test>
bool any_word_of(std::string_view list, const Test& test) {
  std::vector<std::string_view> words;
  split(list, ' ', words);
  return std::ranges::any_of(words, test);
}

// As "Höhenbezug" and "Koordinatsystem" do.
bool names_a_datum(const std::string& word) {
  return any_word_of("refer bezug system stelsel datum",
                     [&](std::string_view part) { return word.find(part) != std::string::npos; });
}

}  // namespace

std::vector<Token> tokens_of(std::string_view text) {
  text = text.substr(0, longest_remark);
  const std::string lower = lower_case(text);
  std::vector<Token> tokens;
  std::size_t end = 0;
  for (const std::string& word : words_of(text)) {
    const std::size_t start = lower.find(word, end);
    tokens.push_back({word, text.substr(start, word.size()), text.substr(end, start - end)});
    end = start + word.size();
  }
  return tokens;
}

bool has_any(std::span<const Token> tokens, std::string_view words) {
  return std::ranges::any_of(tokens, [&](const Token& token) { return is_among(words, token.word); });
}

bool starts_as(std::string_view stems, const std::string& word) {
  return any_word_of(stems, [&](std::string_view stem) { return word.starts_with(stem); });
}

bool is_foreign_depth(const std::string& word) { return starts_as(foreign_depths, word); }

bool is_foreign_quantity(const std::string& word) {
  return (is_foreign_depth(word) || starts_as(other_foreign_quantities, word)) && !names_a_datum(word);
}

bool is_quantity(const std::string& word) {
  return (kind_of(word) == Word::quantity && !is_among(" all east north long band ", word)) ||
         is_among(other_quantities, word) || is_foreign_quantity(word);
}

bool is_unknown(const Token& token) {
  const std::string& word = token.word;
  return kind_of(word) == Word::unknown && !is_quantity(word) && !is_among(plain_words, word) &&
         !any_word_of(plain_endings, [&](std::string_view ending) {
           return word.size() > ending.size() + 2 && word.ends_with(ending);
         });
}

}  // namespace bem
