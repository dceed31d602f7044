// The words of a remark, as they are written, and which of them the reader knows.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace bem {

struct Token {
  std::string word;
  std::string_view written;
  std::string_view gap;  // Before it.

  [[nodiscard]] bool follows(std::string_view marks) const {
    return gap.find_first_of(marks) != std::string_view::npos;
  }
  [[nodiscard]] bool is_number() const { return word[0] >= '0' && word[0] <= '9'; }
  [[nodiscard]] bool has_capital() const { return written != word; }
  [[nodiscard]] bool is_in_capitals() const { return written.back() != word.back(); }
  [[nodiscard]] bool is_a_name() const { return has_capital() && !is_in_capitals(); }
};

std::vector<Token> tokens_of(std::string_view text);

// `words` has a blank before and after each, and `stems` only between them.
bool has_any(std::span<const Token> tokens, std::string_view words);
bool starts_as(std::string_view stems, const std::string& word);

bool is_foreign_depth(const std::string& word);
bool is_foreign_quantity(const std::string& word);
bool is_quantity(const std::string& word);
bool is_unknown(const Token& token);

}  // namespace bem
