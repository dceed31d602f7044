// A result that machines keep for a job which a restored catalog has as unfinished. The job may since have
// been sent other messages, so the result is read, and taken up only if it agrees with the catalog's mail,
// and with the results of the jobs that it reads. The catalog first gets back the letters that the result
// names. For the loop's thread only.
#pragma once

#include <deque>

#include "folder/result_file.hpp"
#include "keeper/coordinator/mail/mailbox.hpp"

namespace troth::keeper {

class FoundResult {
 public:
  // Requires: the job takes no more mail while this lives.
  FoundResult(Leadership& leadership, Mailbox& mailbox, Stray result)
      : leadership_(leadership),
        mailbox_(mailbox),
        result_(std::move(result)),
        lifetime_(leadership.machine.loop) {}

  // None until one of `copies` has been read, and its letters are recorded. Then "", or the job's error.
  // Requires: the jobs that it reads have ended, and `sources` has their results.
  [[nodiscard]] std::optional<std::string> objection(const std::vector<Copy>& copies,
                                                     const Whereabouts& sources);
  // Why it waits for a machine, or "".
  [[nodiscard]] const std::string& waiting() const { return waiting_; }
  [[nodiscard]] std::uint64_t count_files() const { return result_.result_files; }

 private:
  void read(const std::vector<Copy>& copies, const std::string& sources);
  [[nodiscard]] std::string judge() const;
  [[nodiscard]] bool lacks_letters() const;
  // These return whether that is over.
  [[nodiscard]] bool regain_letters();
  [[nodiscard]] bool find_letters();
  [[nodiscard]] bool record_letters();

  Leadership& leadership_;
  Mailbox& mailbox_;
  const Stray result_;
  Lifetime lifetime_;
  bool agrees_ = false;
  std::optional<ResultMail> mail_;
  bool has_same_sources_ = false;
  std::optional<std::deque<Mailbox::Post>> posts_;  // with each letter once for each of its holders
  std::uint64_t found_at_ = 0;                      // the roster's version then
  std::string waiting_;
  std::optional<std::string> objection_;
  std::size_t tries_ = 0;
  bool is_reading_ = false;
};

}  // namespace troth::keeper
