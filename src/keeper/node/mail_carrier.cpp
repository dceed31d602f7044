#include "keeper/node/mail_carrier.hpp"

#include "folder/envelope.hpp"
#include "launch/mail.hpp"

namespace troth::keeper {

namespace {

// A coordinator that is paused is replaced in about this long.
constexpr Timeout coordinator_patience{2000};
constexpr std::chrono::milliseconds mail_retry_pause{100};

}  // namespace

// This keeper is asked first, and after any trouble, since it names the coordinator.
std::optional<Json> MailCarrier::ask_coordinator(const std::string& type, Json request) {
  request.update(
      {{"job", charge_.job}, {"life", charge_.life}, {"timeline", charge_.latest->get().timeline}});
  while (!*charge_.over) {
    std::unique_lock lock(mutex_);
    const std::string address = coordinator_.empty() ? machine_.self.address : coordinator_;
    lock.unlock();
    std::string next;
    try {
      Json answer = machine_.caller.call(address, type, request, coordinator_patience);
      if (!answer.contains("redirect") && !answer.contains("again") && !answer.contains("try_others")) {
        charge_.latest->include(answer.value("moment", Moment()));
        return answer;
      }
      if (address == machine_.self.address) next = answer.value("redirect", "");
    } catch (const std::runtime_error&) {
      next.clear();
    }
    if (next.empty()) std::this_thread::sleep_for(mail_retry_pause);
    lock.lock();
    coordinator_ = next;
  }
  return std::nullopt;
}

fs::path MailCarrier::envelope_of(const Errand& errand) const {
  return charge_.prepared->folder / "result" /
         launch::envelope_name(launch::envelope_prefix, errand.domain, errand.serial);
}

Blob MailCarrier::take_into_cache(const Errand& file) const {
  const fs::path envelope = envelope_of(file);
  machine_.blobs.require_room(fs::file_size(envelope));
  return machine_.blobs.add([&](const Sink& sink) {
    sink(letter_line(charge_.job, charge_.life, true, file.letter.name));
    read_envelope(envelope, sink);
  });
}

Verdict MailCarrier::emit(std::vector<Errand> files, const launch::LibraryCopies& libraries,
                          const std::function<void(std::string)>& on_wait) try {
  std::vector<Letter> letters;
  for (const Errand& file : files) letters.push_back({file.letter.name, take_into_cache(file)});
  const Json request{{"emitted", true},
                     {"letters", letters},
                     {"from", machine_.self.name},
                     {"identity", charge_.identity},
                     {"libraries", libraries}};
  std::optional<Json> answer;
  while ((answer = ask_coordinator("post", request)) && !answer->contains("kept")) {
    if (answer->contains("objection")) return {Trouble::failed, answer->at("objection")};
    on_wait(answer->value("waiting", ""));
    if (!answer->contains("missing")) continue;
    std::this_thread::sleep_for(mail_retry_pause);
    for (std::size_t index = 0; index < files.size(); ++index) {
      if (!machine_.blobs.find(letters[index].blob)) (void)take_into_cache(files[index]);
    }
  }
  for (const Letter& letter : letters) machine_.blobs.drop_cached(letter.blob);
  for (const Errand& file : files) discard(envelope_of(file));
  return {};
} catch (const std::exception& error) {
  return {Trouble::unfit, fmt::format("cannot store an emitted file: {}", error.what())};
}

bool MailCarrier::fill_envelope(const Errand& message) const {
  Letter letter = message.letter;
  std::ranges::stable_partition(letter.addresses,
                                [this](const std::string& each) { return each == machine_.self.address; });
  std::optional<OpenFile> envelope;
  std::optional<Checksum> checksum;
  const bool found = read_letter(machine_.caller, letter, [&] {
    checksum.emplace();
    envelope.emplace(envelope_of(message), O_WRONLY | O_CREAT | O_TRUNC);
    envelope->write_all({reinterpret_cast<const char*>(&letter.bytes), sizeof letter.bytes});
    return [&](std::string_view bytes) {
      checksum->add(bytes);
      envelope->write_all(bytes);
    };
  });
  if (found) envelope->write_all(checksum->blob().hash);
  return found;
}

Verdict MailCarrier::fetch(Errand message) try {
  const std::string name = message.letter.name;
  machine_.blobs.require_room(message.letter.bytes);
  // What was listed earlier may be out of date.
  for (bool is_fresh = false; !fill_envelope(message); is_fresh = true) {
    if (is_fresh && message.letter.may_be_lost) return {Trouble::failed, lost_letter_error(false, name)};
    if (is_fresh) std::this_thread::sleep_for(mail_retry_pause);
    const std::optional<Json> answer = ask_coordinator("letters", {{"emitted", false}, {"name", name}});
    if (!answer) break;
    message.letter = answer->at("letters").at(0);
  }
  return {};
} catch (const std::exception& error) {
  return {Trouble::unfit, fmt::format("cannot store a message: {}", error.what())};
}

std::optional<Json> MailCarrier::await_messages(std::size_t seen) {
  return ask_coordinator("letters", {{"emitted", false}, {"after", seen}});
}

ResultMail MailCarrier::list_all() {
  ResultMail mail;
  for (const bool is_emitted : {false, true}) {
    auto& hashes = is_emitted ? mail.emitted : mail.sent;
    for (std::size_t count = SIZE_MAX; hashes.size() < count;) {
      const std::optional<Json> answer =
          ask_coordinator("letters", {{"emitted", is_emitted}, {"after", hashes.size()}, {"at_once", true}});
      if (!answer) throw std::runtime_error("the attempt is over");
      for (const Letter& letter : answer->at("letters").get<std::vector<Letter>>())
        hashes[letter.name] = letter.blob.hash;
      count = answer->at("count");
    }
  }
  return mail;
}

}  // namespace troth::keeper
