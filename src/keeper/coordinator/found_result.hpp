// A result that machines keep for a job which a restored catalog has as unfinished. The job may since have
// been sent other messages, so the result is read, and taken up only if it agrees with the catalog's mail.
// For the loop's thread only.
#pragma once

#include "keeper/coordinator/mailbox.hpp"

namespace troth::keeper {

class FoundResult {
 public:
  // Requires: the job takes no more mail while this lives.
  FoundResult(Leadership& leadership, Mailbox& mailbox, Stray result)
      : leadership_(leadership),
        mailbox_(mailbox),
        result_(std::move(result)),
        lifetime_(leadership.machine.loop) {}

  // None until one of `copies` has been read. Then "", or the job's error.
  [[nodiscard]] std::optional<std::string> objection(const std::vector<Copy>& copies);
  [[nodiscard]] std::uint64_t count_files() const { return result_.result_files; }

 private:
  Leadership& leadership_;
  Mailbox& mailbox_;
  const Stray result_;
  Lifetime lifetime_;
  std::optional<std::string> objection_;
  std::size_t tries_ = 0;
  bool is_reading_ = false;
};

}  // namespace troth::keeper
