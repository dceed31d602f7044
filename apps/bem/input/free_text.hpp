// Titles, comments and further columns may state a unit, a factor, a sign or an order in any words. They are
// never obeyed, and are searched only for the words that a header may have. See journal/solver/free-text.md.
#pragma once

#include "bem/input/names.hpp"
#include "bem/input/records.hpp"

namespace bem {

struct Stated {
  bool plan = false;
  bool height = false;
  bool sign = false;
  bool order = false;
};

// How a file's coordinates are read, and who has said so.
struct Convention {
  Unit plan = metres;
  Unit height = metres;
  bool is_depth = false;
  bool is_never_positive = false;  // Such heights may be called depths.
  bool y_first = false;
  Stated stated;  // By the header or an option.
  Stated by_option;
  std::size_t header_line = 0;
  // The option for the order. Those for units and the sign are the surface's alone.
  std::string_view columns_option = "--columns";
  bool is_surface = true;

  [[nodiscard]] bool is_fully_stated() const { return stated.plan && stated.height && stated.sign; }
};

// Whether `text` has a factor, or another unit or sign than the convention's.
bool differs_from(const Convention& convention, std::string_view text);

// The lines that the user skips, if they have any letter.
std::vector<Line> skipped_text(const Source& source, const Answers& answers);

// Fails if a line names an order, a unit or a sign that would be left to a default, whatever the user skips
// or ignores. Only options override a second header. One title passes above the header if the convention is
// fully stated and the title does not differ from it, and the rest is checked as below.
void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                const Convention& convention, std::vector<std::string>& account);

// Fails unless the user ignores these lines, and then quotes them in `account`.
void check_text(const Source& source, const Answers& answers, std::span<const Line> lines,
                std::vector<std::string>& account);

// Likewise for a column that is not read, unless it `is_harmless`. `option` accepts it too, if there is one.
void check_further_column(const Source& source, const Answers& answers, const Line& name, bool is_harmless,
                          std::string_view option, std::vector<std::string>& account);

// As a rule does, and a spreadsheet's empty row or its "sep=;".
bool says_nothing(std::string_view text);

}  // namespace bem
