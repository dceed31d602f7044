#include "cli/correspondent.hpp"

#include "cli/launch/standard_input.hpp"
#include "launch/mail.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

void put_letter(keeper::Connection& receiver, const std::string& job, const keeper::Blob& blob,
                const std::string& line, std::string_view bytes) {
  receiver.call("put", {{"blob", blob}, {"job", job}});
  receiver.set_timeout(keeper::usual_timeout);
  receiver.send_bytes(line);
  receiver.send_bytes(bytes);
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
  request.update({{"job", job.id}, {"life", job.life}});
  Json answer = client_.poll(type, request);
  unheard_since_ = answer.contains("unheard") ? std::min(unheard_since_, now()) : Instant::max();
  if (now() - 60s > unheard_since_) throw NoAnswer(answer["again"].get<std::string>());
  return answer;
}

void Correspondent::send(const Addressee& job, const std::string& name, std::string_view bytes,
                         Duration patience) {
  const std::string line = keeper::letter_line(job.id, job.life, false, name);
  keeper::Checksum checksum;
  checksum.add(line);
  checksum.add(bytes);
  Json request{{"emitted", false}, {"letters", Json::array({keeper::Letter{name, checksum.blob()}})}};
  for (Instant deadline = now() + patience;;) {
    const Json answer = ask("post", job, request);
    if (answer.contains("kept")) return;
    if (answer.contains("objection")) throw std::runtime_error(answer["objection"].get<std::string>());
    std::string hindrance = answer.value("again", answer.value("waiting", ""));
    if (answer.contains("missing")) {
      if (!hindrance.empty()) std::this_thread::sleep_for(200ms);
      try {
        put_letter(client_.connection(), job.id, checksum.blob(), line, bytes);
        request["from"] = answer["missing"];
      } catch (const keeper::NetworkError& error) {
        client_.try_another();
        hindrance = error.what();
      }
    }
    if (hindrance.empty() && !answer.contains("missing")) deadline = now() + patience;
    if (!hindrance.empty() && now() > deadline) {
      throw NoAnswer(fmt::format("{} is not yet durable ({}). It still may be: send it again",
                                 launch::describe_letter(false, name), hindrance));
    }
  }
}

Json Correspondent::look(const Addressee& job, Json request) {
  request["emitted"] = true;
  Json answer = ask("letters", job, std::move(request));
  if (answer.contains("again")) answer["letters"] = Json::array();
  return answer;
}

void Correspondent::read(const Addressee& job, keeper::Letter file,
                         const std::function<keeper::Sink()>& begin) {
  // A copy that has just been lost is soon made again, and a machine that restarts is soon back.
  for (const Instant deadline = now() + 60s; !keeper::read_letter(holders_, file, begin);) {
    if (file.may_be_lost) throw std::runtime_error(keeper::lost_letter_error(true, file.name));
    if (now() > deadline)
      throw NoAnswer("no machine that is up has a sound copy of " + launch::describe_letter(true, file.name));
    std::this_thread::sleep_for(100ms);
    const Json listed = look(job, {{"name", file.name}}).at("letters");
    if (!listed.empty()) file = listed.front();
    holders_ = new_caller();  // the credentials may have changed
  }
}

}  // namespace troth::cli
