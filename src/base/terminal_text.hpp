// Names and errors come from programs and files, and must not command the terminal that shows them.
#pragma once

#include <string>
#include <string_view>

namespace troth {

// Writes each control character, but for a newline or a tab, as in "\x1b".
[[nodiscard]] inline std::string as_text(std::string_view bytes) {
  constexpr std::string_view digits = "0123456789abcdef";
  std::string text;
  for (std::size_t at = 0; at < bytes.size(); ++at) {
    // The second set of them is U+0080 to U+009F.
    const bool is_long = bytes[at] == '\xc2' && at + 1 < bytes.size() && (bytes[at + 1] & 0xe0) == 0x80;
    const auto code = static_cast<unsigned char>(bytes[is_long ? ++at : at]);
    if (is_long || code == 0x7f || (code < ' ' && code != '\n' && code != '\t')) {
      text += {'\\', 'x', digits[code >> 4U], digits[code & 0xfU]};
    } else {
      text += bytes[at];
    }
  }
  return text;
}

}  // namespace troth
