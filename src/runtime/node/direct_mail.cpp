#include "runtime/node/direct_mail.hpp"

#include "runtime/budget/lock_waiters.hpp"
#include "runtime/node/result_files.hpp"

namespace troth::runtime {
namespace {

constexpr std::chrono::milliseconds message_look_interval{5};

[[noreturn]] void refuse_name(const std::string& name) {
  throw std::runtime_error(fmt::format(
      "the file '{}' could be a message or an emitted file, since they share a folder; name separate folders "
      "with TROTH_MESSAGES and TROTH_OUT",
      name));
}

}  // namespace

void DirectMail::post(const std::vector<launch::MailRequest>& requests) {
  const std::lock_guard hold(mutex_);
  requests_.insert(requests_.end(), requests.begin(), requests.end());
  if (!std::exchange(has_started_, true)) server_.start([this] { serve(); });
  posted_.notify_one();
}

void DirectMail::close() {
  {
    const std::lock_guard hold(mutex_);
    if (std::exchange(is_closed_, true) || !has_started_) return;
    posted_.notify_one();
  }
  server_.wait();
  abandon();  // a message may have come after its task was dropped
}

void DirectMail::abandon() {
  const std::lock_guard hold(working_);
  is_abandoned_ = true;
  for (std::uint32_t serial = domain_.outbox.last_serial.load(); serial != 0; --serial)
    domain_.attempt.envelopes->remove(launch::envelope_name(domain_.attempt.envelope_prefix, 0, serial));
}

bool DirectMail::has_emitted(const std::string& name) {
  const std::lock_guard hold(working_);
  return checksums_.contains({true, name});
}

void DirectMail::serve() try {
  note_runtime_thread();
  for (std::vector<launch::MailRequest> unsent;;) {
    std::unique_lock lock(mutex_);
    const auto has_news = [this] { return is_closed_ || !requests_.empty(); };
    unsent.empty() ? posted_.wait(lock, has_news)
                   : (void)posted_.wait_for(lock, message_look_interval, has_news);
    if (is_closed_) return;
    const std::vector<launch::MailRequest> fresh = std::exchange(requests_, {});
    lock.unlock();
    std::erase_if(unsent, [this](const launch::MailRequest& request) {
      const bool has_come = carry_out(request);
      if (has_come) reply_(request.serial, true);
      return has_come;
    });
    for (const launch::MailRequest& request : fresh) {
      const bool is_ready = carry_out(request);
      if (!is_ready) unsent.push_back(request);
      reply_(request.serial, is_ready);
    }
  }
} catch (const std::exception& problem) {
  domain_.fail(problem.what());
  domain_.signals.wake_agent();
}

bool DirectMail::carry_out(const launch::MailRequest& request) {
  const std::lock_guard hold(working_);
  if (is_abandoned_) throw std::runtime_error("the job has failed");
  if (const char* const misuse = domain_.attempt.misuse_of_input()) throw std::runtime_error(misuse);
  const Envelope envelope(domain_, request.serial);
  if (request.emits) {
    std::vector<std::byte> bytes(envelope.size());
    envelope.take(bytes);
    if (remember(request, bytes)) write_file(request.name, bytes);
    return true;
  }
  if (messages_.empty()) {
    throw std::runtime_error(fmt::format(
        "the job asks for {}; in a direct run, name the folder of its messages with TROTH_MESSAGES",
        launch::describe_letter(false, request.name)));
  }
  const std::filesystem::path file = messages_ / request.name;
  if (checksums_.contains({true, request.name}) && has_one_folder()) refuse_name(request.name);
  if (!std::filesystem::exists(file)) return false;
  const std::string problem = launch::letter_problem(false, request.name, std::filesystem::file_size(file));
  if (!problem.empty()) throw std::runtime_error(problem);
  domain_.attempt.direct_inputs->add(file);
  const std::string contents = read_whole_file(file);
  remember(request, std::as_bytes(std::span(contents)));
  envelope.write(std::as_bytes(std::span(contents)));
  return true;
}

void DirectMail::write_file(const std::string& name, Bytes bytes) {
  ResultFiles file(out_, true);
  const std::shared_ptr<void> tidying(nullptr, [&](void*) { file.abandon(); });
  file.begin(name, bytes);
  const bool may_be_message = has_one_folder() && !domain_.attempt.direct_inputs->contains(messages_ / name);
  if (may_be_message) domain_.attempt.direct_inputs->add(messages_ / name);
  const std::vector<std::string> spared = file.publish(*domain_.attempt.direct_inputs);
  if (spared.empty()) return;
  if (may_be_message) refuse_name(name);
  throw std::runtime_error(spared.front());
}

bool DirectMail::has_one_folder() const {
  std::error_code absent;
  return std::filesystem::equivalent(messages_, out_.empty() ? "." : out_, absent);
}

bool DirectMail::remember(const launch::MailRequest& request, Bytes bytes) {
  const std::uint64_t checksum = XXH3_64bits(bytes.data(), bytes.size());
  const auto [entry, is_first] = checksums_.try_emplace({request.emits, request.name}, checksum);
  if (entry->second != checksum)
    throw std::runtime_error(launch::second_value_error(request.emits, request.name));
  return is_first;
}

}  // namespace troth::runtime
