#include "cli/correspondent.hpp"

#include "cli/launch/standard_input.hpp"
#include "cli/submission.hpp"
#include "launch/mail.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

void put_letter(keeper::Connection& receiver, const std::string& job, const keeper::Blob& blob,
                const std::string& line, const Outgoing& letter) {
  receiver.call("put", {{"blob", blob}, {"job", job}});
  receiver.set_timeout(keeper::usual_timeout);
  receiver.send_bytes(line);
  letter.read([&](std::string_view bytes) { receiver.send_bytes(bytes); });
  (void)receiver.reply();
  receiver.set_timeout(2s);
}

}  // namespace

void require_fit_message(const std::string& name, std::uint64_t bytes) {
  if (const std::string problem = launch::letter_problem(false, name, bytes); !problem.empty())
    throw std::runtime_error(problem);
}

std::string read_message(const std::string& name, const fs::path& file) {
  const bool is_standard_input = file == "-";
  require_fit_message(name, !is_standard_input && fs::is_regular_file(file) ? fs::file_size(file) : 0);
  std::string bytes;
  if (is_standard_input) {
    read_standard_input(std::bind_front(require_fit_message, name),
                        [&](std::string_view more) { bytes += more; });
    return bytes;
  }
  keeper::read_chunks(file, [&](std::string_view more) {
    require_fit_message(name, bytes.size() + more.size());
    bytes += more;
  });
  return bytes;
}

// A keeper hangs up on a caller that is silent for bulk_timeout.
keeper::Caller Correspondent::new_caller() const {
  return keeper::Caller(client_.tls(), keeper::bulk_timeout - keeper::usual_timeout);
}

Json Correspondent::ask(const std::string& type, const Addressee& job, Json request) {
  if (check_) check_();
  request.update({{"job", job.id}, {"life", job.life}});
  request.emplace("moment", job.moment);
  return client_.poll(type, request);
}

Json Correspondent::send(const Addressee& job, const std::string& name, std::string_view bytes,
                         Duration patience) {
  return post(job, false, std::array{Outgoing{name, [&](const keeper::Sink& sink) { sink(bytes); }}},
              patience);
}

std::string Correspondent::put_somewhere(const std::string& coordinator,
                                         const std::function<void(keeper::Connection&)>& put) {
  try {
    put(client_.connection());
    return coordinator;
  } catch (const keeper::Refusal& refusal) {
    client_.try_another();
    const Json holder = upload_elsewhere(client_, put, refusal.what());
    if (holder.is_null()) throw keeper::NetworkError(keeper::NetworkError::Cause::silent, refusal.what());
    return holder.at("name");
  }
}

Json Correspondent::post(const Addressee& job, bool is_emitted, std::span<const Outgoing> letters,
                         Duration patience, const std::string& identity) {
  const auto line_of = [&](const Outgoing& letter) {
    return keeper::letter_line(job.id, job.life, is_emitted, letter.name);
  };
  std::vector<keeper::Letter> named;
  for (const Outgoing& letter : letters) {
    keeper::Checksum checksum;
    checksum.add(line_of(letter));
    letter.read(std::bind_front(&keeper::Checksum::add, &checksum));
    named.push_back({letter.name, checksum.blob()});
  }
  const auto put = [&](keeper::Connection& receiver) {
    for (std::size_t index = 0; const Outgoing& letter : letters)
      put_letter(receiver, job.id, named[index++].blob, line_of(letter), letter);
  };
  Json request{{"emitted", is_emitted},
               {"letters", named},
               {"identity", identity},
               {"follows", job.follows},
               {"inherited", job.inherits}};
  for (Instant deadline = now() + patience;;) {
    const Json answer = ask("post", job, request);
    if (answer.contains("kept")) return answer.at("moment");
    if (answer.contains("objection")) throw std::runtime_error(answer["objection"].get<std::string>());
    // Every request about a job that is set aside gets its summary.
    if (answer.contains("state")) throw std::runtime_error(fmt::format("job {} has ended", job.id));
    std::string hindrance = answer.value("again", answer.value("waiting", ""));
    if (answer.contains("missing")) {
      if (!hindrance.empty()) std::this_thread::sleep_for(200ms);
      try {
        const Instant began = now();
        request["from"] = put_somewhere(answer["missing"], put);
        deadline += now() - began;
      } catch (const keeper::NetworkError& error) {
        client_.try_another();
        hindrance = error.what();
      }
    }
    if (hindrance.empty() && !answer.contains("missing")) deadline = now() + patience;
    if (!hindrance.empty() && now() > deadline) {
      throw NoAnswer(fmt::format("{} is not yet durable ({}). It still may be: send it again",
                                 launch::describe_letter(is_emitted, letters.front().name), hindrance));
    }
  }
}

Json Correspondent::look(const Addressee& job, Json request) {
  request.emplace("emitted", true);
  Json answer = ask("letters", job, std::move(request));
  unheard_since_ = answer.contains("unheard") ? std::min(unheard_since_, now()) : Instant::max();
  if (now() - 60s > unheard_since_) throw NoAnswer(answer["again"].get<std::string>());
  if (answer.contains("again")) answer["letters"] = Json::array();
  return answer;
}

void Correspondent::read(const Addressee& job, keeper::Letter file,
                         const std::function<keeper::Sink()>& begin, bool is_emitted) {
  const Instant deadline = now() + holder_patience_;
  // What was listed earlier may be out of date.
  for (bool is_fresh = false; !keeper::read_letter(holders_, file, begin); is_fresh = true) {
    if (is_fresh && file.may_be_lost)
      throw std::runtime_error(keeper::lost_letter_error(is_emitted, file.name));
    if (is_fresh && now() > deadline) {
      holder_patience_ = {};
      throw NoAnswer("no machine that is up has a sound copy of " +
                     launch::describe_letter(is_emitted, file.name));
    }
    if (is_fresh) std::this_thread::sleep_for(100ms);
    const Json listed = look(job, {{"name", file.name}, {"emitted", is_emitted}}).at("letters");
    if (!listed.empty() && listed.front().at("blob").at("hash") != file.blob.hash)
      throw std::runtime_error(keeper::gone_back_error(job.id));
    if (!listed.empty()) file = listed.front();
    holders_ = new_caller();  // the credentials may have changed
  }
}

}  // namespace troth::cli
