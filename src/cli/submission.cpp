#include "cli/submission.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <regex>
#include <sstream>

#include "cli/emitted_files.hpp"
#include "cli/environment_choice.hpp"
#include "cli/holders.hpp"
#include "cli/launch/job_folder.hpp"
#include "cli/launch/standard_input.hpp"
#include "cli/output.hpp"
#include "cli/placed_inputs.hpp"
#include "cli/receipts.hpp"
#include "control/checks.hpp"
#include "control/program_version.hpp"
#include "control/variables_file.hpp"
#include "folder/identity.hpp"
#include "launch/file_names.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::cli {

using namespace std::chrono_literals;
using keeper::now;

namespace {

// Every node is given a checksum for each MiB of it.
constexpr std::uint64_t max_input_bytes = std::uint64_t{256} << 30;

fs::path find_program(const std::string& name) {
  std::vector<fs::path> candidates{name};
  if (name.find('/') == std::string::npos) {
    candidates.clear();
    const char* path = std::getenv("PATH");
    std::istringstream folders(path != nullptr ? path : "");
    for (std::string folder; std::getline(folders, folder, ':');)
      candidates.push_back(fs::path(folder) / name);
    candidates.push_back(fs::read_symlink("/proc/self/exe").parent_path() / name);
  }
  std::error_code ignored;
  for (const fs::path& candidate : candidates) {
    if (fs::is_regular_file(candidate, ignored) && ::access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  if (!fs::exists(name, ignored)) throw std::runtime_error(fmt::format("there is no program '{}'", name));
  if (candidates.size() > 1)
    throw std::runtime_error(fmt::format("'{}' is not on PATH; write ./{} for the one here", name, name));
  throw std::runtime_error(fmt::format("'{}' is not an executable file", name));
}

// As the shell makes of <(command). Every job has the three standard descriptors.
bool names_own_pipe(const std::string& path) {
  static const std::regex descriptor("/(dev|proc/self)/fd/([3-9]|[0-9]{2,9})");
  std::error_code ignored;
  return fs::is_fifo(path, ignored) && std::regex_match(path, descriptor);
}

Names inputs_among(const Names& command) {
  Names inputs;
  std::error_code ignored;
  for (const std::string& argument : std::span(command).subspan(1)) {
    const std::string value = launch::file_named_by(argument);
    if (names_own_pipe(value)) {
      throw std::runtime_error(fmt::format(
          "{} is a pipe of this shell, which the job would not have; give a file, or use the standard input",
          value));
    }
    if (fs::is_regular_file(value, ignored)) inputs.push_back(value);
  }
  return inputs;
}

std::shared_ptr<keeper::Draft> copy_of(const fs::path& file) {
  auto copy = std::make_shared<keeper::Draft>(fs::temp_directory_path());
  copy->append(read_whole_file(file));
  return copy;
}

// The catalog has a short result's text, but only as JSON can hold it.
bool lacks_text(const Json& job) {
  constexpr const char* replacement_character = "\xef\xbf\xbd";
  const Json& result = job.at("result");
  return result.is_null() || result.get<std::string>().find(replacement_character) != std::string::npos;
}

void set_text(Json& job, const std::string& text) {
  job["result"] = text;
  if (launch::is_utf8(text)) return;
  std::string encoded((text.size() + 2) / 3 * 4 + 1, '\0');
  encoded.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(encoded.data()),
                                 reinterpret_cast<const unsigned char*>(text.data()),
                                 static_cast<int>(text.size())));
  job["result_base64"] = std::move(encoded);
}

// Whether they are on one machine, or this host sees every machine's copy, as files of its own on one device.
bool copies_share_file_system(const Json& copies) {
  if (copies.front().at("machine") == copies.back().at("machine")) return true;
  std::set<dev_t> devices;
  std::set<ino_t> files;
  for (const Json& copy : copies) {
    struct stat state {};
    if (::stat(copy.at("path").get<std::string>().c_str(), &state) != 0) return false;
    devices.insert(state.st_dev);
    files.insert(state.st_ino);
  }
  return devices.size() == 1 && files.size() == copies.size();
}

// Returns what the next "submit" should repeat.
Json upload(keeper::Connection& receiver, const Parcel& parcel, const std::string& hash) {
  const fs::path& file = parcel.files.at(hash);
  const keeper::Blob blob{hash, fs::file_size(file)};
  receiver.set_timeout(keeper::bulk_timeout);
  receiver.call("put", {{"blob", blob}, {"job", parcel.submission.id}});
  std::uint64_t left = blob.bytes;
  keeper::read_chunks(file, [&](std::string_view bytes) {
    check_interrupt();
    bytes = bytes.substr(0, left);
    receiver.send_bytes(bytes);
    left -= bytes.size();
  });
  if (left > 0) throw std::runtime_error(file.string() + " changed while it was being sent");
  Json answer = receiver.reply();
  receiver.set_timeout(2s);
  return answer;
}

// Whether the machine that upload_elsewhere() gave has gone down or started again since.
bool is_lost(Client& client, const Json& holder) {
  const Json status = client.poll("status", {{"jobs", false}});
  if (status.contains("again")) return false;
  const auto is_there = [&](const Json& machine) {
    return machine.at("name") == holder.at("name") && machine.at("state") != "down" &&
           machine.at("address") == holder.at("address");
  };
  return std::ranges::none_of(status.at("machines"), is_there) ||
         keeper::has_namesake_at(client.tls(), holder.at("address"), holder.at("name"), holder.at("boot"));
}

// The job is held until it has them all, so that no task gives one of their names other bytes.
void begin_with_letters(Client& client, const Parcel& parcel, const Addressee& job, Duration patience,
                        const std::function<void()>& check) {
  Correspondent mail(client, check);
  const std::string identity = parcel.resumption.value_or(keeper::Resumption{}).identity;
  for (const auto& [is_emitted, letters] : parcel.letters)
    mail.post(job, is_emitted, letters, patience, identity);
  for (const Instant deadline = now() + patience;;) {
    if (check) check();
    const Json answer = client.poll("resume", {{"job", job.id}, {"life", job.life}});
    if (!answer.contains("again")) return;
    if (now() > deadline) throw NoAnswer(answer["again"].get<std::string>());
  }
}

// Without the result's files, which may be terabytes.
void fetch_text(keeper::Connection& holder, Json& job) {
  const Json answer = holder.call(
      "result_text",
      {{"blob", job.at("result_blob")}, {"text_hash", job.value("result_text_blob", keeper::Blob()).hash}});
  if (!answer.contains("bytes")) return;
  std::string text;
  holder.receive_bytes(answer["bytes"], [&](std::string_view bytes) { text += bytes; });
  set_text(job, text);
}

void complete_results(Client& client, Json& status) {
  std::vector<Json*> wanting;
  for (Json& job : status["jobs"]) {
    if (job.at("state") != "done") continue;
    job["copies_share_file_system"] = copies_share_file_system(job.at("result_copies"));
    wanting.push_back(&job);
  }
  for (const std::size_t copy : {0, 1}) {
    std::map<std::string, std::vector<Json*>> by_holder;
    for (Json* const job : wanting) {
      if (lacks_text(*job)) by_holder[job->at("result_copies").at(copy).at("machine")].push_back(job);
    }
    Json holders = Json::array();
    std::ranges::copy_if(status.at("machines"), std::back_inserter(holders),
                         [&](const Json& machine) { return by_holder.contains(machine.at("name")); });
    client.for_each_machine(holders, [&](const std::string& name, keeper::Connection& holder) {
      for (Json* const job : by_holder.at(name)) fetch_text(holder, *job);
    });
  }
}

// Only a file that an argument happens to name gives way to another job's.
void require_one_meaning(const keeper::Submission& submission, const Names& files,
                         const std::vector<NamedInput>& named) {
  for (const auto& [name, source] : submission.sources) {
    if (submission.shared_inputs.contains(name) || std::ranges::count(files, name) > 0 ||
        std::ranges::count(named, name, &NamedInput::name) > 0)
      throw std::runtime_error(fmt::format("two inputs are named '{}'", name));
  }
}

void name_inputs(keeper::Submission& submission, const std::vector<NamedInput>& named) {
  const auto by_path = submission.inputs;
  for (const auto& [name, path, is_temporary] : named) {
    if (name != path && (submission.shared_inputs.contains(path) || submission.shared_inputs.contains(name)))
      throw std::runtime_error(fmt::format(
          "a shared input is read only by its own path, so '{}' cannot be named '{}'", path, name));
    if (is_temporary) submission.inputs.erase(path);
    submission.inputs[name] = by_path.at(path);
    if (name != path) keeper::note_origin(submission, name, is_temporary ? "" : path);
  }
}

// Their file is in memory, so that a command that is killed leaves none. It lasts as long as what is
// returned.
keeper::Descriptor enclose_variables(Parcel& parcel) {
  const std::string content = keeper::withdraw_variables(parcel.submission);
  keeper::Descriptor file(::memfd_create("variables", MFD_CLOEXEC));
  if (file.get() < 0 || ::write(file.get(), content.data(), content.size()) != std::ssize(content))
    keeper::throw_errno("cannot hold the job's variables");
  parcel.files[parcel.submission.inputs.at(keeper::variables_input).hash] =
      fmt::format("/proc/self/fd/{}", file.get());
  return file;
}

}  // namespace

Parcel wrap(const JobOptions& options) {
  Parcel parcel{{.id = options.id.empty() ? security::random_hex(6) : options.id,
                 .command = options.command,
                 .machines = options.machines,
                 .checkpoints = !options.no_checkpoints,
                 .trace = options.trace,
                 .priority = options.priority,
                 .least_machines = options.least_machines,
                 .whole_result = options.whole_result}};
  parcel.continues = options.continues;
  keeper::Submission& submission = parcel.submission;
  if (!std::regex_match(submission.id, std::regex("[A-Za-z0-9][A-Za-z0-9_-]{0,63}"))) {
    throw std::runtime_error(
        "a job's id is up to 64 letters, digits, '-' and '_', and begins with a letter or digit");
  }
  const auto add = [&](const fs::path& file) {
    keeper::Blob blob = keeper::identify(file);
    parcel.files[blob.hash] = file;
    return blob;
  };
  const fs::path program = find_program(options.command.at(0));
  submission.command.front() = program.filename();
  if (keeper::has_another_runtime(program))
    throw std::runtime_error(keeper::describe_other_version(submission.command.front()));
  submission.program = add(program);
  submission.origins = keeper::origins_here(program);

  if (!options.out.empty()) {
    require_writable(options.out);
    submission.out = fs::absolute(options.out);
    submission.origins["account"] = ::geteuid();  // whose links and lists the keepers may trust there
  }
  Names inputs = options.inputs;
  submission.sources = take_sources(inputs);
  submission.shared_inputs = shared_files(options.shared_inputs);
  require_one_meaning(submission, inputs, options.named_inputs);
  for (const std::string& name : submission.shared_inputs)
    submission.inputs[name] = add(parcel.copies.emplace_back(pin_shared_file(name))->path());
  if (!options.is_driven) std::ranges::copy(inputs_among(options.command), std::back_inserter(inputs));
  for (const NamedInput& input : options.named_inputs) inputs.push_back(input.path);
  for (const std::string& input : inputs) {
    if (submission.sources.contains(input) || submission.inputs.contains(input)) continue;
    if (!fs::is_regular_file(input))
      throw std::runtime_error(fmt::format("the input '{}' is not a file", input));
    if (fs::file_size(input) > max_input_bytes)
      throw std::runtime_error(fmt::format("the input '{}' is over the limit of 256 GiB", input));
    submission.inputs[input] =
        add(has_no_true_size(input) ? parcel.copies.emplace_back(copy_of(input))->path() : fs::path(input));
  }
  name_inputs(submission, options.named_inputs);
  submission.environment = choose_environment(options);
  if (const std::string excess = keeper::excess_of(submission); !excess.empty())
    throw std::runtime_error(excess);
  if (Json::parse(keeper::to_text(submission)) != Json(submission)) {
    throw std::runtime_error("a job's arguments and file names must be UTF-8");
  }
  if (const InputKind kind = standard_input_kind(); kind == InputKind::file || options.reads_standard_input) {
    add_standard_input(parcel);
  } else {
    submission.lacks_standard_input =
        kind != InputKind::empty && !submission.inputs.contains(launch::standard_input);
  }
  return parcel;
}

Json upload_elsewhere(Client& client, const std::function<void(keeper::Connection&)>& put,
                      const std::string& refusal) {
  const Json status = client.poll("status", {{"jobs", false}});
  bool all_refuse = !status.contains("again");
  for (const Json& machine : status.value("machines", Json::array())) {
    if (machine.at("state") != "up" || machine.at("name") == status.at("coordinator")) continue;
    try {
      keeper::Connection receiver(client.tls(), machine.at("address").get<std::string>());
      const Json boot = receiver.call("ping").at("boot");
      put(receiver);
      return {{"name", machine.at("name")}, {"address", machine.at("address")}, {"boot", boot}};
    } catch (const keeper::NetworkError&) {
      all_refuse = false;
    } catch (const keeper::Refusal&) {
      continue;
    }
  }
  if (all_refuse) throw std::runtime_error(refusal);
  return nullptr;
}

void submit(Client& client, Parcel parcel, Duration patience, const std::function<void()>& check) {
  std::size_t messages = 0;
  for (const auto& [is_emitted, letters] : parcel.letters) messages += is_emitted ? 0 : letters.size();
  if (!parcel.letters.empty()) parcel.submission.origins["inherited_messages"] = messages;
  const keeper::Descriptor variables = enclose_variables(parcel);
  const keeper::Submission& submission = parcel.submission;
  ProgressLine progress;
  Json request{{"submission", submission}, {"ticket", nullptr}};
  if (parcel.resumption) request["resumption"] = *parcel.resumption;
  if (!parcel.letters.empty()) request["held"] = true;
  for (const auto& [name, source] : submission.sources)
    request["source_receipts"][source.job] = read_receipt(client.dir(), source.job);
  Json holder;             // of the files, if that is not the coordinator
  bool may_exist = false;  // the cluster may have taken the job
  for (Instant deadline = now() + patience;;) {
    if (check) check();
    const Instant began = now();
    const std::uint64_t doubts = client.doubts();
    if (!holder.is_null() && is_lost(client, holder)) holder = nullptr;
    request.erase("uploaded_to");
    if (!holder.is_null()) request["uploaded_to"] = holder.at("name");
    const Json answer = client.poll("submit", request);
    if (answer.value("copying", false)) deadline += now() - began;
    if (answer.contains("life") || (!request["ticket"].is_null() && client.doubts() != doubts))
      may_exist = true;
    // The job was still there after that many deletions.
    if (answer.contains("deletions")) request["ticket"] = answer["deletions"];
    if (answer.contains("ticket")) {
      if (may_exist && answer["ticket"] > request["ticket"]) {
        throw std::runtime_error(fmt::format(
            "job {} may have run, and been one of the many that were deleted while it was being submitted; "
            "submit it again if it is still wanted",
            submission.id));
      }
      request["ticket"] = answer["ticket"];
    } else if (answer.contains("missing")) {
      try {
        for (const std::string& hash : answer["missing"].get<std::set<std::string>>()) {
          request.update(upload(client.connection(), parcel, hash));
        }
        deadline += now() - began;
      } catch (const keeper::NetworkError&) {
        client.try_another();
      } catch (const keeper::Refusal& refusal) {
        client.try_another();
        const auto put_all = [&](keeper::Connection& receiver) {
          for (const auto& [hash, file] : parcel.files) upload(receiver, parcel, hash);
        };
        holder = upload_elsewhere(client, put_all, refusal.what());
        if (!holder.is_null()) deadline += now() - began;
      }
    } else if (answer.value("state", "submitting") != "submitting") {
      if (!parcel.letters.empty())
        begin_with_letters(client, parcel, {.id = submission.id, .life = answer.at("life"), .inherits = true},
                           patience, check);
      return keep_receipt(client.dir(), submission.id, answer.value("life", ""));
    }
    const std::string reason = answer.value("again", answer.value("waiting", ""));
    if (!reason.empty()) progress.show("waiting: " + reason);
    if (now() > deadline) {
      throw std::runtime_error(
          fmt::format("the cluster has not accepted the job ({}). It still may: submit again with --id {} to "
                      "get only one",
                      reason.empty() ? "its files are still being copied" : reason, submission.id));
    }
  }
}

Json await_job(Client& client, const std::string& job, std::optional<Duration> patience,
               const std::function<void()>& check, EmittedFiles* emitted) {
  const Instant began = now();
  ProgressLine progress;
  StallWatch stall(client.dir());
  Json request = first_inquiry(client, job);
  for (Instant heard = now();;) {
    if (check) check();
    if (emitted != nullptr) request["moment"] = emitted->moment();
    Json answer = client.poll("wait", request);
    remark_on_namesakes(answer);
    // From here on it is that job, even if another takes its id.
    if (answer.contains("life")) request = {{"job", job}, {"life", answer["life"]}};
    if (emitted != nullptr && answer.contains("emitted_files")) {
      request["emitted_files"] = answer["emitted_files"];
      emitted->keep_up_with(answer, check);
    }
    if (!answer.contains("unheard")) heard = now();
    if (now() > heard + 60s) throw NoAnswer(answer["again"].get<std::string>());
    if (!answer.contains("again") && keeper::has_ended(answer.at("state"))) {
      if (answer["state"] != "done") return answer;
      if (lacks_text(answer)) set_text(answer, fetch_result(client, job, {}, answer).text);
      answer["copies_share_file_system"] = copies_share_file_system(answer.at("result_copies"));
      return answer;
    }
    if (answer.contains("too_old")) throw std::runtime_error(answer.at("waiting").get<std::string>());
    if (const std::string hint = stall.hint_for(answer); !hint.empty()) progress.interject(hint);
    progress.show(answer.contains("again") ? "waiting: " + answer["again"].get<std::string>()
                                           : describe_progress(answer));
    if (patience && now() > began + *patience)
      throw std::runtime_error(fmt::format("job {} has not ended, and goes on", job));
  }
}

keeper::Unpacked fetch_result(Client& client, const std::string& job, const std::optional<fs::path>& folder,
                              Json summary) {
  // A copy that has just been lost is soon made again, elsewhere.
  bool is_fresh = summary.value("state", "") == "done";
  for (const Instant deadline = now() + 10s;; std::this_thread::sleep_for(200ms)) {
    if (!std::exchange(is_fresh, false)) {
      Json request = first_inquiry(client, job);
      request["life"] = summary.value("life", "");
      summary = client.call("wait", request);
      remark_on_namesakes(summary);
    }
    if (summary.at("state") != "done") {
      const std::string error = summary.at("error");
      throw std::runtime_error(fmt::format("job {} has no result: its state is {}{}", job,
                                           summary["state"].get<std::string>(),
                                           error.empty() ? "" : ": " + error));
    }
    if (auto result = Holders(client).fetch_result(summary, folder)) return std::move(*result);
    if (now() > deadline)
      throw std::runtime_error(fmt::format("no machine that is up has a sound copy of job {}'s result", job));
  }
}

Json status_with_jobs(Client& client, Duration patience, bool with_results) {
  Json status = client.try_call("status", Json::object(), patience);
  for (Json after = status.value("more_after", Json()); !after.is_null();) {
    Json page = client.call("status", {{"after", after}});
    for (Json& job : page.at("jobs")) status["jobs"].push_back(std::move(job));
    after = page.value("more_after", Json());
  }
  for (const char* key : {"more_after", "try_others"}) status.erase(key);
  if (with_results) complete_results(client, status);
  return status;
}

}  // namespace troth::cli
