// Cutting UTF-8 between its characters.
#pragma once

#include <string_view>

namespace troth {

// Text that is not UTF-8 may have any number of such bytes in a row.
inline constexpr int most_continuing_bytes = 3;

[[nodiscard]] constexpr bool is_within_character(std::string_view text, std::size_t at) {
  return at > 0 && at < text.size() && (static_cast<unsigned char>(text[at]) & 0xc0) == 0x80;
}

// The beginning of `text`, in at most that many bytes.
[[nodiscard]] constexpr std::string_view clip(std::string_view text, std::size_t bytes) {
  for (int step = 0; step < most_continuing_bytes && is_within_character(text, bytes); ++step) --bytes;
  return text.substr(0, bytes);
}

// Its end, likewise.
[[nodiscard]] constexpr std::string_view clip_to_end(std::string_view text, std::size_t bytes) {
  std::size_t from = text.size() > bytes ? text.size() - bytes : 0;
  for (int step = 0; step < most_continuing_bytes && is_within_character(text, from); ++step) ++from;
  return text.substr(from);
}

}  // namespace troth
