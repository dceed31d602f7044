// Which of a job's messages and emitted files some work may rest on. The catalog names no group's checkpoint
// or result, and no salvaged part, and may go back to before a letter that they count on. So each has marks.
#pragma once

#include <algorithm>
#include <cstddef>
#include <string>
#include <utility>

#include "control/files.hpp"
#include "control/records.hpp"

namespace troth::keeper {

// A count of a job's first letters of one kind, and their digest.
using LetterMark = std::pair<std::size_t, std::string>;

[[nodiscard]] inline LetterMark extend_mark(const LetterMark& mark, const Blob& next) {
  Checksum digest;
  digest.add(mark.second + next.hash);
  return {mark.first + 1, digest.blob().hash};
}

struct MailMarks {
  LetterMark sent{};
  LetterMark emitted{};

  [[nodiscard]] bool empty() const { return sent.first == 0 && emitted.first == 0; }
  // Requires: one catalog has had both.
  void include(const MailMarks& more) {
    *this = {std::max(sent, more.sent), std::max(emitted, more.emitted)};
  }
};
TROTH_JSON(MailMarks, sent, emitted)

}  // namespace troth::keeper
