// One record of the catalog: some of a job's messages and emitted files, which the same machines hold.
#pragma once

#include "control/records.hpp"

namespace troth::keeper {

inline constexpr std::string_view mail_prefix = "mail/";

struct MailPage {
  struct Entry {
    bool is_emitted = false;
    std::uint32_t position = 0;  // among the job's letters of its kind
    std::string name;
  };

  KeptFile file;
  std::vector<Entry> entries{};  // one for each blob

  // May throw.
  [[nodiscard]] static MailPage parse(const std::string& text);
  [[nodiscard]] std::string text() const;
};

// A job's keys sort by number.
[[nodiscard]] std::string mail_key(const std::string& life, std::size_t number);
[[nodiscard]] std::string life_in_mail_key(const std::string& key);

}  // namespace troth::keeper
