// What a node and its keeper tell each other about *letters*: the messages that a job is sent, and the files
// that it emits. See docs/programs/messages.md.
//
// A domain to its keeper:
//   mail          {requests: [MailRequest]}  only domain 0 asks for messages
// Its keeper to it:
//   mail_ready    {serials}  each file is in the catalog, and each message in its envelope
//   mail_unsent   {serials}  those messages have yet to be sent, and `mail_ready` follows when they are
//
// The bytes pass in an *envelope*, a file in result_dir that its reader removes. It has their count in eight
// bytes, then the bytes, and then their checksum as a Blob has it.
#pragma once

#include <fmt/format.h>

#include <climits>
#include <cstdint>

#include "launch/file_names.hpp"
#include "troth/mail_limits.hpp"

namespace troth::launch {

inline constexpr std::size_t envelope_checksum_bytes = 32;
inline constexpr const char* envelope_prefix = "letter-";

struct MailRequest {
  std::uint32_t serial = 0;  // within the domain
  bool emits = false;        // or else it asks for a message
  std::string name;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MailRequest, serial, emits, name)

[[nodiscard]] inline std::string envelope_name(std::string_view prefix, std::uint32_t domain,
                                               std::uint32_t serial) {
  return fmt::format("{}{}-{}", prefix, domain, serial);
}

[[nodiscard]] inline std::string describe_letter(bool is_emitted, std::string_view name) {
  return fmt::format("the {} '{}'", is_emitted ? "emitted file" : "message", name);
}

// Why there can be no such letter, or "".
[[nodiscard]] inline std::string letter_problem(bool is_emitted, const std::string& name,
                                                std::uint64_t bytes = 0) {
  const std::string letter =
      describe_letter(is_emitted, name.substr(0, std::min<std::size_t>(name.find('\0'), NAME_MAX)));
  const auto is_barred = [](unsigned char each) { return each < ' ' || each == '/'; };
  if (name.size() > NAME_MAX)
    return fmt::format("the name of {} is over the limit of {} bytes", letter, NAME_MAX);
  if (name.empty() || name == "." || name == ".." || std::ranges::any_of(name, is_barred) || !is_utf8(name))
    return letter + " needs a plain name in UTF-8, with no folder and no control character";
  if (bytes > max_letter_bytes)
    return fmt::format("{} has {} bytes, which is over the limit of 1 GiB; split it", letter, bytes);
  return "";
}

[[nodiscard]] inline std::string shared_name_error(std::string_view name) {
  return fmt::format("the result's file '{}' has the name of an emitted file", name);
}

[[nodiscard]] inline std::string second_value_error(bool is_emitted, std::string_view name) {
  return describe_letter(is_emitted, name) +
         (is_emitted ? " has other bytes already: two tasks emit that name, or one does not repeat itself"
                     : " has been sent already, with other bytes");
}

}  // namespace troth::launch
