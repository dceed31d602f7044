// link: the process through which a driver has its job on a cluster; see launch/driver.hpp.
#include <poll.h>

#include "cli/commands/job_commands.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/driven_program.hpp"
#include "cli/launch/job_folder.hpp"
#include "cli/receipts.hpp"
#include "cli/stored_variables.hpp"
#include "control/carry.hpp"
#include "control/process.hpp"
#include "control/unfinished_files.hpp"
#include "folder/job_inputs.hpp"
#include "launch/driver.hpp"
#include "launch/spared_inputs.hpp"

namespace troth::cli {

namespace {

using namespace std::chrono_literals;
using launch::LinkWord;

constexpr Duration longest_wait_to_cancel = std::chrono::days(7);

// The process that started this one.
class OwnDriver {
 public:
  OwnDriver() {
    if (pid_ == 0) throw std::runtime_error("only a troth::driver starts this command");
  }

  // Returns whether it is busy, if it has spoken since the last call.
  std::optional<bool> listen() {
    std::optional<bool> is_busy;
    LinkWord word{};
    for (ssize_t size = 0;
         !has_gone_ && (size = ::recv(launch::driver_descriptor, &word, 1, MSG_DONTWAIT)) >= 0;) {
      has_gone_ = size == 0;
      is_busy = is_busy.value_or(false) || word == LinkWord::busy;
    }
    // Its children may have its socket.
    pollfd exited{exit_.get(), POLLIN, 0};
    has_gone_ = has_gone_ || ::poll(&exited, 1, 0) == 1;
    return is_busy;
  }
  [[nodiscard]] bool has_gone() const { return has_gone_; }

 private:
  pid_t pid_ = launch::pid_of_driver();
  keeper::Descriptor exit_ = keeper::watch_exit(pid_);
  bool has_gone_ = false;
};

class CarriedLine {
 public:
  // Hands its other end to the driver. Throws if the keeper does not take it.
  CarriedLine(const keeper::Tls& tls, const Json& desk)
      : desk_(desk),
        answers_(tls, desk.at("address").get<std::string>(), 2s),
        frames_(tls, desk.at("address").get<std::string>(), 2s) {
    Json request{{"token", desk.at("token")}, {"line", security::random_hex(8)}, {"opens", true}};
    answers_.call("line", request);
    request["opens"] = false;
    frames_.call("line", request);
    socket_ = keeper::Descriptor(launch::give_driver_a_line());
    if (socket_.get() < 0) throw std::runtime_error("cannot make a socket");
    carriers_[0] = std::jthread([this] { keeper::carry(keeper::Way::to_socket, answers_, socket_); });
    carriers_[1] = std::jthread([this] { keeper::carry(keeper::Way::to_connection, frames_, socket_); });
  }
  ~CarriedLine() {
    ::shutdown(socket_.get(), SHUT_RDWR);
    answers_.interrupt();
    frames_.interrupt();
  }
  CarriedLine(const CarriedLine&) = delete;
  CarriedLine& operator=(const CarriedLine&) = delete;

  [[nodiscard]] bool leads_to(const Json& desk) const {
    return desk == desk_ && answers_.is_open() && frames_.is_open();
  }

 private:
  Json desk_;
  keeper::Connection answers_;
  keeper::Connection frames_;
  keeper::Descriptor socket_;
  std::array<std::jthread, 2> carriers_;
};

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs yet
std::string take_variable(const char* name) {
  const char* const value = std::getenv(name);
  std::string taken = value != nullptr ? value : "";
  ::unsetenv(name);
  return taken;
}
// NOLINTEND(concurrency-mt-unsafe)

std::string path_of_descriptor(int number) { return fmt::format("/proc/self/fd/{}", number); }

fs::path drivers_program() {
  const fs::path running = path_of_descriptor(launch::program_descriptor);
  fs::path path = fs::read_symlink(running);
  if (std::error_code ignored; !fs::equivalent(running, path, ignored))
    throw std::runtime_error("the program's file has been replaced or removed since it started");
  return path;
}

// The driver has started this process with the folder, variables and standard input that the job is to have.
Parcel wrap_driver(const Names& command, JobCommandOptions& options) {
  CLI::App app;
  app.add_option("--connect", options.where.addresses)->delimiter(',')->allow_extra_args(false);
  double hold_after = keeper::Submission().hold_after_seconds;
  app.add_option("--hold-after", hold_after)->check(CLI::Range(1.0, 1e9));
  add_submit_options(app, options);
  try {
    Names& words = command_line() = CLI::detail::split_up(take_variable("TROTH_SUBMIT"));
    words.insert(words.end(), {"--", drivers_program()});
    app.parse(Names(words.rbegin(), words.rend()));
  } catch (const CLI::ParseError& error) {
    throw std::runtime_error(fmt::format("TROTH_SUBMIT: {}", error.what()));
  }
  JobOptions& job = options.submission;
  if (job.no_checkpoints || job.reads_standard_input || !job.id.empty() || job.command.size() != 1)
    throw std::runtime_error("TROTH_SUBMIT takes only options, and not --no-checkpoints, --stdin or --id");
  (void)take_variable("TROTH_CLUSTER");
  job.has_callers_environment = true;
  job.is_driven = true;
  // These are for display. The prologue's record has their true bytes.
  const Names arguments(command.begin() + 1, command.end());
  for (const std::string& each : arguments) job.command.push_back(Json::parse(keeper::to_text(Json(each))));
  job.named_inputs.push_back({launch::prologue_input, path_of_descriptor(launch::prologue_descriptor), true});
  Parcel parcel = wrap(job);
  for (const std::string& each : arguments) {
    if (std::error_code ignored; fs::is_regular_file(launch::file_named_by(each), ignored))
      keeper::note_spared(parcel.submission, launch::file_named_by(each));
  }
  parcel.submission.driven = true;
  parcel.submission.hold_after_seconds = hold_after;
  return parcel;
}

bool has_been_removed(const Client& client) {
  return !security::Credentials::exist_in(client.dir() / keeper::credentials_folder);
}

// If the cluster does not answer, a process of its own goes on trying, since the driver waits for this one.
void cancel_at_last(Client& client, const Json& job) {
  const auto is_settled = [&] {
    try {
      client.call("cancel", job, 5s);
    } catch (const keeper::Refusal&) {  // NOLINT(*-empty-catch): it has no such job
    } catch (const std::exception&) {
      return has_been_removed(client);
    }
    return true;
  };
  if (is_settled()) return;
  remark(
      "troth: the cluster does not answer, so job {0} is cancelled when that returns, or else by `troth "
      "cancel {0}`\n",
      job.at("job").get<std::string>());
  if (::fork() != 0) return;
  const keeper::Descriptor nothing("/dev/null", O_RDWR);
  for (int each = 0; each <= launch::program_descriptor; ++each) ::dup2(nothing.get(), each);
  for (const Instant deadline = keeper::now() + longest_wait_to_cancel;
       keeper::now() < deadline && !is_settled();)
    std::this_thread::sleep_for(2s);
  std::_Exit(0);
}

// Returns the ended job.
Json keep_linked(Client& client, OwnDriver& driver, const Addressee& job, EmittedFiles& emitted) {
  std::optional<CarriedLine> line;
  std::string reason;  // for which the driver was last said to wait
  for (Instant served_at = keeper::now();;) {
    const std::optional<bool> is_busy = driver.listen();
    Json request{{"job", job.id}, {"life", job.life}};
    if (driver.has_gone()) {
      line.reset();
      Json summary = client.call("cancel", request, 5s);
      if (keeper::has_ended(summary.at("state"))) return summary;
      continue;
    }
    const bool is_wanted = !line && is_busy.value_or(false);
    request.update({{"moment", emitted.moment()}, {"at_once", is_wanted}});
    if (is_busy) request["driver_is_busy"] = *is_busy;
    Json summary = client.poll("wait", request);
    if (summary.contains("unheard") && has_been_removed(client))
      throw std::runtime_error(fmt::format("the cluster of {} has been removed", client.dir().string()));
    if (!summary.contains("again")) {
      if (keeper::has_ended(summary.at("state"))) return summary;
      const Json& desk = summary.at("desk");
      if (line && !line->leads_to(desk)) line.reset();
      try {
        if (!line && !desk.is_null()) line.emplace(client.tls(), desk);
      } catch (const std::runtime_error& error) {
        summary["again"] = error.what();
      }
      emitted.keep_up_with(summary, {});
    }
    if (line && !summary.contains("unheard")) served_at = keeper::now();
    if (is_busy == false) served_at = keeper::now();
    if (const std::string why = summary.value(
            "again", summary.value("held", false) ? "it is held" : summary.value("waiting", ""));
        keeper::now() > served_at + 10s && !why.empty() && std::exchange(reason, why) != why)
      remark("troth: job {} is waiting: {}\n", job.id, why);
    if (!line) std::this_thread::sleep_for(60ms);
  }
}

// Returns the job's error, or "".
std::string link(OwnDriver& driver, JobCommandOptions& options, const Names& command) {
  const std::string out = take_variable("TROTH_OUT");
  if (!out.empty()) require_writable(out);
  const Parcel parcel = wrap_driver(command, options);
  Client client = options.where.connect();
  LinkNote note{name_of_variables(parcel.submission), fs::absolute(out.empty() ? "." : out)};
  leave_note(client.dir(), parcel.submission.id, note);
  Addressee job{parcel.submission.id};
  std::optional<EmittedFiles> emitted;
  Json summary;
  try {
    submit(client, parcel, time_to_accept(options));
    do {
      summary = client.poll("wait", glance_at(client, job.id));
      (void)driver.listen();
      if (summary.contains("again") && (driver.has_gone() || has_been_removed(client)))
        throw NoAnswer(summary["again"].get<std::string>());
    } while (summary.contains("again"));
    job.life = summary.at("life");
    summary = keep_linked(client, driver, job, emitted.emplace(client, job, out.empty() ? "." : out));
  } catch (const std::exception&) {
    // Its id is random, and so no other job's.
    if (client.has_answered()) cancel_at_last(client, {{"job", job.id}});
    throw;
  }
  emitted->keep_up_with(summary, {});
  note.has_delivered = emitted->are_all_written();
  leave_note(client.dir(), job.id, note);
  if (summary.at("state") != "done")
    return fmt::format("job {}: {}", job.id, summary.at("error").get<std::string>());
  for (const std::string error : summary.at("unread_errors").at("first"))
    remark("troth: no task read this error: {}\n", error);
  return emitted->problem();
}

}  // namespace

void add_link_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("link")->group("");
  const auto options = std::make_shared<JobCommandOptions>();
  add_address_options(command, options->where);
  add_program(command, options->submission.command);
  command.callback([options] {
    keeper::remove_unfinished_files_on_signals();
    const Names words = options->submission.command;
    OwnDriver driver;
    std::string error;
    try {
      error = link(driver, *options, words);
    } catch (const std::exception& problem) {
      error = problem.what();
    }
    launch::tell_driver(LinkWord::ended, error);
  });
}

}  // namespace troth::cli
