#include "keeper/coordinator/found_result.hpp"

#include "folder/result_file.hpp"
#include "folder/set_aside.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

// A message that the result does not name was not needed for it.
std::string disagreement(const std::optional<ResultMail>& mail, Mailbox& mailbox) {
  for (const bool is_emitted : {false, true}) {
    for (std::size_t seen = 0; seen < mailbox.count(is_emitted);) {
      if (!mail) return "does not say which messages and emitted files it was made with";
      const auto& hashes = is_emitted ? mail->emitted : mail->sent;
      for (const Letter& letter : mailbox.after(is_emitted, seen)) {
        ++seen;
        const auto own = hashes.find(letter.name);
        if (own == hashes.end() ? is_emitted : own->second != letter.blob.hash)
          return fmt::format("was not made with {} that it has now",
                             launch::describe_letter(is_emitted, letter.name));
      }
    }
  }
  return "";
}

}  // namespace

std::optional<std::string> FoundResult::objection(const std::vector<Copy>& copies) {
  if (std::exchange(is_reading_, true)) return objection_;
  const std::string& holder = copies.at(tries_++ % copies.size()).machine;
  const auto read = [caller = leadership_.machine.caller, blob = result_.blob,
                     address = leadership_.roster.find(holder)->report.member.address] {
    ResultReader reader(std::nullopt);
    if (!download(*caller.connect(address, usual_timeout), blob,
                  std::bind_front(&ResultReader::append, &reader)))
      throw NoCopy(blob.hash);
    return reader.publish({}).mail;
  };
  const auto judge = lifetime_.bind([this](const std::optional<ResultMail>& mail) {
    const std::string why = disagreement(mail, mailbox_);
    objection_ = why.empty()
                     ? ""
                     : fmt::format(
                           "the root's promise cannot be set: the job's program or an input is gone, and "
                           "the result that it had before the catalog went back {}; that is set aside as {}",
                           why, name_result(result_.job, "", result_.blob.hash));
    leadership_.wake();
  });
  // Letters that were being written are recorded by then.
  const auto on_read = [this, judge](const std::optional<ResultMail>& mail) {
    leadership_.ledger.confirm([judge, mail] { judge(mail); });
  };
  lifetime_.offload(read, on_read, [this](const std::string&) { is_reading_ = false; });
  return std::nullopt;
}

}  // namespace troth::keeper
