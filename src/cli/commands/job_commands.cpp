#include "cli/commands/job_commands.hpp"

#include <fmt/format.h>

#include <regex>

#include "cli/commands/logs.hpp"
#include "cli/delivered_files.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/next_start.hpp"
#include "cli/out_check.hpp"
#include "cli/output.hpp"
#include "cli/receipts.hpp"
#include "cli/stored_files.hpp"
#include "cli/trace/trace.hpp"
#include "cli/trace/why.hpp"
#include "control/guarded_folder.hpp"
#include "control/unfinished_files.hpp"
#include "folder/emitted_file.hpp"
#include "folder/set_aside.hpp"

namespace troth::cli {

namespace {

// A service manager may have only just started the keepers again.
constexpr Duration keeper_start_time = std::chrono::seconds(10);
constexpr std::int32_t max_priority = 1000000;

void take_machines(const std::string& text, JobOptions& job) {
  std::smatch found;
  if (text.size() < 32 &&
      std::regex_match(text, found, std::regex("(?:0*([1-9][0-9]{0,8}):)?0*([1-9][0-9]{0,8})"))) {
    job.least_machines = found[1].matched ? static_cast<std::uint32_t>(std::stoul(found[1])) : 0;
    job.machines = static_cast<std::uint32_t>(std::stoul(found[2]));
    if (job.least_machines <= job.machines) return;
  }
  throw CLI::ValidationError("--machines", "give N or MIN:MAX, from 1 up and with MIN at most MAX");
}

// The coordinator tells every machine too, or releases the files, in its own time. Returns the failures.
// A stopped cluster knows only what some folder has noted, so it throws if none has.
std::map<std::string, std::string> tell_machines(Client& client, const keeper::Deletions& deleted) {
  using namespace std::chrono_literals;
  for (const Instant deadline = keeper::now() + 10s;; std::this_thread::sleep_for(200ms)) {
    const Json machines = client.call("status", {{"jobs", false}}).at("machines");
    auto failures = client.for_each_machine(machines, [&](const std::string&, keeper::Connection& keeper) {
      keeper.call("note_deletions", {{"deleted", deleted}});
    });
    if (failures.size() < machines.size() || failures.empty()) return failures;
    if (keeper::now() > deadline) {
      throw std::runtime_error(
          fmt::format("the catalog has the change, but no machine has noted it in its folder ({}: {})",
                      failures.begin()->first, failures.begin()->second));
    }
  }
}

keeper::Unpacked fetch_with_emitted(Client& client, const JobCommandOptions& options, const fs::path& out) {
  const Json job = summary_of(client, options.job);
  remark_on_namesakes(job);
  if (!job.contains("emitted_files")) {  // it is set aside
    keeper::Unpacked result = fetch_result(client, options.job, out, job);
    check_emitted_files(result, {});
    return result;
  }
  EmittedFiles emitted(client, {job.at("id"), job.at("life")}, out);
  if (options.follow || job["emitted_files"] > 0) emitted.deliver(options.follow);
  keeper::Unpacked result;
  try {
    result = fetch_result(client, options.job, out, job);
  } catch (const std::runtime_error&) {
    if (!emitted.problem().empty()) remark("troth: {}\n", emitted.problem());
    throw;
  }
  emitted.deliver_rest(result);
  if (!emitted.problem().empty()) result.spared.push_back(emitted.problem());
  return result;
}

}  // namespace

Json summary_of(Client& client, const std::string& job) {
  return client.call("wait", first_inquiry(client, job));
}

void add_submit_options(CLI::App& command, JobCommandOptions& options) {
  command.add_option_function<std::string>(
      "--machines", [&options](const std::string& text) { take_machines(text, options.submission); },
      "N or MIN:MAX: use only this many, beside other jobs");
  command
      .add_option("--priority", options.submission.priority,
                  "A greater one goes first, and takes machines from others (0)")
      ->check(CLI::Range(-max_priority, max_priority));
  command.add_option("--id", options.submission.id,
                     "The job's id; submitting the same job again then gives one job");
  command.add_option("--timeout", options.timeout, "Seconds to wait for the cluster to accept it (60)");
  command.add_option("--out", options.submission.out,
                     "A folder that the machines share, and write the result's files to");
  add_job_options(command, options.submission);
}

Duration time_to_accept(const JobCommandOptions& options) {
  return to_duration(options.timeout > 0 ? options.timeout : 60);
}

void run_submit(const JobCommandOptions& options) {
  const Parcel parcel = wrap(options.submission);
  Client client = options.where.connect();
  submit(client, parcel, time_to_accept(options));
  fmt::print("{}\n", parcel.submission.id);
}

void run_wait(const JobCommandOptions& options) {
  Client client = options.where.connect();
  const auto patience = options.timeout > 0 ? std::optional(to_duration(options.timeout)) : std::nullopt;
  client.allow_to_start(std::min(patience.value_or(keeper_start_time), keeper_start_time));
  Json job = await_job(client, options.job, patience);
  check_out_folder(client, job);
  throw Exit{print_outcome(job, options.json)};
}

// From the cluster, or if that has stopped or gone, from the folders that its keepers left.
keeper::Unpacked obtain_result(const JobCommandOptions& options, const fs::path& out) {
  std::optional<Client> client;
  try {
    client.emplace(options.where.connect());
    if (options.follow) client->allow_to_start(keeper_start_time);
    return options.with_emitted ? fetch_with_emitted(*client, options, out)
                                : fetch_result(*client, options.job, out);
  } catch (const std::runtime_error& error) {
    if (client && client->has_answered()) throw;
    const fs::path& dir = options.where.dir;
    if (dynamic_cast<const NotRunning*>(&error) != nullptr ||
        !security::Credentials::exist_in(dir / keeper::credentials_folder)) {
      const auto read = options.with_emitted ? read_stored_job : read_stored_result;
      if (auto stored = read(dir, options.job, out)) return std::move(*stored);
    } else if (const std::optional<fs::path> kept = folder_with_result(dir, options.job)) {
      throw std::runtime_error(
          fmt::format("{}. The cluster may be running, and have deleted job {} since this folder last heard. "
                      "If it has stopped, give --dir {}",
                      error.what(), options.job, kept->string()));
    }
    throw;
  }
}

void run_result(const JobCommandOptions& options) {
  if (!options.out.empty()) keeper::refuse_foreign_links(options.out);
  const keeper::Unpacked result = obtain_result(options, options.out.empty() ? "." : options.out);
  print_text(result.text);
  announce_files(result);
}

void run_send(const JobCommandOptions& options) {
  const std::string bytes = read_message(options.message, options.file);
  Client client = options.where.connect();
  const auto inquire = [&](const std::string& name) {
    return client.call("wait", first_inquiry(client, name), time_to_accept(options));
  };
  Json job = inquire(options.job);
  std::string follows;
  try {
    // `troth run` goes on with such a job under another id.
    while (needs_next_start(job))
      follows = std::exchange(job, inquire(id_of_next_start(job.at("id")))).at("life");
  } catch (const keeper::Refusal&) {
    client.try_another();
  }
  Correspondent(client).send({job.at("id"), job.value("life", ""), follows}, options.message, bytes,
                             time_to_accept(options));
}

void run_logs(const JobCommandOptions& options) {
  Client client = options.where.connect();
  print_logs(client, options.job, stdout, options.filter.nodes);
}

void run_cancel(const JobCommandOptions& options) {
  Client client = options.where.connect();
  Json job = summary_of(client, options.job);
  const Json request{{"job", options.job}, {"life", job.value("life", "")}};
  for (const Instant deadline = keeper::now() + std::chrono::seconds(30);
       !keeper::has_ended(job.at("state"));) {
    job = client.call("cancel", request);
    if (keeper::now() > deadline)
      throw std::runtime_error("the job is not yet cancelled: " + describe_progress(job));
  }
  // A stopped cluster would give out a result that was still being copied.
  if (job.contains("discarded_result"))
    tell_machines(client, {.old_results = {job["discarded_result"].get<std::string>()}});
  if (const std::string state = job.at("state"); state != "cancelled")
    remark("troth: job {} had already ended as {}\n", options.job, state);
}

void run_hold(const JobCommandOptions& options) {
  Client client = options.where.connect();
  const Json before = summary_of(client, options.job);
  const Json request{{"job", options.job}, {"life", before.value("life", "")}, {"current", true}};
  client.call("hold", request);
  for (ProgressLine progress;; std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    const Json job = client.call("wait", request);
    if (const std::string state = job.at("state"); keeper::has_ended(state))
      throw std::runtime_error(fmt::format("job {} has ended as {}", options.job, state));
    if (!job.at("held"))
      throw std::runtime_error(fmt::format("job {} has been resumed meanwhile", options.job));
    if (job.at("state") == "held" && !job.value("is_stopping", false)) {
      if (const std::string waiting = job.at("waiting"); waiting.ends_with(keeper::unsaved_work))
        progress.interject("troth: " + waiting);
      return;
    }
    progress.show(describe_progress(job));
  }
}

void run_resume(const JobCommandOptions& options) {
  Client client = options.where.connect();
  client.call("resume", {{"job", options.job}, {"life", summary_of(client, options.job).value("life", "")}});
}

void run_why(const JobCommandOptions& options) {
  Client client = options.where.connect();
  explain_job(client, options.job);
}

void run_trace(const JobCommandOptions& options) {
  Client client = options.where.connect();
  const Json job = summary_of(client, options.job);
  if (!job.contains("submitted_at"))
    throw std::runtime_error("job " + options.job + " is set aside, so its attempts are not known");
  print_text(write_trace(client, job, options.filter, options.out));
}

void run_jobs(const JobCommandOptions& options) {
  Client client = options.where.connect();
  const Json status = status_with_jobs(client, std::chrono::seconds(30), options.json);
  if (status.contains("again")) throw std::runtime_error(status["again"].get<std::string>());
  if (const std::string problem = status.value("problem", ""); !problem.empty())
    remark("troth: this list may be out of date, since {}\n", problem);
  (options.json ? print_json : print_jobs)(status.at("jobs"));
}

void run_delete(const JobCommandOptions& options) {
  if (options.jobs.empty() && !options.all) throw CLI::RequiredError("a job or --all");
  Client client = options.where.connect();
  Json request = options.all ? Json::object() : naming(client, options.jobs);
  request["unheard"] = options.unheard;
  const Json lives = client.call("lives", request).at("lives");
  keeper::Deletions deleted;
  for (const Json& each : lives) {
    client.call("delete", each);
    deleted.add(each.at("job"), each.at("life"), each.at("result"));
    drop_receipt(client.dir(), keeper::JobName(each.at("job")).id, each.at("life"));
  }
  for (const auto& [machine, failure] : tell_machines(client, deleted))
    remark("troth: logs remain on {} for now: {}\n", machine, failure);
}

void add_job_commands(CLI::App& app) {
  const auto options = std::make_shared<JobCommandOptions>();
  const auto add = [&](const char* name, const char* help, void (*run)(const JobCommandOptions&)) {
    CLI::App* command = app.add_subcommand(name, help);
    add_address_options(*command, options->where);
    return command->callback([options, run] {
      keeper::remove_unfinished_files_on_signals();
      run(*options);
    });
  };
  const auto add_for_job = [&](const char* name, const char* help, void (*run)(const JobCommandOptions&)) {
    CLI::App* command = add(name, help, run);
    command->add_option("job", options->job, "The id that submit printed, or ID@LIFE")->required();
    return command;
  };

  CLI::App* command = add("submit", "Submit a job, and print its id once it is durable", run_submit);
  add_submit_options(*command, *options);

  command = add_for_job("wait", "Wait for a job to end; succeeds only if it is done", run_wait);
  command->add_flag("--json", options->json, "Print one JSON object");
  command->add_option("--timeout", options->timeout, "Seconds after which to stop waiting");

  command = add_for_job("result", "Print a job's result, and write its files and those that it has emitted",
                        run_result);
  command->add_option("--out", options->out, "The folder for the files; the default is the current one");
  command->add_flag("--follow", options->follow, "Write each emitted file as it comes, until the job ends");

  command = add_for_job("send", "Give a job a message; succeeds once that is durable", run_send);
  command->add_option("name", options->message, "As the job's troth::receive has it")->required();
  command->add_option("file", options->file, "Its contents, or - for the standard input")->required();
  command->add_option("--timeout", options->timeout,
                      "Seconds to wait for a cluster that cannot take it (60)");

  const auto add_nodes = [&](CLI::App* to) {
    to->add_option("--node", options->filter.nodes, "Only these nodes")
        ->delimiter(',')
        ->allow_extra_args(false);
  };
  add_nodes(add_for_job("logs", "Print what a job's tasks wrote", run_logs));
  add_for_job("cancel", "End a job", run_cancel);
  add_for_job("hold", "Save a job's work and free its machines, until it is resumed", run_hold);
  add_for_job("resume", "Let a job that is held go on", run_resume);
  add_for_job("why", "Explain what a job is waiting for", run_why);

  command = add_for_job("trace", "Write a job's trace, for Perfetto", run_trace);
  command->add_option("--out", options->out, "The file; the default is JOB.trace.json");
  add_nodes(command);
  command->add_option("--from", options->filter.from_seconds, "Only from this second after submission");
  command->add_option("--to", options->filter.to_seconds, "Only until this second");
  command->add_option("--attempt", options->filter.attempt, "The default is the last")
      ->check(CLI::PositiveNumber);
  command
      ->add_option("--max-tasks", options->filter.most_tasks, "Beyond this, only the critical path (1000000)")
      ->check(CLI::Range(std::size_t{100}, std::size_t{1} << 32));

  add("jobs", "List jobs, old ones included", run_jobs)
      ->add_flag("--json", options->json, "Print one JSON array");

  command = add("delete", "Delete ended jobs, with their results and logs", run_delete);
  command->add_flag("--unheard", options->unheard,
                    "Even if a machine that is away may have a result of theirs that a restore has hidden");
  CLI::Option* all = command->add_flag("--all", options->all, "Every job that has ended");
  command->add_option("jobs", options->jobs, "Their ids, or ID@LIFE")->excludes(all);

  app.add_subcommand("session")->group("")->callback(serve_session);
}

}  // namespace troth::cli
