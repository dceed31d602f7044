#include "bem/input/shape.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <boost/container_hash/hash.hpp>
#include <map>

namespace bem {
namespace {

// Dialects that fail within this many bytes are not tried on the rest.
constexpr std::size_t sample_bytes = std::size_t{256} << 10;
constexpr std::string_view marks = ",;|\t";

struct Tally {
  std::size_t numbers = 0;
  std::size_t words = 0;
  std::size_t unsplit = 0;  // Words that another separator would split.
};

struct Candidate {
  Shape shape;
  std::size_t unsplit_columns = 0;
  std::size_t faults = 0;  // Rows of another width, and cells of another kind than their column's.
  std::size_t digest = 0;  // Of the cells, as read.
  bool has_decimal_comma = false;
  bool has_point = false;
  bool has_long_number = false;  // Four digits together, which a file that groups thousands would not have.
  bool has_gap = false;          // Empty columns with no names, as runs of tabs give.

  [[nodiscard]] auto flaws() const { return std::pair(unsplit_columns, faults); }
};

class Trial {
 public:
  Trial(const Source& source, const Answers& answers, Needs needs, bool has_comments)
      : source_(source), answers_(answers), needs_(needs), has_comments_(has_comments) {}

  [[nodiscard]] std::vector<Candidate> readings() const {
    std::vector<Candidate> found;
    for (const auto& [name, separator] : separators) {
      for (const char decimal : {'.', ','}) {
        const Dialect& said = answers_.dialect;
        if ((said.separator != 0 && said.separator != separator) ||
            (said.decimal != 0 && said.decimal != decimal))
          continue;
        if (auto shape = outline({separator, decimal})) found.push_back(judge(*shape, sample_bytes));
      }
    }
    keep_the_soundest(found);
    if (source_.bytes.size() > sample_bytes && !is_settled(found)) {
      for (Candidate& each : found) each = judge(each.shape, source_.bytes.size());
    }
    std::erase_if(found,
                  [&](const Candidate& each) { return lacks_its_comma(each) && !may_be_grouped(each); });
    keep_the_soundest(found);
    // Tabs are blanks too, so both fit a table of tabs.
    const auto by = [](char separator) {
      return [=](const Candidate& each) { return each.shape.dialect.separator == separator; };
    };
    const auto tabs = std::ranges::find_if(found, by('\t'));
    if (tabs != found.end() && tabs->shape.numeric.size() > 1 && std::ranges::any_of(found, by(' ')))
      std::erase_if(found, by(tabs->has_gap ? '\t' : ' '));
    std::vector<Candidate> distinct;
    for (const Candidate& each : found) {
      if (std::ranges::count(distinct, each.digest, &Candidate::digest) == 0) distinct.push_back(each);
    }
    return distinct;
  }

 private:
  // Whether no later row could change the reading. The caller then finds any fault in them.
  static bool is_settled(const std::vector<Candidate>& found) {
    return found.size() == 1 && found[0].shape.columns == found[0].shape.numeric.size() &&
           (found[0].shape.dialect.decimal == '.' || found[0].has_decimal_comma);
  }

  [[nodiscard]] bool has_enough_numbers(const Record& record, Dialect dialect) const {
    return record.numbers(dialect) >= std::min<std::size_t>(needs_.least_numbers, 2);
  }

  [[nodiscard]] bool lacks_its_comma(const Candidate& each) const {
    return each.shape.dialect.decimal == ',' && !each.has_decimal_comma && answers_.dialect.decimal == 0;
  }

  // Whether every point may mark thousands, as in "1.125;2.250". Nobody who groups so separates by commas.
  static bool may_be_grouped(const Candidate& each) {
    return each.has_point && !each.has_long_number && each.faults == 0 && each.shape.dialect.separator != ',';
  }

  // One that lacks its comma so far may stay, but puts out no other.
  void keep_the_soundest(std::vector<Candidate>& found) const {
    if (found.empty()) return;
    const auto rank = [&](const Candidate& each) { return std::pair(lacks_its_comma(each), each.flaws()); };
    const auto least = std::ranges::min(found, {}, rank).flaws();
    std::erase_if(found, [&](const Candidate& each) { return each.flaws() > least; });
  }

  // Leaves out comments.
  template <class Visit>
  void walk(Dialect dialect, std::size_t bytes, const Visit& visit) const {
    std::size_t seen = 0;
    for (Records records(source_, answers_, dialect, has_comments_); seen <= bytes && records.next();) {
      if (records->is_comment) continue;
      visit(*records);
      seen += records->text.size();
    }
  }

  [[nodiscard]] bool is_row(const Record& record, const Shape& shape) const {
    const std::size_t width = shape.numeric.size();
    if (record.filled() > width || !has_enough_numbers(record, shape.dialect)) return false;
    // pandas leaves the name of its row labels empty.
    if (record.fields[0].empty() && record.counts_columns(1)) return false;
    // Points may have anything in their other columns.
    if (needs_.least_numbers > 1 && record.fields.size() == width &&
        record.numbers(shape.dialect) >= needs_.least_numbers &&
        !(shape.numeric[0] && record.counts_columns(1) && !shape.dialect.real(record.fields[0])))
      return true;
    for (std::size_t column = 0; column < width; ++column) {
      if (!shape.numeric[column]) continue;
      if (column >= record.fields.size() ||
          !(shape.dialect.value(record.fields[column]) || means_no_data(record.fields[column])))
        return false;
    }
    return true;
  }

  // No single name starts with a comma, or has one between quotes.
  static bool is_several_names(std::string_view line) {
    return line.starts_with(',') || (line.starts_with('"') && line.find(R"(",")") != std::string_view::npos);
  }

  [[nodiscard]] std::optional<Shape> outline(Dialect dialect) const {
    std::map<std::size_t, std::pair<std::size_t, std::vector<Tally>>> by_width;
    std::size_t width = 0;
    walk(dialect, sample_bytes, [&](const Record& record) {
      if (!has_enough_numbers(record, dialect)) return;
      auto& [rows, tallies] = by_width[record.fields.size()];
      tallies.resize(record.fields.size());
      for (std::size_t column = 0; column < tallies.size(); ++column) {
        const std::string_view cell = record.fields[column];
        if (dialect.value(cell)) {
          ++tallies[column].numbers;
        } else if (!means_no_data(cell)) {
          ++tallies[column].words;
        }
      }
      if (++rows >= by_width[width].first) width = record.fields.size();
    });
    Shape shape{.dialect = dialect, .has_comments = has_comments_};
    std::size_t usable = 0;
    for (const Tally& tally : by_width[width].second) {
      shape.numeric.push_back(tally.numbers != 0 && tally.numbers >= tally.words);
      usable += tally.numbers >= tally.words ? 1 : 0;
    }
    if (usable < needs_.least_numbers || width < needs_.columns) return std::nullopt;
    walk(dialect, sample_bytes, [&](const Record& record) {
      if (shape.first_line == 0 && (answers_.takes(record.line) || is_row(record, shape)))
        shape.first_line = record.line;
    });
    return shape.first_line == 0 ? std::nullopt : std::optional(shape);
  }

  [[nodiscard]] Candidate judge(const Shape& shape, std::size_t bytes) const {
    Candidate result{shape};
    std::vector<Tally> tallies(shape.numeric.size());
    std::size_t& columns = result.shape.columns;
    bool has_title = false;
    std::string_view last_title;
    walk(shape.dialect, bytes, [&](const Record& record) {
      if (record.line == shape.first_line && tallies.size() == 1 &&
          (record.text == ",0" || is_several_names(last_title)))
        ++result.faults;
      if (record.line < shape.first_line) {
        last_title = record.text;
        has_title = has_title || record.fields.size() == tallies.size();
        result.faults += is_bare_numbers(record.text) && !record.counts_columns(1) ? 1 : 0;
        return;
      }
      if (record.filled() > tallies.size() || record.fields.size() < columns) {
        ++result.faults;
        return;
      }
      columns = std::max(columns, record.filled());
      for (std::size_t column = 0; column < record.filled(); ++column)
        count_cell(record.fields[column], tallies[column], result);
    });
    for (std::size_t column = 0; column < columns; ++column) {
      const Tally& tally = tallies[column];
      result.faults += std::min(tally.numbers, tally.words);
      result.unsplit_columns += tally.words > tally.numbers && tally.unsplit == tally.words ? 1 : 0;
      result.has_gap = result.has_gap || (!has_title && tally.numbers + tally.words == 0);
    }
    if (needs_.columns != 0 && columns > needs_.columns) ++result.faults;
    return result;
  }

  static void count_cell(std::string_view cell, Tally& tally, Candidate& result) {
    if (const auto value = result.shape.dialect.value(cell)) {
      ++tally.numbers;
      result.has_decimal_comma = result.has_decimal_comma || cell.find(',') != std::string_view::npos;
      const bool has_point = cell.find('.') != std::string_view::npos;
      result.has_point = result.has_point || has_point;
      result.has_long_number = result.has_long_number || (!has_point && std::abs(value->real()) >= 1000);
      for (const double part : {value->real(), value->imag()})
        boost::hash_combine(result.digest, std::bit_cast<std::uint64_t>(part));
    } else if (!means_no_data(cell)) {
      ++tally.words;
      tally.unsplit += cell.find_first_of(marks) != std::string_view::npos || is_bare_numbers(cell) ? 1 : 0;
      boost::hash_combine(result.digest, std::hash<std::string_view>()(cell));
    }
  }

  const Source& source_;
  const Answers& answers_;
  Needs needs_;
  bool has_comments_;
};

Records at_line(const Source& source, const Answers& answers, const Shape& shape, std::size_t line) {
  Records records(source, answers, shape.dialect, shape.has_comments);
  while (records.next() && records->line < line) {
  }
  return records;
}

std::string show_cells(const Record& record, Dialect dialect) {
  std::vector<std::string> cells;
  for (const std::string_view cell :
       std::span(record.fields).first(std::min<std::size_t>(record.filled(), 12))) {
    const auto number = dialect.real(cell);
    cells.push_back(number ? fmt::format("{}", *number) : quote(cell));
  }
  return fmt::format("[{}]", fmt::join(cells, "; "));
}

[[noreturn]] void ask_which(const Source& source, const Answers& answers,
                            const std::vector<Candidate>& readings) {
  const Shape& first = readings[0].shape;
  const Shape& second = readings[1].shape;
  // The first row on which two of them differ.
  const std::size_t start = std::max(first.first_line, second.first_line);
  Records one = at_line(source, answers, first, start);
  std::size_t line = start;
  for (Records other = at_line(source, answers, second, start);
       show_cells(*one, first.dialect) == show_cells(*other, second.dialect) && one.next() && other.next();)
    line = one->line;
  std::vector<std::string> choices;
  for (const Candidate& reading : readings) {
    const Dialect dialect = reading.shape.dialect;
    std::string options;
    const auto shares = [&](auto part) {
      return std::ranges::count(readings, dialect.*part,
                                [&](const Candidate& each) { return each.shape.dialect.*part; });
    };
    if (shares(&Dialect::separator) != std::ssize(readings)) {
      options += fmt::format(
          " --separator {}:{}", source.name,
          std::ranges::find(separators, dialect.separator, &decltype(separators)::value_type::second)->first);
    }
    if (shares(&Dialect::separator) > 1)
      options += fmt::format(" --decimal {}:{}", source.name, dialect.decimal == '.' ? "point" : "comma");
    choices.push_back(fmt::format(
        "for {} give{}", show_cells(*at_line(source, answers, reading.shape, line), dialect), options));
  }
  source.fail(line, "{} has {} readings: {}", quote(at_line(source, answers, first, line)->text),
              readings.size(), fmt::join(choices, ", or "));
}

}  // namespace

bool is_bare_numbers(std::string_view text) {
  std::string spaced(text);
  std::ranges::replace_if(
      spaced, [](char c) { return marks.find(c) != std::string_view::npos; }, ' ');
  std::vector<std::string_view> parts;
  split(spaced, ' ', parts);
  return !parts.empty() && std::ranges::all_of(parts, [](std::string_view part) {
    return parse_number(part) || parse_complex(part);
  });
}

Shape find_shape(const Source& source, const Answers& answers, Needs needs) {
  require_text(source);
  std::vector<Candidate> readings = Trial(source, answers, needs, true).readings();
  if (readings.empty()) readings = Trial(source, answers, needs, false).readings();
  if (readings.size() > 1) ask_which(source, answers, readings);
  if (!readings.empty()) return readings.front().shape;
  // The caller can say what the table has instead.
  if (needs.columns != 0) return find_shape(source, answers, {needs.least_numbers});
  Line last;
  for (Lines lines(source); const auto text = lines.next();) {
    last = {std::string(*text), lines.number()};
    if (text->end() - source.bytes.begin() > static_cast<std::ptrdiff_t>(sample_bytes)) break;
  }
  if (last.number == 0) source.fail(0, "the file is empty");
  source.fail(last.number, "found no table with {} of plain numbers, without units, up to {}",
              needs.least_numbers == 1 ? "a column" : fmt::format("{} columns", needs.least_numbers),
              quote(last.text));
}

}  // namespace bem
