// Writes the source of length_words() from ICU's copy of the Unicode CLDR: write_lengths FILE.
// It runs during the build, so that the solver does not carry ICU's 30 MB to each machine.
#include <fmt/format.h>
#include <unicode/ucnv.h>
#include <unicode/uloc.h>
#include <unicode/ures.h>
#include <unicode/uscript.h>
#include <unicode/utrans.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <iostream>
#include <map>
#include <memory>
#include <set>
#include <stdexcept>
#include <string>

namespace {

using Text = std::u16string;
using Bundle = std::unique_ptr<UResourceBundle, decltype([](UResourceBundle* each) { ures_close(each); })>;

// Beside UTF-8, those in which Windows saves text.
constexpr const char* encodings[] = {"UTF-8",        "windows-1250", "windows-1251",
                                     "windows-1252", "windows-1253", "windows-1257"};

Text transformed(Text text, const Text& rules) {
  static std::map<Text, std::shared_ptr<UTransliterator>> opened;
  UErrorCode error = U_ZERO_ERROR;
  std::shared_ptr<UTransliterator>& transform = opened[rules];
  if (transform == nullptr)
    transform.reset(utrans_openU(rules.c_str(), -1, UTRANS_FORWARD, nullptr, 0, nullptr, &error),
                    utrans_close);
  auto length = static_cast<std::int32_t>(text.size());
  std::int32_t limit = length;
  text.resize(4 * text.size());
  utrans_transUChars(transform.get(), text.data(), &length, 4 * length, 0, &limit, &error);
  if (U_FAILURE(error) != 0) throw std::runtime_error(u_errorName(error));
  return text.substr(0, length);
}

// With small ASCII letters, as the reader's words have. It is empty if the encoding lacks a letter.
std::string encoded(const Text& text, const char* encoding) {
  UErrorCode error = U_ZERO_ERROR;
  UConverter* const converter = ucnv_open(encoding, &error);
  ucnv_setFromUCallBack(converter, UCNV_FROM_U_CALLBACK_STOP, nullptr, nullptr, nullptr, &error);
  const auto length = static_cast<std::int32_t>(text.size());
  std::string bytes(4 * text.size(), 0);
  bytes.resize(ucnv_fromUChars(converter, bytes.data(), 4 * length, text.data(), length, &error));
  ucnv_close(converter);
  for (char& c : bytes) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return U_FAILURE(error) != 0 ? "" : bytes;
}

// Each number and case, from patterns such as "{0} jalkaa". Names of several words are left out.
void add_forms(UResourceBundle* names, std::set<Text>& forms) {
  UErrorCode error = U_ZERO_ERROR;
  if (ures_getType(names) != URES_STRING) {
    while (ures_hasNext(names) != 0)
      add_forms(Bundle(ures_getNextResource(names, nullptr, &error)).get(), forms);
    return;
  }
  if (const std::string key = ures_getKey(names); key == "gender" || key == "per") return;
  std::int32_t length = 0;
  Text form = ures_getString(names, &length, &error);
  constexpr const char16_t* around = u"{0}-. \u00A0\u202F";
  form.erase(form.find_last_not_of(around) + 1).erase(0, form.find_first_not_of(around));
  if (!form.empty() && form.find_first_of(around) == Text::npos) forms.insert(form);
}

// These give a noun no ending but the plural's, which the data have.
bool has_no_cases(const std::string& locale) {
  constexpr std::string_view languages = " ast ca ceb en es fil fr gl ia id it kea ms pt rm sc ";
  return languages.find(' ' + locale.substr(0, locale.find('_')) + ' ') != std::string_view::npos;
}

struct Forms {
  std::set<Text> fixed, inflected;
};

Forms forms_of(std::initializer_list<const char*> units) {
  Forms forms;
  for (std::int32_t locale = 0; locale < uloc_countAvailable(); ++locale) {
    for (const char* unit : units) {
      // Newer data leave out a name that equals the short one.
      for (const char* width : {"units", "unitsShort"}) {
        UErrorCode error = U_ZERO_ERROR;
        Bundle names(ures_open("ICUDATA-unit", uloc_getAvailable(locale), &error));
        for (const char* key : {width, "length", unit})
          names.reset(ures_getByKey(names.get(), key, nullptr, &error));
        if (U_SUCCESS(error) != 0)
          add_forms(names.get(), has_no_cases(uloc_getAvailable(locale)) ? forms.fixed : forms.inflected);
      }
    }
  }
  if (forms.fixed.empty()) throw std::runtime_error("this ICU has no names of units");
  return forms;
}

struct Table {
  std::set<std::string> rows;

  void add(const Forms& forms, bool is_metre, std::size_t shortest) {
    for (const Text& form : forms.fixed) add(form, is_metre, shortest, false);
    for (const Text& form : forms.inflected) add(form, is_metre, shortest, true);
  }

  // A short word is some other word too, in one language or another. So is a short stem.
  void add(const Text& form, bool is_metre, std::size_t shortest, bool inflects) {
    UErrorCode error = U_ZERO_ERROR;
    const UScriptCode script = uscript_getScript(form[0], &error);
    // Three letters are the root of many words there, so only the article and "in" may come first.
    if (script == USCRIPT_ARABIC && form.size() == shortest) {
      for (const char16_t* first : {u"", u"ال", u"بال"}) add_row(first + form, "whole", is_metre);
      return;
    }
    if (uscript_isCased(script) == 0) {
      if (form.size() >= (script == USCRIPT_HAN || script == USCRIPT_HANGUL ? 2 : shortest))
        add_row(form, "anywhere", is_metre);
      return;
    }
    for (const char16_t* rules : {u"Lower", u"Upper", u"Title", u"Latin-ASCII"}) {
      const Text word = transformed(form, rules);
      if (word.size() >= shortest) add_row(word, "whole", is_metre);
      for (const Text& stem : {word, word.substr(0, word.size() - 1)}) {
        if (inflects && stem.size() >= shortest && encoded(stem, "UTF-8").size() > shortest)
          add_row(stem, "stem", is_metre);
      }
    }
  }

  void add_row(const Text& text, std::string_view part, bool is_metre) {
    for (const char* encoding : encodings) {
      std::string escaped;
      for (const unsigned char byte : encoded(text, encoding)) escaped += fmt::format("\\{:o}", byte);
      if (!escaped.empty())
        rows.insert(fmt::format("{{\"{}\", LengthWord::Part::{}, {}}},", escaped, part, is_metre));
    }
  }
};

}  // namespace

int main(int /*argc*/, char** argv) try {
  Table table;
  table.add(forms_of({"meter"}), true, 3);
  table.add(forms_of({"foot", "fathom", "kilometer", "decimeter", "centimeter", "millimeter"}), false, 3);
  // No sea is charted in these, so their short names more likely mean something else.
  table.add(forms_of({"yard", "inch", "mile", "nautical-mile"}), false, 5);
  std::ofstream out(argv[1]);
  out.exceptions(std::ios::failbit | std::ios::badbit);
  out << "#include \"bem/lexicon/lengths.hpp\"\nnamespace bem {\nconstexpr LengthWord words[] = {\n";
  for (const std::string& row : table.rows) out << row << '\n';
  out << "};\nstd::span<const LengthWord> length_words() { return words; }\n}\n" << std::flush;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
