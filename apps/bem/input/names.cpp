#include "bem/input/names.hpp"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <regex>

#include "bem/input/text.hpp"

namespace bem {
namespace {

// Each list has a blank before and after every word.
constexpr std::array<std::string_view, 3> axis_words{
    " x east easting eastings lon long lng longitude longitudes xcoord utmx utme rechtswert longitud ",
    " y north northing northings lat latitude latitudes ycoord utmy utmn hochwert latitud ",
    " z elev elevation elevations height heights bathymetry bathy topo topography altitude alt "
    "seafloor seabed band zcoord "};
constexpr std::string_view depth_words =
    " depth depths sounding soundings tiefe profondeur profundidad profundidade diepte dybde djup ";
constexpr std::string_view angle_words =
    " lon long lng longitude longitudes lat latitude latitudes longitud latitud ";
constexpr std::string_view west_or_south =
    " w west westing westings westward s south southing southings southward ";
constexpr std::string_view harmless_words =
    " above at below bed bottom cd center centre chart coord coordinate coordinates corrected data datum "
    "decimal "
    "dem dtm ed egm epsg etopo etrs final floor from gda gebco geoid grid in level local mean measured mhw "
    "mllw "
    "mlw msl n nad navd ngvd odn of osgb point pos position proj projected raw reduced ref rel relative sea "
    "hydrophone receiver rx sensor surface survey the to utm val value water wgs world zone ";

constexpr std::string_view system_words =
    " ed epsg etrs gda grid local nad osgb projected the utm wgs world zone ";
constexpr std::string_view datum_words = " cd chart egm mhw mllw mlw msl navd ngvd odn ";

struct UnitWords {
  std::string_view words;
  std::string_view name;
  double metres;
};
constexpr std::array<UnitWords, 10> unit_words{
    {{" m metre metres meter meters metern mètre mètres metros metri mtr mtrs м метрах 米 メートル ",
      "metres", 1},
     {" km kms kilometre kilometres kilometer kilometers ", "km", 1000},
     {" dm decimetre decimetres decimeter decimeters ", "dm", 0.1},
     {" cm centimetre centimetres centimeter centimeters ", "cm", 0.01},
     {" mm millimetre millimetres millimeter millimeters ", "mm", 0.001},
     {" ft feet foot ift 英尺 フィート ", "feet", 0.3048},
     {" ftus usft sft usfeet ", "us-feet", 1200.0 / 3937},
     {" yd yds yard yards ", "yards", 0.9144},
     {" fm fms ftm fth fths fath faths fathom fathoms ", "fathoms", 1.8288},
     {" deg degree degrees dd ", "degrees", 0}}};

bool is_among(std::string_view list, const std::string& word) {
  return list.find(' ' + word + ' ') != std::string_view::npos;
}

template <class T>
void add_once(std::vector<T>& list, const T& item) {
  if (std::ranges::find(list, item) == list.end()) list.push_back(item);
}

// Spells out the minus of "(- down)", "m -down" and "(up = -)".
std::string with_minus_as_word(std::string_view text) {
  static const std::regex before(
      R"((?:([(\[,;:=]) {0,3}- {0,3}| -)(?=(?:(?:up|down)(?:wards?)?|above|below)\b))", std::regex::icase);
  static const std::regex after(R"(\b((?:up|down)(?:wards?)?|above|below)[ =:(]{0,3}-(?= {0,3}[)\],;]))",
                                std::regex::icase);
  if (text.find('-') == std::string_view::npos) return std::string(text);
  return std::regex_replace(std::regex_replace(std::string(text), before, "$1 negative "), after,
                            "$1 negative");
}

// Joins the words that mean something only together.
std::vector<std::string> phrases_of(std::string_view text) {
  std::string spaced = " ";
  std::string spelt = with_minus_as_word(text);
  for (const auto& [from, to] : {std::pair("\xC2\xB0", " deg "), {"+ve", " positive"}, {" -ve", " negative"}})
    boost::replace_all(spelt, from, to);
  for (const std::string& word : words_of(spelt)) spaced += word + ' ';
  for (const auto& [from, to] : std::initializer_list<std::pair<const char*, const char*>>{
           {" foot ", " ft "},
           {" feet ", " ft "},
           {" us survey ft ", " ftus "},
           {" survey ft ", " ftus "},
           {" us ft ", " ftus "},
           {" ft us ", " ftus "},
           {" international ft ", " ft "},
           {" intl ft ", " ft "},
           {" deg e ", " deg east "},
           {" deg n ", " deg north "},
           {" deg c ", " celsius "},
           {" negative west ", " east "},
           {" west negative ", " east "},
           {" positive east ", " east "},
           {" east positive ", " east "},
           {" negative south ", " north "},
           {" south negative ", " north "},
           {" positive north ", " north "},
           {" north positive ", " north "},
           {" downwards ", " down "},
           {" downward ", " down "},
           {" upwards ", " up "},
           {" upward ", " up "},
           {" neg ", " negative "},
           {" zpositive ", " z positive "},
           {" zdown ", " z down "},
           {" positive deeper ", " positive down "},
           {" increases with depth ", " positive down "},
           {" increasing with depth ", " positive down "},
           {" negative below ", " positive up "},
           {" negative above ", " positive down "},
           {" positive below ", " positive down "},
           {" positive above ", " positive up "},
           {" negative down ", " positive up "},
           {" negative up ", " positive down "},
           // Lowest astronomical tide.
           {" below lat ", " below "},
           {" m lat ", " m "},
           {" depth lat ", " depth "}}) {
    boost::replace_all(spaced, from, to);
  }
  return words_of(spaced);
}

const UnitWords* find_unit(const std::string& word) {
  const auto* const unit =
      std::ranges::find_if(unit_words, [&](auto each) { return is_among(each.words, word); });
  return unit == unit_words.end() ? nullptr : unit;
}

// The word "in" is a unit unless it leads to one, or to a system of coordinates. "z_in_navd88" may do either.
bool may_say_inches(std::string_view text, const std::vector<std::string>& words, const Meaning& meaning) {
  const auto in = std::ranges::find(words, "in");
  if (in == words.end() || !meaning.units.empty()) return false;
  const std::string next = in + 1 == words.end() ? "" : in[1];
  return !is_among(system_words, next) &&
         !(is_among(datum_words, next) && text.find(" in ") != std::string_view::npos);
}

// Which way is positive, from "up", "down", "above" and "below".
void find_sign(const std::vector<std::string>& words, Meaning& meaning) {
  const auto has = [&](const char* word) { return std::ranges::count(words, word) != 0; };
  // "See below" has no level.
  const auto has_level = [&](const char* word) {
    return has(word) && (words.back() != word || !meaning.axes.empty() || !meaning.units.empty());
  };
  const bool above = has_level("above");
  const bool below = has_level("below");
  if ((above && below) || (has("up") && has("down"))) meaning.unknown.emplace_back(above ? "above" : "up");
  if (has("up") != has("down")) {
    meaning.positive = has("down") ? Vertical::depth : Vertical::height;
  } else if (above && !below) {
    meaning.positive = Vertical::height;
  }
  meaning.says_below = below && !above;
}

}  // namespace

std::vector<std::string> words_of(std::string_view text) {
  enum class Kind : std::uint8_t { gap, digit, small, capital };
  std::vector<std::string> words;
  Kind last = Kind::gap;
  std::string plain(text);
  for (const std::string_view wide_mark : {"：", "（", "）", "，"}) {
    for (std::size_t at = 0; (at = plain.find(wide_mark, at)) != std::string::npos;)
      plain.replace(at, wide_mark.size(), wide_mark.size(), ' ');
  }
  for (const char c : plain) {
    Kind kind = static_cast<unsigned char>(c) >= 0x80 || (c >= 'a' && c <= 'z') ? Kind::small : Kind::gap;
    if (c >= 'A' && c <= 'Z') kind = Kind::capital;
    if (c >= '0' && c <= '9') kind = Kind::digit;
    if (kind != Kind::gap) {
      if (kind != last && !(last == Kind::capital && kind == Kind::small)) words.emplace_back();
      words.back() += c;
    }
    last = kind;
  }
  for (std::string& word : words) word = lower_case(word);
  return words;
}

std::string factor_in(const std::string& text) {
  // A minus, a factor, an offset, the ticks that stand for feet or inches, a dash that may be a minus, or a
  // level that is not the sea's.
  static const std::regex scaled(
      R"(^ *-|[(\[] *-(?!ve)[a-z]|\*|^[^']*'[^']*$|[^0-9.](10+|0\.0*1|1e-?[0-9])([^0-9]|$)|/ *[0-9]|[ (]x ?[0-9]+ *[)\]]|)"
      R"([(\[] *("+|'') *[)\]]|[^(\[,;:= ] +- +(up|down)(wards?)?\b|\b(up|down)(wards?)?[ =:]*-$|)"
      R"(\+ *[0-9]|[ (\[]- ?[0-9][0-9.]* *([a-z]+ *)?([)\]]|$)|(above|below|from)[ _](the )?(sea[ _]?)?(bed|floor|bottom))",
      std::regex::icase);
  static const std::regex multiple(R"((?:[(\[]|\b(?:in|of) ) *[0-9][0-9.,]* *([a-z]+))", std::regex::icase);
  // A number before the name, and a minus that joins no two words.
  static const std::regex stray(R"(^ *[0-9.]+ *[a-z]|[(\[_] *-(?!ve)|-[ )\]]*$|- *[)\]]|×|÷)",
                                std::regex::icase);
  const std::string spelt = with_minus_as_word(text);
  std::smatch match;
  if (std::regex_search(text, match, scaled) || std::regex_search(spelt, match, stray) ||
      (std::regex_search(text, match, multiple) && find_unit(lower_case(match.str(1))) != nullptr))
    return std::string(trim(match.str()));
  return "";
}

Meaning meaning_of(std::string_view text) {
  Meaning meaning = words_meaning(text);
  if (std::string factor = factor_in(std::string(text.substr(0, 200))); !factor.empty())
    meaning.unknown.insert(meaning.unknown.begin(), std::move(factor));
  return meaning;
}

Meaning words_meaning(std::string_view text) {
  Meaning meaning;
  std::vector<std::string> words = phrases_of(text);
  // Later in a name, a lone N is a hemisphere.
  const bool has_both = std::ranges::count(words, "e") != 0 && std::ranges::count(words, "n") != 0;
  for (std::string& word : std::span(words).first(has_both || words.empty() ? words.size() : 1)) {
    if (word == "e" || word == "n") word = word == "e" ? "easting" : "northing";
  }
  std::string previous;
  for (const std::string& word : words) {
    const auto* const axis =
        std::ranges::find_if(axis_words, [&](auto list) { return is_among(list, word); });
    const UnitWords* const unit = find_unit(word);
    if (is_among(depth_words, word)) {
      add_once(meaning.axes, 2);
      meaning.says_depth = true;
    } else if (axis != axis_words.end()) {
      add_once(meaning.axes, static_cast<int>(axis - axis_words.begin()));
      if (is_among(angle_words, word)) add_once(meaning.units, degrees);
    } else if (unit != nullptr) {
      add_once(meaning.units, Unit{std::string(unit->name), unit->metres});
    } else if (word == "down" || word == "up") {
      if (previous == "positive") meaning.unknown.pop_back();
    } else if (!is_among(harmless_words, word) && !parse_number(word)) {
      meaning.unknown.push_back(word);
    }
    meaning.says_height = meaning.says_height || word.starts_with("elev") || word.starts_with("height") ||
                          word.starts_with("altitude") || word == "alt" || word.starts_with("topo");
    meaning.says_negative = meaning.says_negative || is_among(" negative negated minus ", word);
    meaning.says_scaled = meaning.says_scaled || is_among(" scale scaled factor multiplier ", word);
    // As in "UTM 33 S".
    const bool is_hemisphere = word[0] == 's' && parse_number(previous).value_or(99) <= 60;
    meaning.says_west_or_south =
        meaning.says_west_or_south || (is_among(west_or_south, word) && !is_hemisphere);
    previous = word;
  }
  meaning.may_say_inches = may_say_inches(text, words, meaning);
  find_sign(words, meaning);
  return meaning;
}

std::optional<Unit> parse_unit(std::string_view text) {
  const Meaning meaning = meaning_of(text);
  if (meaning.units.size() != 1 || !meaning.unknown.empty()) return std::nullopt;
  return meaning.units.front();
}

}  // namespace bem
