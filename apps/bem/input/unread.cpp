#include "bem/input/unread.hpp"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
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

// Every language has these.
bool names_a_system(const Token& token) {
  return is_among(
      " datum dgps egm epsg etrs gda gebco geoid gnss gps lat mhw mllw mlw msl nad navd ngvd odn osgb "
      "rtk utm wgs zone ",
      token.word);
}

bool is_axis(const Token& token) { return is_among(" x y z ", token.word); }

bool is_a_value(const Token& token) { return token.is_number() || kind_of(token.word) == Word::unit; }

bool is_known(const Token& token) {
  return token.word.size() > 2 && !token.is_number() && !is_unread(token) && !names_a_system(token);
}

bool is_english(const std::vector<Token>& tokens) {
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
    // As in "al pie del talud" and "en pied de digue", but not in "em pés abaixo do zero".
    const bool follows_in = at > 0 && is_among(" in en em dalam kwa ", tokens[at - 1].word) &&
                            !is_among(" pie pied peu ", token.word);
    const bool is_by_chance =
        !follows_in && token.word.size() <= 4 && at + 1 < tokens.size() && !tokens[at + 1].follows(",;.()");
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

bool is_no_metre(const Token& token) { return is_unread(token) && !names_length(token.word, true); }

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
  const auto is_of_a_setting = [](const Token& token) {
    return is_a_value(token) || is_known(token) || names_a_system(token);
  };
  std::string axes;
  if (std::ranges::any_of(tokens, is_of_a_setting)) return axes;
  for (auto axis = tokens.begin(); axis != tokens.end(); ++axis) {
    // Inside a sentence, a small "y" or "z" is a word of Spanish or Polish.
    if (!is_axis(*axis) || (axis != tokens.begin() && (!axis->has_capital() || is_axis(axis[-1])))) continue;
    const std::span said(axis + 1, std::find_if(axis + 1, tokens.end(), [&](const Token& token) {
                           return is_axis(token) || token.follows(",;:");
                         }));
    if (!is_only_a_letter(tokens, axis - tokens.begin()) && said.size() >= 2 &&
        std::ranges::any_of(said, is_no_metre))
      axes += axis->word;
  }
  return axes;
}

// Sets the letter apart in scripts that have no blanks, and joins it to a word for "axis" or "is" by a
// hyphen.
std::string with_letters_apart(std::string_view text) {
  static const std::regex letter("(^|[^A-Za-z])([XYZxyz]) ?(轴|軸|축|方向|坐标|座標|向|为|は)");
  std::string apart = std::regex_replace(std::string(text.substr(0, longest_remark)), letter, "$1 $2-轴 ");
  for (const auto& [wide, plain] :
       {std::pair("：", ":"), {"（", "("}, {"，", ","}, {"、", ","}, {"。", ","}, {"；", ";"}})
    boost::replace_all(apart, wide, plain);
  return apart;
}

// Whether the words after an axis, up to the next comma, say more than its unit, its datum or some value.
bool is_a_statement(std::span<const Token> clause) {
  const auto end = std::ranges::find_if(
      clause, [](const Token& token) { return is_a_value(token) || names_a_system(token); });
  static const std::regex year("(19[0-9]|20[0-3])[0-9]");
  const bool ends_in_a_number =
      end != clause.end() && end->is_number() && !end->follows("(") && !std::regex_match(end->word, year);
  if (ends_in_a_number || std::ranges::any_of(clause, [](const Token& token) {
        return is_a_value(token) && token.follows(":=");
      }))
    return false;
  static const std::regex of_a_unit("单位|単位|單位|단위");
  std::size_t words = 0;
  for (const Token& token : std::span(clause.begin(), end)) {
    if (!is_no_metre(token) || is_foreign_quantity(token.word) || std::regex_search(token.word, of_a_unit))
      continue;
    // In the scripts of East Asia a character has three bytes, and may be a word.
    words += static_cast<unsigned char>(token.word[0]) >= 0xE3 ? token.word.size() / 3 : 1;
  }
  // One word may only lead to the unit, as in "expresado en metros".
  const bool is_whole = end == clause.end() || end->follows("(");
  return words >= (is_whole && end - clause.begin() >= 2 ? 1 : 2);
}

// Whether it says that z points down, x north or y east, which no value beside it can undo.
bool turns_the_axis(const std::string& axis, std::span<const Token> clause) {
  static const std::regex down(
      "hacia abajo|para baixo|nach unten|vers le bas |verso il "
      "basso|abwärts|alaspäin|nedåt|omlaag|вниз|向下|下向");
  static const std::regex north("hacia el norte|nach norden|vers le nord|verso nord|naar het noorden");
  static const std::regex east("hacia el este |nach osten|verso est |naar het oosten");
  std::string words;
  for (const Token& token : clause) words += token.word + " ";
  return std::regex_search(words, axis == "z" ? down : axis == "x" ? north : east);
}

// A letter is surely an axis if it is called one, or opens a clause that has a direction. Then it counts in
// either case, and whatever else the line has.
std::string sure_axes_spoken_of(std::string_view text) {
  constexpr std::string_view axis_words =
      " achse akse aksen akseli as asse ass ašis axa axe axel axeln eix eixo eje ekseni os osa oś sumbu telg "
      "tengely trục вісь Вісь ось Ось ОСЬ άξονας Άξονας 轴 ";
  constexpr std::string_view directions =
      " abajo abwärts alas alaspäin baixo dolů dół hacia itä itään naar nach nedad nedover nedåt norr omlaag "
      "pohjoinen "
      "pohjoiseen północ vers verso wschód вниз восток север ";
  const std::string apart = with_letters_apart(text);
  const std::vector<Token> tokens = tokens_of(apart);
  std::string axes;
  for (std::size_t at = 0; at + 1 < tokens.size(); ++at) {
    const Token& letter = tokens[at];
    const Token& next = tokens[at + 1];
    const std::span before = std::span(tokens).first(at).last(std::min<std::size_t>(at, 2));
    if (!is_axis(letter) || std::ranges::any_of(before, is_axis)) continue;
    const bool name_follows = is_among(axis_words, next.word) && (next.gap == "-" || next.word.size() > 2);
    const auto first = tokens.begin() + static_cast<std::ptrdiff_t>(at) + (name_follows ? 2 : 1);
    const std::span clause(first, std::find_if(first, tokens.end(), [](const Token& token) {
                             return is_axis(token) || (token.follows(",;") && !token.is_number());
                           }));
    // But not as in "Mac OS X".
    const bool name_leads = at > 0 && letter.gap == " " && is_among(axis_words, before.back().word) &&
                            !is_among(" as os ", before.back().word);
    // As in "Eje y márgenes del canal".
    const bool means_and = name_leads && before.back().word == "eje" && letter.word == "y" &&
                           !has_any(clause, " hacia apunta norte sur este oeste ");
    const bool is_subject =
        (at == 0 || (letter.has_capital() && letter.follows(",;:("))) && has_any(clause, directions);
    const bool is_named = name_follows || (name_leads && !means_and);
    const bool opens_a_clause = (at == 0 || letter.follows(",;:(.")) && next.gap != "-" &&
                                (letter.word != "y" || has_any(tokens, " x "));
    if (((is_named || is_subject) && is_a_statement(clause)) ||
        ((is_named || opens_a_clause) && turns_the_axis(letter.word, clause)))
      axes += letter.word;
  }
  return axes;
}

}  // namespace

Bearing bearing_of_unread(std::string_view text) {
  const std::vector<Token> tokens = tokens_of(text);
  if (is_english(tokens)) return {};
  const std::string axes = axes_spoken_of(tokens) + sure_axes_spoken_of(text);
  return {names_another_length(tokens) || ends_in_a_factor(text),
          axes.find('z') != std::string::npos || std::ranges::any_of(tokens, is_foreign_depth, &Token::word),
          axes.find_first_of("xy") != std::string::npos};
}

}  // namespace bem
