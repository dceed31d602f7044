// Takes letters between an attempt's envelopes and the cluster. Its calls block, and go on through any change
// of coordinator until the attempt is over. Any thread may make them.
#pragma once

#include <mutex>
#include <set>
#include <vector>

#include "folder/letter.hpp"
#include "folder/mail_marks.hpp"
#include "folder/result_file.hpp"
#include "keeper/node/launcher.hpp"

namespace troth::keeper {

// One request of one domain.
struct Errand {
  std::uint32_t domain = 0;
  std::uint32_t serial = 0;
  Letter letter;
};

// The marks of all that an attempt has restored, been told or emitted on this machine. For any thread.
class SeenMail {
 public:
  void include(const MailMarks& more) {
    const std::lock_guard lock(mutex_);
    marks_.include(more);
  }
  [[nodiscard]] MailMarks marks() const {
    const std::lock_guard lock(mutex_);
    return marks_;
  }
  // Those of the attempt's other machines, which may have computed what this one emits.
  void note_others(const std::set<LetterMark>& messages) {
    const std::lock_guard lock(mutex_);
    others_ = messages;
  }
  [[nodiscard]] std::vector<MailMarks> with_others() const {
    const std::lock_guard lock(mutex_);
    std::vector<MailMarks> all{marks_};
    for (const LetterMark& messages : others_) all.push_back({.sent = messages});
    return all;
  }

 private:
  mutable std::mutex mutex_;
  MailMarks marks_;
  std::set<LetterMark> others_;
};

// A "letters" request that asks only whether the catalog has those.
[[nodiscard]] Json question_about(const std::vector<MailMarks>& marks);

class MailCarrier {
 public:
  struct Charge {
    std::string job;
    std::string life;
    std::string identity;                // of the nodes
    std::shared_ptr<Prepared> prepared;  // has their folder
    std::shared_ptr<const std::atomic<bool>> over;
    std::shared_ptr<SeenMail> seen = std::make_shared<SeenMail>();  // a call fails if the catalog lacks it
  };

  MailCarrier(Machine& machine, Charge charge) : machine_(machine), charge_(std::move(charge)) {}

  // These two return what stood in the way, if anything did. `on_wait` is told why it takes long.
  [[nodiscard]] Verdict emit(std::vector<Errand> files, const std::function<void(std::string)>& on_wait);
  [[nodiscard]] Verdict fetch(Errand message);
  // The coordinator's answer for the messages after the first `seen`. None once the attempt is over.
  // May throw.
  [[nodiscard]] std::optional<Json> await_messages(std::size_t seen);
  // These two are of all the job's attempts, and throw once this one is over.
  [[nodiscard]] bool catalog_has(const MailMarks& marks);
  [[nodiscard]] ResultMail list_all();

 private:
  [[nodiscard]] std::optional<Json> ask_coordinator(const std::string& type, Json request);
  // The same, but throws if the catalog lacks what the attempt has seen.
  [[nodiscard]] std::optional<Json> ask_in_own_past(const std::string& type, Json request);
  [[nodiscard]] fs::path envelope_of(const Errand& errand) const;
  [[nodiscard]] Blob take_into_cache(const Errand& file) const;
  [[nodiscard]] bool fill_envelope(const Errand& message) const;

  Machine& machine_;
  const Charge charge_;
  std::mutex mutex_;
  std::string coordinator_;  // its address, as far as is known; guarded by mutex_
};

}  // namespace troth::keeper
