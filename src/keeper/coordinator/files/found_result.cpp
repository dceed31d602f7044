#include "keeper/coordinator/files/found_result.hpp"

#include "folder/set_aside.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

std::string disagreement(const std::optional<ResultMail>& mail, Mailbox& mailbox) {
  for (const bool is_emitted : {false, true}) {
    for (std::size_t seen = 0; seen < mailbox.count(is_emitted);) {
      if (!mail) return "does not say which messages and emitted files it was made with";
      for (const Letter& letter : mailbox.after(is_emitted, seen)) {
        ++seen;
        if (!mail->agrees_with(is_emitted, letter.name, letter.blob.hash))
          return fmt::format("was not made with {} that it has now",
                             launch::describe_letter(is_emitted, letter.name));
      }
    }
  }
  return "";
}

}  // namespace

std::optional<std::string> FoundResult::objection(const std::vector<Copy>& copies,
                                                  const Whereabouts& sources) {
  if (!std::exchange(is_reading_, true)) read(copies, digest_of_sources(sources));
  if (!objection_ && agrees_ && regain_letters()) objection_ = judge();
  return objection_;
}

void FoundResult::read(const std::vector<Copy>& copies, const std::string& sources) {
  const std::string& holder = copies.at(tries_++ % copies.size()).machine;
  const auto read_head = [sources, download = leadership_.machine.download, blob = result_.blob,
                          address = leadership_.roster.find(holder)->report.member.address] {
    ResultReader reader(std::nullopt);
    if (!download(address, blob, std::bind_front(&ResultReader::append, &reader))) throw NoCopy(blob.hash);
    const Unpacked head = reader.publish({});
    return std::pair(head.mail, head.sources == sources);
  };
  const auto compare = lifetime_.bind([this] {
    const std::string error = judge();
    agrees_ = error.empty();
    if (!agrees_) objection_ = error;
    leadership_.wake();
  });
  // Letters that were being written are recorded by then.
  const auto on_read = [this, compare](const std::pair<std::optional<ResultMail>, bool>& head) {
    std::tie(mail_, has_same_sources_) = head;
    leadership_.ledger.confirm(compare);
  };
  lifetime_.offload(read_head, on_read, [this](const std::string&) { is_reading_ = false; });
}

std::string FoundResult::judge() const {
  const std::string why = has_same_sources_ ? disagreement(mail_, mailbox_)
                                            : "does not name the present results of the jobs that it reads";
  if (why.empty()) return "";
  return fmt::format(
      "the root's promise cannot be set: the job's program or an input is gone, and the result that it had "
      "before the catalog went back {}; that is set aside as {}",
      why, name_result(result_.job, "", result_.blob.hash));
}

bool FoundResult::lacks_letters() const {
  for (const bool is_emitted : {false, true}) {
    for (const auto& [name, hash] : is_emitted ? mail_->emitted : mail_->sent) {
      if (mailbox_.named(is_emitted, name).empty()) return true;
    }
  }
  return false;
}

// An ended job gets no more, so it does without a letter only once every machine has been found without it.
bool FoundResult::regain_letters() {
  const Roster& roster = leadership_.roster;
  waiting_.clear();
  if (!mail_) return true;
  if (posts_ && posts_->empty() && found_at_ != roster.version()) posts_.reset();
  if (!find_letters() || !record_letters()) return false;
  if (!lacks_letters()) return true;
  if (const std::string absentee = roster.describe_absentee(); !absentee.empty())
    waiting_ =
        "its result has been found, but some of its messages and emitted files may be only on " + absentee;
  return waiting_.empty() && found_at_ == roster.version();
}

bool FoundResult::find_letters() {
  if (posts_) return true;
  found_at_ = leadership_.roster.version();
  const Sighting sighting = leadership_.sight_result(result_.life, result_.blob.hash);
  const bool is_final =
      sighting.all_answered && sighting.are_annexes_read && leadership_.roster.any_suspect().empty();
  std::map<std::pair<bool, std::string>, std::vector<Letter>> lots;  // by kind and holder
  for (const bool is_emitted : {false, true}) {
    for (const auto& [name, hash] : is_emitted ? mail_->emitted : mail_->sent) {
      if (!mailbox_.named(is_emitted, name).empty()) continue;
      if (const auto sound = sighting.sound_annexes.find(hash); sound != sighting.sound_annexes.end()) {
        for (const std::string& holder : sighting.annexes.at(hash))
          lots[{is_emitted, holder}].push_back({name, sound->second});
      } else if (!is_final) {
        return false;
      }
    }
  }
  posts_.emplace();
  for (const auto& [lot, letters] : lots) {
    for (std::size_t index = 0; index < letters.size(); ++index) {
      if (index % max_letters_in_page == 0) posts_->push_back({lot.first, {}, lot.second});
      posts_->back().letters.push_back(letters[index]);
    }
  }
  return true;
}

// A letter that has been lost since it was seen costs only itself.
bool FoundResult::record_letters() {
  for (std::deque<Mailbox::Post>& posts = posts_.value(); !posts.empty(); posts.pop_front()) {
    Mailbox::Post& post = posts.front();
    std::erase_if(post.letters,
                  [&](const Letter& each) { return !mailbox_.named(post.is_emitted, each.name).empty(); });
    const Json standing = mailbox_.post(post, Mailbox::Door::open);
    if (!standing.contains("missing") && standing.contains("waiting")) return false;
    if (post.letters.size() < 2) continue;
    for (const Letter& letter : post.letters) posts.push_back({post.is_emitted, {letter}, post.from});
  }
  return true;
}

}  // namespace troth::keeper
