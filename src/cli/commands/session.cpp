#include <poll.h>
#include <sys/socket.h>

#include <iostream>

#include "cli/commands/job_commands.hpp"
#include "cli/delivered_files.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/remote_cluster.hpp"
#include "cli/output.hpp"
#include "cli/receipts.hpp"
#include "control/process.hpp"
#include "control/unfinished_files.hpp"
#include "folder/emitted_file.hpp"
#include "folder/set_aside.hpp"

namespace troth::cli {

namespace {

// The processes that it has forked have its socket too, and may outlive it.
void end_input_with_caller() {
  ucred caller{};
  socklen_t size = sizeof caller;
  if (::getsockopt(STDIN_FILENO, SOL_SOCKET, SO_PEERCRED, &caller, &size) != 0) return;
  keeper::in_background([exit = std::make_shared<keeper::Descriptor>(keeper::watch_exit(caller.pid))] {
    pollfd ended{exit->get(), POLLIN, 0};
    if (TEMP_FAILURE_RETRY(::poll(&ended, 1, -1)) == 1) ::shutdown(STDIN_FILENO, SHUT_RDWR);
  });
}

// Serves the Python package: one line of JSON in, and one out. It keeps its connection, so that a request
// costs no process and no handshake. A line with "attached" is followed by that many bytes.
class ClientSession {
 public:
  void serve() {
    keeper::remove_unfinished_files_on_signals();
    end_input_with_caller();
    for (std::string line; is_in_step_ && std::getline(std::cin, line);) {
      Json reply = reply_to(line);
      if (attachment_) reply["attached"] = attachment_->size();
      print_json(reply);
      if (attachment_) write_all(STDOUT_FILENO, *std::exchange(attachment_, std::nullopt), "the package");
    }
  }

 private:
  Json reply_to(const std::string& line) {
    try {
      return {{"answer", answer(Json::parse(line))}};
    } catch (const CLI::ParseError& error) {
      return {{"cause", "usage"}, {"error", error.what()}};
    } catch (const NoAnswer& error) {
      return {{"cause", "unreachable"}, {"error", error.what()}};
    } catch (const std::exception& error) {
      return {{"cause", "refused"}, {"error", error.what()}};
    }
  }

  Json answer(const Json& request) {
    const std::string type = request.at("type");
    JobCommandOptions options{.where = {request.value("dir", ""), request.value("connect", Names())},
                              .job = request.value("job", ""),
                              .with_emitted = false};
    options.jobs = {options.job};
    if (type == "start") return start(options.where.dir, request.at("words"));
    if (type == "submit") return submit_job(options, request);
    if (type == "look") return look(client(options), options.job, request.value("moment", Json()));
    if (type == "status") return status(client(options), request.at("jobs"));
    if (type == "find") return summary_of(client(options), options.job);
    if (type == "result") return write_files(options, request.at("out"));
    if (type == "send") return send(options, request);
    if (type == "emitted") return list_emitted(options, request.at("which"));
    if (type == "check") return check_emitted(options, request.at("hashes"));
    if (type == "read") return read_emitted(options, request.at("letter"));
    if (type == "save")
      return save_emitted(options, request.at("letter"), request.at("out"), request.value("taken", false));
    static const std::map<std::string, void (*)(const JobCommandOptions&)> commands{
        {"cancel", run_cancel}, {"hold", run_hold}, {"resume", run_resume}, {"delete", run_delete}};
    if (!commands.contains(type))
      throw std::runtime_error("this troth command is too old for the request '" + type + "'");
    commands.at(type)(options);
    return nullptr;
  }

  Client& client(const JobCommandOptions& options) {
    if (!client_) client_.emplace(options.where.connect());
    return *client_;
  }

  static void parse(CLI::App& command, const Names& words) {
    command_line() = words;
    command.parse(Names(words.rbegin(), words.rend()));
  }

  // The cluster lasts as long as the session.
  Json start(const fs::path& dir, const Names& words) {
    ClusterOptions options{.dir = dir};
    CLI::App command;
    add_cluster_options(command, options);
    parse(command, words);
    if (is_remote(options))
      throw CLI::ValidationError("--hosts", "start such a cluster with troth up, and join it");
    const Lease& lease = lease_.emplace(dir, options.disk);
    options.dir = lease.dir();
    options.settings.update(lease.settings());
    start_cluster(options, lease.leash());
    return options.dir;
  }

  Json submit_job(JobCommandOptions& options, const Json& request) {
    CLI::App command;
    add_submit_options(command, options);
    parse(command, request.at("words"));
    if (options.submission.reads_standard_input)
      throw CLI::ValidationError("--stdin", "give stdin= in its place");
    for (const Json& input : request.at("inputs")) {
      const Json& name = input.at("name");
      options.submission.named_inputs.push_back(
          {name.is_null() ? launch::standard_input : name.get<std::string>(), input.at("path"),
           input.at("temporary")});
    }
    const Parcel parcel = wrap(options.submission);
    submit(client(options), parcel, time_to_accept(options));
    const std::string& id = parcel.submission.id;
    try {
      return summary_of(client(options), id);
    } catch (const std::runtime_error&) {
      // The job is durable, so an error here would have the caller submit a second.
      return {{"id", id}, {"life", read_receipt(options.where.dir, id)}, {"state", "queued"}};
    }
  }

  static Json status(Client& client, bool with_jobs) {
    constexpr Duration patience = std::chrono::seconds(3);
    if (!with_jobs) return client.try_call("status", {{"jobs", false}}, patience);
    Json whole = status_with_jobs(client, patience, true);
    whole.erase("again");
    explain_catalog(client.dir(), whole);
    return whole;
  }

  // Has no "report" while the cluster can decide nothing.
  static Json look(Client& client, const std::string& job, const Json& moment) {
    using namespace std::chrono_literals;
    Json glance = glance_at(client, job);
    glance["moment"] = moment;
    Json report;
    try {
      report = client.try_call("wait", glance, 2s);
    } catch (const NoAnswer&) {
      // A job outlives a restart of every keeper.
      client.allow_to_start(60s);
      report = client.try_call("wait", glance, 60s);
    }
    if (report.contains("again"))
      return {{"ended", false}, {"line", "waiting: " + report["again"].get<std::string>()}};
    const bool ended = keeper::has_ended(report.at("state"));
    if (ended) report = await_job(client, job, std::nullopt);
    return {{"ended", ended}, {"line", describe_progress(report)}, {"report", report}};
  }

  // Returns each path as numbers, since it may hold any bytes.
  static Json write_files(const JobCommandOptions& options, const std::string& out) {
    const keeper::Unpacked result = obtain_result(options, out);
    if (!result.spared.empty()) announce_files(result);
    Json paths = Json::array();
    for (const fs::path& file : result.files)
      paths.push_back(std::vector<std::uint8_t>(file.native().begin(), file.native().end()));
    return paths;
  }

  Correspondent& mail(const JobCommandOptions& options) {
    if (!mail_) mail_.emplace(client(options));
    return *mail_;
  }

  // The package names each job with its life.
  static Addressee addressee(const JobCommandOptions& options) {
    const keeper::JobName name(options.job);
    return {name.id, name.key};
  }

  Json send(const JobCommandOptions& options, const Json& request) {
    const std::string name = request.at("name");
    const std::string bytes = request.contains("path")
                                  ? read_message(name, request["path"].get<std::string>())
                                  : take_attachment(name, request.at("attached"));
    Addressee job = addressee(options);
    job.moment = request.value("moment", Json());
    return mail(options).send(job, name, bytes, time_to_accept(options));
  }

  std::string take_attachment(const std::string& name, std::uint64_t size) {
    is_in_step_ = false;
    require_fit_message(name, size);
    std::string bytes(size, '\0');
    if (!std::cin.read(bytes.data(), std::ssize(bytes))) throw std::runtime_error("the message is cut short");
    is_in_step_ = true;
    return bytes;
  }

  Json list_emitted(const JobCommandOptions& options, const Json& which) {
    const Json answer = mail(options).look(addressee(options), which);
    return {{"letters", answer.at("letters")},
            {"moment", answer.value("moment", Json())},
            {"ended", !answer.contains("again") && keeper::has_ended(answer.at("state"))}};
  }

  Json check_emitted(const JobCommandOptions& options, const std::map<std::string, std::string>& hashes) {
    keeper::Unpacked result = fetch_result(client(options), options.job, std::nullopt);
    check_emitted_files(result, hashes);
    require_none_spared(result);
    return nullptr;
  }

  Json read_emitted(const JobCommandOptions& options, const keeper::Letter& file) {
    std::string bytes;
    bytes.reserve(file.bytes);
    mail(options).read(addressee(options), file, [&] {
      bytes.clear();
      return [&](std::string_view more) { bytes += more; };
    });
    attachment_ = std::move(bytes);
    return nullptr;
  }

  Json save_emitted(const JobCommandOptions& options, const keeper::Letter& file, const std::string& out,
                    bool is_taken_by_result) {
    EmittedFiles files(client(options), addressee(options), out);
    if (keeper::Unpacked result{.files = {fs::path(out) / file.name}}; is_taken_by_result)
      files.deliver_rest(result);
    files.write(file);
    if (!files.problem().empty()) throw std::runtime_error(files.problem());
    return nullptr;
  }

  std::optional<Lease> lease_;
  std::optional<Client> client_;
  std::optional<Correspondent> mail_;
  std::optional<std::string> attachment_;  // of the reply
  bool is_in_step_ = true;                 // no attachment has been left unread
};

}  // namespace

void serve_session() { ClientSession().serve(); }

}  // namespace troth::cli
