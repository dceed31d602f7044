// Lines, words and numbers of a text file, and errors that name a place in it.
#pragma once

#include <fmt/format.h>

#include <complex>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <troth/error.hpp>
#include <vector>

namespace bem {

// A fault in what the user gave us, as opposed to one of ours.
using InputError = troth::user_error;

struct LineRange {
  std::size_t first = 0;
  std::size_t last = 0;
};

bool holds(std::span<const LineRange> ranges, std::size_t line);

struct Source {
  std::string_view name;
  std::string_view bytes;

  // Line 0 stands for the file as a whole.
  template <class... Arguments>
  [[noreturn]] void fail(std::size_t line, fmt::format_string<Arguments...> format,
                         Arguments&&... arguments) const {
    const std::string place = line == 0 ? std::string(name) : fmt::format("{}, line {}", name, line);
    throw InputError(place + ": " + fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

struct Line {
  std::string text;
  std::size_t number = 0;
  bool is_comment = false;
};

// Walks the lines of a file. They may end in LF, CRLF or CR, and a UTF-8 byte-order mark is skipped.
class Lines {
 public:
  // `skipped` are left out, and must outlive this.
  explicit Lines(const Source& source, std::span<const LineRange> skipped = {});

  // The next line that is neither blank nor a comment, without its trailing blanks. The comments before it
  // are appended to `comments`, without their marks.
  std::optional<std::string_view> next(std::vector<Line>* comments = nullptr);
  // The same, but a comment is a line like any other.
  std::optional<std::string_view> next_of_any_kind();
  // The next `count` bytes as they are, or nothing if the file is shorter.
  std::optional<std::string_view> take(std::size_t count);
  // The number of the line that next() returned last.
  [[nodiscard]] std::size_t number() const { return number_; }

 private:
  std::string_view rest_;
  std::span<const LineRange> skipped_;
  std::size_t number_ = 0;
};

// Requires: the line is not blank.
bool is_comment(std::string_view line);
// Without its marks.
std::string comment_text(std::string_view line);

// Refuses UTF-16, archives and other files that are not 8-bit text.
void require_text(const Source& source);

std::string_view trim(std::string_view text);
std::string lower_case(std::string_view text);
// A short, printable form of `text` in quotes, for messages.
std::string quote(std::string_view text, std::size_t longest = 40);

// Splits at `separator`, or at runs of blanks if that is a space. Fields lose their blanks and double quotes.
// Returns false if the line ends inside quotes.
bool split(std::string_view line, char separator, std::vector<std::string_view>& fields);

// Whether a field is empty or a word such as NA or null.
bool means_no_data(std::string_view field);

// A number with a decimal point, in C or Fortran notation. "nan" and "inf" are numbers.
std::optional<double> parse_number(std::string_view text);
// The same, with a decimal point or a decimal comma.
std::optional<double> parse_with_comma(std::string_view text);
// Python's "(1+2j)" and MATLAB's "1+2i".
std::optional<std::complex<double>> parse_complex(std::string_view text);

// Reads the numbers of a grid, which may use decimal points or decimal commas but not both.
class Numbers {
 public:
  explicit Numbers(const Source& source) : source_(source) {}

  // Whether `text` looks like a number in either style.
  static bool resembles(std::string_view text);
  double parse(std::string_view text, std::size_t line);
  // Call after the last number. Fails if every comma could as well have marked thousands.
  void finish() const;

 private:
  Source source_;
  std::size_t point_line_ = 0;
  std::size_t comma_line_ = 0;
  std::string first_with_comma_;
  bool comma_is_decimal_ = false;
};

}  // namespace bem
