#include "keeper/coordinator/mail/mail_desk.hpp"

#include "keeper/coordinator/old_records.hpp"

namespace troth::keeper {

namespace {

constexpr std::chrono::milliseconds longest_mail_wait{400};

bool are_lasting(Job& job, const Mailbox::Post& post, LastingLetters& lasting) {
  std::vector<Letter> kept;
  for (const Letter& letter : post.letters)
    std::ranges::move(job.mailbox().named(post.is_emitted, letter.name), std::back_inserter(kept));
  return lasting.count_ready(job.record(), post.is_emitted, kept) == kept.size();
}

auto posting(const Json& request, LastingLetters& lasting) {
  return [&lasting,
          post = Mailbox::Post{request.at("emitted"), request.at("letters"), request.value("from", "")},
          identity = request.value("identity", ""),
          libraries = request.value("libraries", launch::LibraryCopies()),
          is_inherited = request.value("inherited", false)](Job& job) {
    if (!is_inherited && !job.ended() &&
        job.mailbox().count(false) < job.record().submission.origins.value("inherited_messages", 0U))
      return std::pair(Json{{"waiting", "the job is being given its earlier messages"}}, false);
    if (!post.is_emitted) job.note_call();
    using Door = Mailbox::Door;
    const bool admits = job.takes_mail() && (!post.is_emitted || job.has_identity(identity));
    if (admits && post.is_emitted) {
      lasting.note_emitters(identity);
      if (const std::string conflict = job.note_emitters(libraries); !conflict.empty())
        return std::pair(Json{{"objection", conflict}}, true);
    }
    const Json answer = job.mailbox().post(post, job.ended() ? Door::shut
                                                 : admits    ? Door::open
                                                             : Door::shut_for_now);
    if (answer.contains("kept") && !are_lasting(job, post, lasting))
      return std::pair(Json{{"waiting", lasting.problem()}}, false);
    return std::pair(answer, answer.contains("missing") || !answer.contains("waiting"));
  };
}

auto listing(const Json& request, LastingLetters& lasting) {
  return [&lasting, is_emitted = request.at("emitted").get<bool>(), is_named = request.contains("name"),
          name = request.value("name", ""), seen = request.value("after", std::size_t{0})](Job& job) {
    Mailbox& mailbox = job.mailbox();
    std::vector<Letter> letters =
        is_named ? mailbox.named(is_emitted, name) : mailbox.after(is_emitted, seen);
    for (Letter& letter : letters) letter.may_be_lost = letter.may_be_lost && !job.awaits_unnamed_holder();
    // A job that has ended gives the user all that it has.
    const std::size_t ready =
        job.ended() ? letters.size() : lasting.count_ready(job.record(), is_emitted, letters);
    const bool is_withholding = ready < letters.size();
    letters.resize(ready);
    const Json answer{{"letters", letters},
                      {"withheld", is_withholding},
                      {"count", mailbox.count(is_emitted)},
                      {"state", job.state()},
                      {"error", job.record().error}};
    return std::pair(answer, !letters.empty() || job.ended());
  };
}

}  // namespace

void MailDesk::take(Job& job, const Json& request, Answer answer) {
  if (const std::string follows = request.value("follows", "");
      !follows.empty() && follows != job.record().submission.origins.value("follows", ""))
    return answer({{"objection", "the job has ended"}});
  if (request.contains("timeline") && request["timeline"] != leadership_.ledger.moment().timeline)
    return answer({{"again", "the attempt is of another timeline"}});
  Asker asker{.job = job.record().submission.id,
              .life = job.record().life,
              .until = now() + longest_mail_wait,
              .at_once = request.value("at_once", false),
              .answer = std::move(answer)};
  request.at("type") == "post" ? asker.look = posting(request, lasting_)
                               : asker.look = listing(request, lasting_);
  if (!serve(asker)) askers_.push_back(std::move(asker));
}

void MailDesk::advance() { std::erase_if(askers_, std::bind_front(&MailDesk::serve, this)); }

bool MailDesk::serve(const Asker& asker) const {
  const auto found = jobs_.find(asker.job);
  if (found == jobs_.end() || found->second->record().life != asker.life) return true;
  auto [answer, is_news] = asker.look(*found->second);
  if (!is_news && !asker.at_once && !answer.value("withheld", false) && found->second->cannot_end()) {
    asker.answer({{"refused", advice_on_too_old(found->second->record())}});
    return true;
  }
  const bool may_wait = !asker.at_once || answer.value("withheld", false);
  if (!is_news && may_wait && now() < asker.until) return false;
  if (!is_news && leadership_.is_ailing())
    answer.update({{"waiting", "the catalog does not answer"}, {"try_others", true}});
  answer["moment"] = leadership_.ledger.moment();
  asker.answer(std::move(answer));
  return true;
}

}  // namespace troth::keeper
