// The lines of a table as one dialect splits them, and what the user has said of them.
#pragma once

#include <array>
#include <span>

#include "bem/input/text.hpp"

namespace bem {

inline constexpr char no_separator = '\n';
inline constexpr std::array<std::pair<std::string_view, char>, 6> separators{{{"none", no_separator},
                                                                              {"comma", ','},
                                                                              {"semicolon", ';'},
                                                                              {"bar", '|'},
                                                                              {"tab", '\t'},
                                                                              {"blank", ' '}}};

// Zero stands for either being unknown.
struct Dialect {
  char separator = 0;
  char decimal = 0;

  // Thousands may be grouped by blanks, or by the mark that is not the decimal one.
  [[nodiscard]] std::optional<double> real(std::string_view cell) const;
  [[nodiscard]] std::optional<std::complex<double>> value(std::string_view cell) const;
};

inline constexpr std::size_t most_lines_in_a_message = 200;

// As in "3,5-7". The lines must ascend.
std::string list_lines(std::span<const std::size_t> lines);

// The user's answers to what a file leaves open.
struct Answers {
  Dialect dialect;
  std::vector<LineRange> skipped;
  std::vector<LineRange> taken;  // As rows, whatever else they could be.
  bool ignores_text = false;     // Its titles, comments and further columns.

  [[nodiscard]] bool takes(std::size_t line) const { return holds(taken, line); }
};

// Fails, with the option for each reading. `other` is what else than a row the first of the lines could be.
[[noreturn]] void ask_about_lines(const Source& source, std::span<const std::size_t> lines,
                                  std::string_view text, std::string_view other);

// For a file that is no table.
void refuse_answers(const Source& source, const Answers& answers);

struct Record {
  std::string_view text;
  std::size_t line = 0;
  bool is_comment = false;
  bool has_open_quote = false;
  std::vector<std::string_view> fields;

  // The number of fields up to the last one that holds anything.
  [[nodiscard]] std::size_t filled() const;
  [[nodiscard]] std::size_t numbers(const Dialect& dialect) const;
  // Whether the fields from `first` on count up from `start`. pandas names columns so, from 0.
  [[nodiscard]] bool counts_columns(std::size_t first, std::size_t start = 0) const;
};

class Records {
 public:
  // `answers` must outlive this.
  Records(const Source& source, const Answers& answers, Dialect dialect, bool has_comments)
      : lines_(source, answers.skipped), answers_(&answers), dialect_(dialect), has_comments_(has_comments) {}

  // Moves to the next line that holds anything and is not skipped. A quoted field may run over several.
  bool next();
  const Record& operator*() const { return record_; }
  const Record* operator->() const { return &record_; }

 private:
  void close_quote();

  Lines lines_;
  const Answers* answers_;
  Dialect dialect_;
  bool has_comments_;
  Record record_;
};

}  // namespace bem
