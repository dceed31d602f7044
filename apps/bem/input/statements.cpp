#include "bem/input/statements.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "bem/input/names.hpp"
#include "bem/input/remarks.hpp"
#include "bem/input/tokens.hpp"
#include "bem/input/unread.hpp"

namespace bem {
namespace {

// Each is the start of a word.
constexpr std::string_view foreign_units =
    "einheit maßeinheit masseinheit enhet enhed eenhe unité unità unidad yksik jednost единиц Единиц 単位 "
    "单位";
constexpr std::string_view scales =
    "scale scala scaling skal schaal escala échelle Échelle echelle maßstab massstab faktor "
    "facteur fattore multipli divisor";
// Anything may follow these, such as the name of a place.
constexpr std::string_view loose_quantities =
    " soundings bathymetry bathy topography seafloor seabed grid position positions values xyz measurements ";
// With an axis joined to it, as in "ZUNITS", too. A "mapunit" is a kind of rock.
bool says_unit(const std::string& word) {
  static const std::regex pattern(
      "(?:[xyzvh]{1,3}|vert|horiz|depth|elev|height|linear|length)?(?:units?|uom)|mapunits");
  return std::regex_match(word, pattern) || starts_as(foreign_units, word);
}

// An abbreviation or a plural.
bool is_shaped_like_a_unit(const std::string& word) {
  return word.find_first_of("aeiouy") == std::string::npos || (word.ends_with('s') && !word.ends_with("ss"));
}

// Whether the tokens after a quantity, up to the next mark, are a unit that is not known.
bool holds_unknown_unit(const Token& quantity, std::span<const Token> rest) {
  const bool after_in = rest.size() > 1 && is_among(" in en em i w в ", rest[0].word);
  const bool in_brackets = rest[0].follows("([{<");
  const bool after_mark = rest[0].follows(rest.size() == 1 ? ":=,_/-" : ":=");
  if (after_in) rest = rest.subspan(1);
  const std::span slot(rest.begin(), std::find_if(rest.begin() + 1, rest.end(), [](const Token& token) {
                         return token.follows("()[]}>,;:=");
                       }));
  const auto settles = [](const Token& token) {
    return token.is_number() || kind_of(token.word) == Word::unit;
  };
  // A unit comes first, as in "fms below datum".
  const Token& first = slot[0];
  if (!is_unknown(first) || first.word.size() == 1 || std::ranges::count_if(slot, is_unknown) != 1 ||
      std::ranges::any_of(slot, settles))
    return false;
  // The initials of a datum or an agency.
  if (first.is_in_capitals() && !(quantity.is_in_capitals() && quantity.word.size() > 1)) return false;

  const bool is_foreign = is_foreign_quantity(quantity.word);
  if (!in_brackets && !after_mark) {
    if (!after_in)
      return rest.size() == 1 && first.word.size() <= 4 && !first.has_capital() &&
             first.word.find_first_of("aeiouy") == std::string::npos && !first.follows(".");
    // Of those languages, only German gives its units a capital.
    if (is_foreign) return !first.has_capital() || starts_as("tiefe wassertiefe höhe hoehe", quantity.word);
    return !first.has_capital() && is_shaped_like_a_unit(first.word) && slot.size() == 1;
  }
  if (is_among(loose_quantities, quantity.word))
    return is_shaped_like_a_unit(first.word) && (!first.has_capital() || first.word.size() <= 3);
  const bool is_of_plan = meaning_of(quantity.word).says_plan;
  return !first.has_capital() || first.word.size() <= 3 || is_foreign || (in_brackets && !is_of_plan);
}

// As "Figures are given in cubits" and "Depths are rods" do.
bool says_what_numbers_are(std::span<const Token> tokens) {
  for (std::size_t at = 2; at < tokens.size(); ++at) {
    const Token& unit = tokens[at];
    if (!is_unknown(unit) || unit.has_capital() ||
        (at + 1 < tokens.size() && !tokens[at + 1].follows(",;.()")))
      continue;
    const std::string& verb = tokens[at - 2].word;
    const bool is_unit_shaped = is_shaped_like_a_unit(unit.word);
    if (tokens[at - 1].word == "in"
            ? is_among(" given expressed stated quoted ", verb) ||
                  (is_unit_shaped && is_among(" is are measured reported everything numbers figures ", verb))
            : tokens[at - 1].word == "are" && is_unit_shaped && is_quantity(verb) &&
                  !is_among(loose_quantities, verb))
      return true;
  }
  return false;
}

bool is_near(double number, double other) { return std::abs(number / other - 1) < 1e-4; }

// As "Depth in m*100" and "Depth: [0.01 m]" do. "Grid 10 m x 10" and "Depth accuracy: 0.1 m" give lengths.
bool scales_a_unit(const std::string& line) {
  static const std::regex factor_last(
      R"((?:^|[^0-9 ]) *\b([a-z]+) ?(?:[*/x]|×) ?(?:10+|0[.,]0*1|1e-?[0-9])(?![0-9]|[.,][0-9]| ?m\b))",
      std::regex::icase);
  static const std::regex factor_first(
      R"(\b(?:in 10+|0[.,]0*1|1/10+|1e-?[0-9]|10\^-?[0-9]|x ?10+) ?([a-z]+) *(?:[)\],;]|steps|$))",
      std::regex::icase);
  const auto words_before = [&](const std::regex& pattern, int group) {
    std::smatch match;
    if (!std::regex_search(line, match, pattern) || kind_of(lower_case(match.str(1))) != Word::unit)
      return std::vector<std::string>();
    return words_of(line.substr(0, match.position(group)));
  };
  const auto is_axis = [](const std::string& word) {
    return is_quantity(word) && !is_among(loose_quantities, word) && !is_among(" vertical horizontal ", word);
  };
  std::vector<std::string> key = words_before(factor_first, 0);
  std::erase_if(key, [](const std::string& word) { return is_among(" in i en water values ", word); });
  return (!key.empty() && std::ranges::all_of(key, is_axis)) ||
         std::ranges::any_of(words_before(factor_last, 1), is_quantity);
}

// 0, 1 or 2 for a word that may name a column of x, y or z, or else -1.
int axis_of(const std::string& word) {
  if (is_among(" e est este leste ost oost øst Øst öst Öst rechts ", word)) return 0;
  if (is_among(" n nord norte noord norr hoch ", word)) return 1;
  if (is_among(" h d u prof ", word)) return 2;
  if (kind_of(word) != Word::quantity) return -1;
  const std::vector<int> axes = meaning_of(word).axes;
  return axes.empty() ? -1 : axes[0];
}

// As "separated by spaces", "row by row" and "S-44 Special" are, where three names of columns would stand.
bool is_a_phrase(std::span<const Token> three) {
  return three[0].is_number() || three[1].is_number() || std::ranges::any_of(three, [](const Token& token) {
           return is_among(" as by from to order separated delimited sorted ", token.word);
         });
}

// As "N E Z", "Nord Est Prof", "PNEZD" and "Columns: a b c" do.
bool lists_another_order(const std::vector<Token>& tokens) {
  static const std::regex initials("p?(?:ne[zhu]d?|yx[zhd]|z(?:xy|yx|en|ne)|xzy|yzx)");
  // North, east and down, unless it is the National Elevation Dataset.
  const bool names_axes = has_any(tokens, " axis axes coordinate coordinates coords frame ");
  const bool ned_is_axes = (tokens.size() <= 4 || names_axes) && !has_any(tokens, " usgs dem dataset ");
  // Beside such a word, "YX" and "NWU" are no initials of anything else.
  static const std::regex frame("yx|[ns][ew][ud]|w[ns][ud]|es[ud]");
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    const Token& token = tokens[at];
    if (!token.is_a_name() &&
        (std::regex_match(token.word, initials) ||
         (token.word == "ned" ? ned_is_axes
                              : names_axes && token.is_in_capitals() && std::regex_match(token.word, frame))))
      return true;
    if (names_axes && at > 0 && tokens[at - 1].word == "order" &&
        (axis_of(token.word) > 0 || is_among(" ne yx ", token.word)))
      return true;
    if (at + 3 > tokens.size()) continue;
    const std::array axes{axis_of(token.word), axis_of(tokens[at + 1].word), axis_of(tokens[at + 2].word)};
    constexpr std::array usual{0, 1, 2};
    if (axes[0] == 0 && axes[1] == 1) continue;
    const bool is_list = at > 0 && at + 3 == tokens.size() && token.follows(":=") &&
                         is_among(" columns cols fields order ", tokens[at - 1].word) &&
                         !is_a_phrase(std::span(tokens).subspan(at));
    if (is_list || std::ranges::is_permutation(axes, usual)) return true;
  }
  return false;
}

// 0 or 1 for a word that points against x or y, or else -1.
int axis_against(const std::string& word) {
  return word.starts_with("west") ? 0 : word.starts_with("south") ? 1 : -1;
}

// Whether the words after an axis give it another direction than its own. "North-south" is only a line.
bool points_astray(int axis, std::span<const Token> rest) {
  const auto line_of = [](const Token& token) {
    return std::max(axis_of(token.word), axis_against(token.word));
  };
  const Token& first = rest[0];
  if (is_among(" x y ", first.word)) return false;
  if (axis_of(first.word) == 1 - axis) return true;
  const std::size_t far = rest.size() > 2 && rest[1].word == "to" ? 2 : 1;
  if (far < rest.size() && line_of(first) >= 0 && line_of(rest[far]) == line_of(first))
    return line_of(first) == 1 - axis || (far == 2 && axis_against(rest[far].word) == axis);
  const bool is_a_place = first.is_a_name() && rest.size() > 1 && !rest[1].follows(",;)");
  return axis_against(first.word) >= 0 && !is_a_place;
}

// As "x is northing", "Y = east" and "y points south" do.
bool turns_x_or_y(const std::vector<Token>& tokens) {
  for (std::size_t at = 0; at + 1 < tokens.size(); ++at) {
    const std::string before = at > 0 ? tokens[at - 1].word : "";
    if (!is_among(" x y ", tokens[at].word) || is_among(" x y and ", before)) continue;
    if (is_among(" swap swapped exchange flip flipped negate mirror mirrored ", before) ||
        has_any(std::span(tokens).subspan(at), " swapped exchanged interchanged transposed "))
      return true;
    const int axis = axis_of(tokens[at].word);
    std::size_t next = at + 1;
    while (next + 1 < tokens.size() &&
           is_among(
               " is the axis points pointing positive due from to toward towards runs increases increasing ",
               tokens[next].word))
      ++next;
    const Token& name = tokens[next];
    // "Block X North" is a place, and in "Easting (X) Northing (Y)" each name comes first.
    const bool is_bare_pair = !name.follows(",;)]") && axis_of(before) != axis &&
                              (tokens[at].follows("+") || (has_any(tokens, " x ") && has_any(tokens, " y ")));
    const bool is_for_units = tokens[next - 1].word == "positive" && axis_against(name.word) >= 0;
    if ((next > at + 1 || name.follows(":=(>") || is_bare_pair) && !is_for_units &&
        points_astray(axis, std::span(tokens).subspan(next)))
      return true;
  }
  return false;
}

// A line that tells of one column, as "2: easting (m)", "northing" and "Column 1 is Pohjoinen" do.
struct Entry {
  int place = -1;  // As it numbers the column, if it does.
  int axis = -1;
  bool says_column = false;
};

std::optional<Entry> entry_in(const std::vector<Token>& tokens) {
  constexpr std::array places{" 0 ", " 1 first a ", " 2 second b ", " 3 third c "};
  Entry entry;
  std::size_t others = 0;
  for (const Token& token : tokens) {
    const auto* const place =
        std::ranges::find_if(places, [&](auto list) { return is_among(list, token.word); });
    const int axis = axis_of(token.word);
    if (place != places.end() && entry.place < 0) {
      entry.place = static_cast<int>(place - places.begin());
    } else if (axis >= 0 && (entry.axis < 0 || entry.axis == axis)) {
      entry.axis = axis;
    } else if (is_among(" column col spalte kolonne kolom colonne colonna columna ", token.word)) {
      entry.says_column = true;
    } else if (axis >= 0 || (token.is_number() && entry.place < 0)) {
      return std::nullopt;
    } else {
      others += is_unknown(token) && !is_among(" st nd rd comes ", token.word) ? 1 : 0;
    }
  }
  if (entry.place < 0) return entry.axis >= 0 && others == 0 ? std::optional(entry) : std::nullopt;
  const bool is_numbered = tokens.size() > 1 && tokens[0].is_number() && !tokens[1].is_number();
  const bool starts_with_column = entry.says_column && (tokens[1].is_number() || entry.axis >= 0);
  entry.says_column = starts_with_column || (entry.axis >= 0 && others == 0 && tokens.back().word == "first");
  const bool counts =
      entry.says_column || (entry.axis >= 0 ? is_numbered || others == 0 : is_numbered && others == 1);
  return counts ? std::optional(entry) : std::nullopt;
}

}  // namespace

bool qualifies_an_axis(std::string_view text) {
  const std::vector<Token> tokens = tokens_of(text);
  for (std::size_t at = 0; at + 1 < tokens.size(); ++at) {
    if (is_quantity(tokens[at].word) && holds_unknown_unit(tokens[at], std::span(tokens).subspan(at + 1)))
      return true;
  }
  if (says_what_numbers_are(tokens)) return true;
  // A row of units.
  const auto is_unit = [](const Token& token) { return kind_of(token.word) == Word::unit; };
  return tokens.size() == 3 && tokens[0].word == tokens[1].word && std::ranges::any_of(tokens, is_unknown) &&
         (std::ranges::any_of(tokens, is_unit) ||
          (tokens[1].word == tokens[2].word && tokens[1].follows(",;([")));
}

bool speaks_of_unknown_units(std::string_view text) {
  const std::vector<Token> tokens = tokens_of(text);
  if (std::ranges::any_of(tokens, [](const Token& token) {
        return kind_of(token.word) == Word::unit || is_among(" metric si ", token.word);
      }))
    return false;
  for (std::size_t at = 0; at < tokens.size(); ++at) {
    if (at + 1 == tokens.size() && is_among(" imperial customary ", tokens[at].word) && at <= 1) return true;
    if (at > 0 && tokens[at - 1].word == "state" && tokens[at].word == "plane") return true;
    if (!says_unit(tokens[at].word)) continue;
    if ((at > 0 && is_quantity(tokens[at - 1].word) && !is_among(loose_quantities, tokens[at - 1].word)) ||
        (at > 1 && tokens[at - 2].word == "in" && tokens[at].word == "units"))
      return true;
    // A "unit" may be a team, and "units" in a sentence may be rocks.
    const bool names_a_team = tokens.back().is_a_name() && !tokens.back().follows(":=") &&
                              (tokens[at].word == "unit" || tokens.size() > at + 2);
    if (names_a_team) continue;
    if (tokens[at].word == "unit"
            ? at == 0 && tokens.size() == 2 && tokens[1].word.size() > 1 && !tokens[1].is_number()
            : tokens[at].word != "units" || (tokens.size() > 1 && tokens.size() <= 4))
      return true;
  }
  return false;
}

bool is_power_of_ten(double number) { return is_near(number, std::pow(10, std::round(std::log10(number)))); }

bool has_a_factor(std::string_view text) {
  static const std::regex pattern(
      R"((^|[^0-9.:/])([0-9]*[.,]?[0-9]+(?:e[-+]?[0-9]+)?)(?![0-9]| ?[:/] ?[0-9]|[.,][0-9]))",
      std::regex::icase);
  const std::string line(text.substr(0, longest_remark));
  if (scales_a_unit(line)) return true;
  for (std::sregex_iterator match(line.begin(), line.end(), pattern), end; match != end; ++match) {
    const std::string digits = match->str(2);
    const double number = parse_with_comma(digits.substr(digits[0] == ',' ? 1 : 0)).value_or(1);
    if (number == 0 || number == 1) continue;
    std::vector<std::string> before = words_of(line.substr(0, match->position(2)));
    const std::vector<std::string> after = words_of(match->suffix().str());
    if (before.empty() || (!after.empty() && (kind_of(after[0]) == Word::unit || after[0] == "x"))) continue;
    // The metres in a foot, a yard and a fathom, and the feet in a metre.
    if (before.size() <= 4 && after.empty() &&
        std::ranges::any_of(std::array{0.3048, 0.9144, 1.8288, 3.28084},
                            [&](double each) { return is_near(number, each); }))
      return true;
    const bool times = is_among(" x × times ", before.back());
    if (times && before.size() > 1) before.pop_back();
    const std::string& key = before.back();
    const bool names_quantity =
        std::any_of(before.begin(), before.end(), is_quantity) && key != "x" && !parse_number(key);
    if (times && names_quantity && is_power_of_ten(number) && after.empty() && match->str(1) != "=" &&
        !match->prefix().str().ends_with(':') && !match->prefix().str().ends_with('='))
      return true;
    // A map's scale is far larger, or is a ratio.
    const bool says_scale = starts_as(scales, key) ||
                            (is_among(" x y z v h ", key.substr(0, 1)) && starts_as(scales, key.substr(1)));
    if (says_scale && std::ranges::count(before, "map") == 0 &&
        (number < 1 || (number <= 1000 && is_power_of_ten(number))))
      return true;
  }
  return false;
}

bool speaks_of_a_sign(std::string_view text) {
  const std::vector<std::string> words = words_of(text.substr(0, longest_remark));
  const auto has = [&](std::string_view list) {
    return std::ranges::any_of(words, [&](const std::string& word) { return is_among(list, word); });
  };
  if (has(" east north eastward northward ") && !has(" z vertical ")) return false;
  return std::ranges::any_of(words,
                             [](const std::string& word) {
                               return starts_as("positiv positif positief negativ négatif negatief", word);
                             }) ||
         (has(" sign polarity ") && (words.size() <= 4 || has(" z vertical "))) ||
         (has(" z vertical ") && has(" points pointing increases increasing direction sense towards nadir "));
}

bool names_a_setting(std::string_view name) {
  return std::ranges::any_of(words_of(name.substr(0, longest_remark)), [](const std::string& word) {
    return says_unit(word) ||
           is_among(" positive zpositive direction scale zscale multiplier crs srs srid epsg ", word);
  });
}

Line find_other_order(std::span<const Line> titles, bool has_header) {
  std::vector<std::pair<Entry, Line>> entries;
  for (const Line& title : titles) {
    const std::vector<Token> tokens = tokens_of(title.text);
    if (turns_x_or_y(tokens) || bearing_of_unread(title.text).on_order ||
        (!has_header && lists_another_order(tokens)))
      return title;
    if (const auto entry = entry_in(tokens); entry && !has_header) entries.emplace_back(*entry, title);
  }
  const auto count = [&](const auto& test) {
    return std::ranges::count_if(entries, test, &std::pair<Entry, Line>::first);
  };
  const int first = count([](const Entry& entry) { return entry.place == 0; }) != 0 ? 0 : 1;
  const auto numbered = count([](const Entry& entry) { return entry.place >= 0; });
  const bool names_both = count([](const Entry& entry) { return entry.axis == 0; }) != 0 &&
                          count([](const Entry& entry) { return entry.axis == 1; }) != 0;
  bool has_named_x = false;
  for (const auto& [entry, title] : entries) {
    const bool is_of_a_column = entry.says_column || (entry.axis >= 0 && names_both) || numbered == 3;
    if (entry.place >= 0 ? is_of_a_column && entry.axis != entry.place - first
                         : names_both && entry.axis == 1 && !has_named_x && numbered == 0)
      return title;
    has_named_x = has_named_x || entry.axis == 0;
  }
  return {};
}

}  // namespace bem
