#include "keeper/node/attempt_mail.hpp"

namespace troth::keeper {

void AttemptMail::take(std::uint32_t domain, const std::vector<launch::MailRequest>& requests) {
  for (const auto& [serial, emits, name] : requests) {
    if (emits) {
      files_.push_back({domain, serial, {name}});
    } else if (const auto sent = sent_.find(name); sent != sent_.end()) {
      fetches_.push_back({domain, serial, sent->second});
    } else {
      unsent_.emplace(name, untold_.emplace_back(Errand{domain, serial, {name}}));
    }
  }
  emit_next();
  fetch_next();
  watch();
}

void AttemptMail::tell(const char* type, const std::vector<Errand>& errands) const {
  std::map<std::uint32_t, std::vector<std::uint32_t>> by_domain;
  for (const Errand& errand : errands) by_domain[errand.domain].push_back(errand.serial);
  for (const auto& [domain, serials] : by_domain)
    events_.tell(domain, {{"type", type}, {"serials", serials}});
}

void AttemptMail::emit_next() {
  if (files_.empty() || std::exchange(is_emitting_, true)) return;
  std::vector<Errand> batch;
  for (; !files_.empty() && batch.size() < max_letters_in_page; files_.pop_front())
    batch.push_back(files_.front());
  const auto then = lifetime_.bind([this, batch](const Verdict& verdict) {
    if (verdict.trouble != Trouble::none) return events_.complain(verdict);
    tell("mail_ready", batch);
    is_emitting_ = false;
    delay_.clear();
    emit_next();
  });
  const auto on_wait = lifetime_.bind([this](const std::string& why) { delay_ = why; });
  audit_began_ = now();
  events_.clear_to_leave([this, batch, on_wait, then](const launch::LibraryCopies& libraries) {
    audit_began_.reset();
    in_background([carrier = carrier_, batch, libraries, on_wait, then] {
      then(carrier->emit(batch, libraries, on_wait));
    });
  });
}

void AttemptMail::fetch_next() {
  if (fetches_.empty() || std::exchange(is_fetching_, true)) return;
  const auto then = lifetime_.bind([this](const Verdict& verdict) {
    if (verdict.trouble != Trouble::none) return events_.complain(verdict);
    tell("mail_ready", {fetches_.front()});
    fetches_.pop_front();
    is_fetching_ = false;
    fetch_next();
  });
  in_background([carrier = carrier_, message = fetches_.front(), then] { then(carrier->fetch(message)); });
}

void AttemptMail::watch() {
  if (unsent_.empty() || std::exchange(is_watching_, true)) return;
  lifetime_.offload([carrier = carrier_, seen = sent_.size()] { return carrier->await_messages(seen); },
                    [this](const std::optional<Json>& answer) {
                      if (answer) on_messages(*answer);
                    },
                    [this](const std::string& error) {
                      events_.complain({Trouble::unfit, error});
                    });
}

void AttemptMail::on_messages(const Json& answer) {
  for (const Letter& letter : answer.at("letters").get<std::vector<Letter>>()) {
    sent_[letter.name] = letter;
    while (const auto asked = unsent_.extract(letter.name))
      fetches_.emplace_back(asked.mapped()).letter = letter;
  }
  std::erase_if(untold_, [this](const Errand& each) { return sent_.contains(each.letter.name); });
  if (answer.at("count") <= sent_.size()) tell("mail_unsent", std::exchange(untold_, {}));
  is_watching_ = false;
  fetch_next();
  watch();
}

std::string AttemptMail::note() const {
  if (audit_began_ && now() > *audit_began_ + usual_timeout)
    return "an emitted file waits for every machine to check its copy of the program";
  if (!delay_.empty()) return "an emitted file needs two copies: " + delay_;
  if (unsent_.size() == untold_.size()) return "";
  return fmt::format("it has asked for {}, which has not been sent",
                     launch::describe_letter(false, unsent_.begin()->first));
}

}  // namespace troth::keeper
