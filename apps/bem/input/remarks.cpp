#include "bem/input/remarks.hpp"

#include <algorithm>
#include <cmath>
#include <regex>

#include "bem/input/statements.hpp"
#include "bem/input/unread.hpp"

namespace bem {
namespace {

using By = Remarks::By;

bool has_letters(std::string_view text) {
  return std::ranges::any_of(lower_case(text), [](char c) {
    return (c >= 'a' && c <= 'z') || static_cast<unsigned char>(c) >= 0x80;
  });
}

bool matches(const Line& line, const std::regex& pattern) {
  return std::regex_search(line.text.substr(0, longest_remark), pattern);
}

// Evens out how a setting is quoted, aligned and separated from its number, and drops the offsets of clocks.
Line as_plain_setting(const Line& line) {
  static const std::regex noise(R"(\b(utc|gmt|time|(time)?zone|clock)[ _]offset|["'])", std::regex::icase);
  static const std::regex blanks(R"(\s+)");
  static const std::regex field(
      R"((scale[ _]factor|z[ _]scale|scale(?=[ ,;|\t]+0?\.)|offset|multiplier) ?[,;|\t] ?(?=[-+]?[0-9.][-0-9.,e; ]*$))",
      std::regex::icase);
  const std::string bare = std::regex_replace(line.text.substr(0, longest_remark), noise, "");
  return {std::regex_replace(std::regex_replace(bare, field, "$1="), blanks, " "), line.number};
}

// A factor other than 1, an offset other than 0, or a length in a spelling that no option has.
bool rescales(const Line& line) {
  static const std::regex pattern(
      R"(((factor|scaled|scaling|multiplier|to_meter|exaggerat[a-z]+|divided)[ =:a-z]{1,8}|scale *[=:] *|\b[xyz][ _]scale ))"
      R"(\+?(?!1(\.0*)?([^0-9.,e/]|,(?![0-9])|$))-?\.?[0-9]|)"
      R"((offset|shifted)[ =:a-z]{1,8}[-+]?[0.,]*[1-9]|)"
      R"(\b([xyz]|depths?|elevations?|heights?) *([*/]| x | times ) *-?[0-9]|)"
      R"(\b(divide|scale|shift) (the |all )?([xyz]|(east|north)ings?|depths?|elevations?|heights?|)"
      R"(values|coordinates)\b[ ,a-z]* by -?\.?[0-9]|)"
      R"(\bdivide by [0-9]|\b(add|subtract) -?[0-9][0-9.,]* ?[a-z]* (to|from) |)"
      R"(\b10+ ?([*x]|times) (z|depths?|elevations?|heights?)\b|)"
      R"(\bunit *= *[0-9]|\bin (0[.,]|1/)[0-9]+ *[a-z]|[(\[]in[)\]]|[a-z]feet|)"
      R"(([,:=] ?|\b[xyz]_|\bin )in\.? ?$|)"
      R"((?!(kilo|centi|milli|deci)met(er|re)s?\b)(kilo|[czs]ent[^ ]{1,2}|mil[^ ]{1,2}|d[^ ]{1,2}[czs][^ ]{1,2})m[^ ]{1,2}te?r)",
      std::regex::icase);
  return matches(as_plain_setting(line), pattern);
}

// Many systems are in feet. These are heights in metres, and then degrees, the UTM zones of the usual datums,
// Mercator and the British grid.
bool names_other_system(const Line& line) {
  static const std::regex pattern(
      R"((epsg|srid|\b[cs]rs(?=\W+[0-9]{4}))[^0-9]{0,8}([0-9]+ *\+ *(?!(5703|5714|3855|5773)\b)|)"
      R"((?!(4326|4258|4269|32[67][0-6][0-9]|2(30|58)[23][0-9]|269[0-2][0-9]|283[45][0-9]|3857|3395|27700)\b))[0-9])",
      std::regex::icase);
  return matches(line, pattern);
}

bool reverses_sign(const Line& line) {
  static const std::regex change(
      R"(\b(reversed|inverted|flipped|negated?|(reverse|invert|flip)(?= (the )?(sign|z)))\b)",
      std::regex::icase);
  static const std::regex subject(R"(\b(signs?|z|depths?|heights?|elevations?|values)\b)", std::regex::icase);
  return matches(line, change) && matches(line, subject);
}

// A remark may be about the plan, the heights or both. One that only mentions a unit, as "Grid of 2 km" does,
// gives way to a header. One that declares it gives way only to the user.
bool agrees(const Meaning& meaning, const Unit& unit, const Remarks::Choice& plan,
            const Remarks::Choice& height) {
  const bool about_height = std::ranges::count(meaning.axes, 2) != 0;
  const bool only_height = meaning.units.size() == 1 && about_height && !meaning.says_plan;
  const bool only_plan = meaning.units.size() == 1 && !about_height && meaning.says_plan;
  const auto fits = [&](const Remarks::Choice& choice) {
    return choice.unit == unit || choice.by == By::user;
  };
  if (only_height && fits(height)) return true;
  if (only_plan && fits(plan)) return true;
  if ((plan.by == By::nobody && !fits(plan)) || (height.by == By::nobody && !fits(height))) return false;
  return std::ranges::count(meaning.declared_units, unit) == 0 ||
         (!only_height && !only_plan && (fits(plan) || fits(height)));
}

}  // namespace

void Remarks::add(std::span<const Line> lines) {
  for (const Line& line : lines) {
    if (has_letters(line.text)) remarks_.push_back({line, meaning_of(line.text)});
  }
}

void Remarks::refuse(const Line& line, std::string_view fault, std::string_view options) const {
  source_.fail(
      line.number, "{} {}; {}", quote(line.text, longest_remark), fault,
      kind_ == Kind::receivers
          ? "remove it, and name units and the sign in a header such as x (m),y (m),z (m positive up)"
          : fmt::format("say what the file has with {}", options));
}

void Remarks::check_units(const Choice& plan, const Choice& height, bool may_be_degrees) const {
  if (plan.by == By::user && height.by == By::user) return;
  const char* const options = kind_ == Kind::mesh ? "--units" : "--units and --height-units";
  for (const auto& [line, meaning] : remarks_) {
    const bool may_name_unit = (plan.by == By::nobody || height.by == By::nobody) &&
                               (qualifies_an_axis(line.text) || speaks_of_unknown_units(line.text) ||
                                bearing_of_unread(line.text).on_units);
    if (meaning.says_other_unit || may_name_unit || rescales(line) || has_a_factor(line.text) ||
        (plan.by == By::nobody && names_other_system(line)))
      refuse(line, "names a unit or a scale that is not understood", options);
    for (const Unit& unit : meaning.units) {
      if (unit.is_degrees() ? may_be_degrees && plan.by == By::nobody && plan.unit != unit
                            : !agrees(meaning, unit, plan, height)) {
        refuse(line,
               fmt::format("names a unit, but x and y would be read in {} and z in {}", plan.unit.name,
                           height.unit.name),
               options);
      }
    }
  }
}

void Remarks::check_sign(Vertical used, bool is_doubtful) const {
  for (const auto& [line, meaning] : remarks_) {
    const bool fits =
        meaning.declared_sign == Vertical::unstated
            ? !reverses_sign(line) &&
                  !(is_doubtful && (speaks_of_a_sign(line.text) || bearing_of_unread(line.text).on_sign))
            : meaning.declared_sign == used;
    if (fits) continue;
    refuse(line,
           fmt::format("names a sign, but z would be read as positive {}",
                       used == Vertical::depth ? "down" : "up"),
           kind_ == Kind::mesh ? "z positive up, and without this line"
                               : "--vertical depth or --vertical height");
  }
}

void Remarks::check_markers(std::span<const Point> points) const {
  static const std::regex number("-?[0-9]{1,40}([.,][0-9]{1,40})?(e[-+]?[0-9]{1,3})?", std::regex::icase);
  for (const auto& [line, meaning] : remarks_) {
    if (!meaning.says_no_data) continue;
    for (std::sregex_iterator match(line.text.begin(), line.text.end(), number), end; match != end; ++match) {
      const double marker = parse_with_comma(match->str()).value_or(NAN);
      if (std::ranges::any_of(points, [&](const Point& point) { return is_marker(point[2], marker); }))
        refuse(line, fmt::format("may mark the heights of {:g} as missing", marker),
               fmt::format("--no-data {:g} or --no-data none", marker));
    }
  }
}

Line Remarks::find(bool Meaning::*flag) const {
  Line found;
  for (const auto& [line, meaning] : remarks_) {
    if (meaning.*flag) found = line;
  }
  return found;
}

}  // namespace bem
