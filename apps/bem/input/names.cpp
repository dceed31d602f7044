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
constexpr std::string_view harmless_words =
    " above at below bed bottom cd center centre chart coord coordinate coordinates corrected data datum "
    "decimal "
    "dem dtm ed egm epsg etopo etrs final floor from gda gebco geoid grid in level local mean measured mhw "
    "mllw "
    "mlw msl n nad navd ngvd odn of osgb point pos position proj projected raw reduced ref rel relative sea "
    "surface survey the to utm val value water wgs world zone ";

struct UnitWords {
  std::string_view words;
  std::string_view name;
  double metres;
};
constexpr std::array<UnitWords, 10> unit_words{
    {{" m metre metres meter meters ", "metres", 1},
     {" km kilometre kilometres kilometer kilometers ", "km", 1000},
     {" dm decimetre decimetres decimeter decimeters ", "dm", 0.1},
     {" cm centimetre centimetres centimeter centimeters ", "cm", 0.01},
     {" mm millimetre millimetres millimeter millimeters ", "mm", 0.001},
     {" ft feet foot ift ", "feet", 0.3048},
     {" ftus usft sft usfeet ", "us-feet", 1200.0 / 3937},
     {" yd yard yards ", "yards", 0.9144},
     {" fm ftm fath fathom fathoms ", "fathoms", 1.8288},
     {" deg degree degrees dd ", "degrees", 0}}};

bool among(std::string_view list, const std::string& word) {
  return list.find(' ' + word + ' ') != std::string_view::npos;
}

template <class T>
void add_once(std::vector<T>& list, const T& item) {
  if (std::ranges::find(list, item) == list.end()) list.push_back(item);
}

// Joins the words that mean something only together.
std::vector<std::string> phrases_of(std::string_view text) {
  std::string spaced = " ";
  for (const std::string& word : words_of(boost::replace_all_copy(std::string(text), "\xC2\xB0", " deg ")))
    spaced += word + ' ';
  for (const auto& [from, to] :
       std::initializer_list<std::pair<const char*, const char*>>{{" foot ", " ft "},
                                                                  {" feet ", " ft "},
                                                                  {" us survey ft ", " ftus "},
                                                                  {" survey ft ", " ftus "},
                                                                  {" us ft ", " ftus "},
                                                                  {" ft us ", " ftus "},
                                                                  {" international ft ", " ft "},
                                                                  {" intl ft ", " ft "},
                                                                  {" deg e ", " deg east "},
                                                                  {" deg n ", " deg north "},
                                                                  {" downwards ", " down "},
                                                                  {" downward ", " down "},
                                                                  {" upwards ", " up "},
                                                                  {" upward ", " up "},
                                                                  {" negative down ", " up "},
                                                                  {" negative up ", " down "},
                                                                  {" positive down ", " down "},
                                                                  {" positive up ", " up "},
                                                                  // Lowest astronomical tide.
                                                                  {" below lat ", " below "},
                                                                  {" m lat ", " m "},
                                                                  {" depth lat ", " depth "}}) {
    boost::replace_all(spaced, from, to);
  }
  return words_of(spaced);
}

}  // namespace

std::vector<std::string> words_of(std::string_view text) {
  enum class Kind : std::uint8_t { gap, digit, small, capital };
  std::vector<std::string> words;
  Kind last = Kind::gap;
  for (const char c : text) {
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

Meaning meaning_of(std::string_view text) {
  Meaning meaning;
  std::vector<std::string> words = phrases_of(text);
  if (!words.empty() && (words[0] == "e" || words[0] == "n"))
    words[0] = words[0] == "e" ? "easting" : "northing";
  // A minus, a factor, or the tick that stands for feet.
  static const std::regex scaled(R"(^ *-|\*|^[^']*'[^']*$|[^0-9.](10+|0\.0*1|1e-?[0-9])([^0-9]|$))");
  const std::string start(text.substr(0, 200));
  if (std::smatch match; std::regex_search(start, match, scaled))
    meaning.unknown.emplace_back(trim(match.str()));
  for (const std::string& word : words) {
    const auto* const axis = std::ranges::find_if(axis_words, [&](auto list) { return among(list, word); });
    const auto* const unit =
        std::ranges::find_if(unit_words, [&](auto each) { return among(each.words, word); });
    if (among(depth_words, word)) {
      add_once(meaning.axes, 2);
      meaning.says_depth = true;
    } else if (axis != axis_words.end()) {
      add_once(meaning.axes, static_cast<int>(axis - axis_words.begin()));
      if (among(angle_words, word)) add_once(meaning.units, degrees);

    } else if (unit != unit_words.end()) {
      add_once(meaning.units, Unit{std::string(unit->name), unit->metres});
    } else if (word == "down" || word == "up") {
      meaning.positive = word == "down" ? Vertical::depth : Vertical::height;
    } else if (!among(harmless_words, word) && !parse_number(word)) {
      meaning.unknown.push_back(word);
    }
  }
  return meaning;
}

std::optional<Unit> parse_unit(std::string_view text) {
  const Meaning meaning = meaning_of(text);
  if (meaning.units.size() != 1 || !meaning.unknown.empty()) return std::nullopt;
  return meaning.units.front();
}

}  // namespace bem
