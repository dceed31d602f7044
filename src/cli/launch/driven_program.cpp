#include "cli/launch/driven_program.hpp"

#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/c_strings.hpp"
#include "cli/commands/logs.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/job_folder.hpp"
#include "cli/launch/signal_relay.hpp"
#include "cli/submission.hpp"
#include "control/loop.hpp"
#include "control/process.hpp"
#include "launch/driver.hpp"
#include "launch/file_names.hpp"

namespace troth::cli {

namespace {

using namespace std::chrono_literals;

constexpr const char* notes_folder = "driven";

// It stays in this process group, so that it has the terminal.
pid_t start_program(Names command, const keeper::Environment& environment) {
  Names variables;
  for (const auto& [name, value] : environment) variables.push_back(fmt::format("{}={}", name, value));
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t ignored;
  sigemptyset(&ignored);
  sigaddset(&ignored, SIGPIPE);
  posix_spawnattr_setsigdefault(&attributes, &ignored);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGDEF);
  pid_t pid = 0;
  const int cause = ::posix_spawnp(&pid, command.front().c_str(), nullptr, &attributes,
                                   pointers_to(command).data(), pointers_to(variables).data());
  posix_spawnattr_destroy(&attributes);
  if (cause != 0) throw std::system_error(cause, std::generic_category(), "cannot run " + command.front());
  return pid;
}

// The program decides what a signal means. It is stopped only if its cluster cannot go on.
int run_program(Names command, const keeper::Environment& environment, const std::function<void()>& check) {
  SignalRelay relay;
  check_interrupt();
  const pid_t pid = start_program(std::move(command), environment);
  const keeper::Descriptor exit = keeper::watch_exit(pid);
  bool is_stopped = false;
  int status = 0;
  for (pollfd exited{exit.get(), POLLIN, 0}; ::waitpid(pid, &status, WNOHANG) == 0; ::poll(&exited, 1, 200)) {
    relay.tend(pid);
    try {
      if (check && !is_stopped) check();
    } catch (const std::runtime_error& error) {
      remark("troth: {}\n", error.what());
      ::kill(pid, SIGTERM);
      is_stopped = true;
    }
  }
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

// A link that was killed has left none, or only its first.
LinkNote note_of(const fs::path& dir, const std::string& job, const std::string& usual_out) {
  const Json note = Json::parse(keeper::read_text(dir / notes_folder / job).value_or(""), nullptr, false);
  if (!note.is_object()) return {"", usual_out};
  return {note.at("variables"), launch::decode_name(note.at("out")), note.at("has_delivered")};
}

}  // namespace

void leave_note(const fs::path& dir, const std::string& job, const LinkNote& note) {
  if (std::error_code unseen; !fs::is_directory(dir / notes_folder, unseen)) return;
  keeper::run_logged([&] {
    keeper::replace_file(dir / notes_folder / job, keeper::to_text({{"variables", note.variables},
                                                                    {"out", launch::encode_name(note.out)},
                                                                    {"has_delivered", note.has_delivered}}));
  });
}

Driven drive_program(const fs::path& dir, Names command, keeper::Environment environment, const fs::path& out,
                     const std::function<void()>& check) {
  environment["TROTH_CLUSTER"] = fs::absolute(dir);
  environment["TROTH_COMMAND"] = fs::read_symlink("/proc/self/exe");
  if (!out.empty()) environment["TROTH_OUT"] = fs::absolute(out);
  if (environment.contains("TROTH_OUT") && !environment["TROTH_OUT"].empty())
    require_writable(environment["TROTH_OUT"]);
  for (const auto& [name, value] : keeper::Environment(environment)) {
    if (name.starts_with("TROTH_")) environment[std::string(launch::forwarded_prefix) + name] = value;
  }
  fs::create_directory(dir / notes_folder, dir);
  const std::shared_ptr<void> notes(nullptr, [&](void*) { keeper::discard(dir / notes_folder); });
  Client client(dir);
  std::set<std::string> earlier;
  for (const Json jobs = status_with_jobs(client, 30s, false).at("jobs"); const Json& job : jobs)
    earlier.insert(job.at("id"));
  Driven driven{run_program(std::move(command), environment, check)};
  bool has_job = false;
  for (Json jobs = status_with_jobs(client, 30s, false).at("jobs"); Json & job : jobs) {
    if (earlier.contains(job.at("id")) || job.at("state") == "submitting") continue;
    has_job = true;
    const Addressee name{job.at("id"), job.at("life")};
    // Its link may still be at work, but will not outlast the cluster.
    const bool is_done = job.at("state") == "done";
    while (!keeper::has_ended(job.at("state")))
      job = client.call("cancel", {{"job", name.id}, {"life", name.life}});
    const LinkNote note =
        note_of(dir, name.id, environment.contains("TROTH_OUT") ? environment["TROTH_OUT"] : ".");
    if (!note.variables.empty()) driven.variables.push_back(note.variables);
    EmittedFiles emitted(client, name, note.out);
    if (!note.has_delivered) emitted.keep_up_with(job, {});
    driven.is_delivered = driven.is_delivered && emitted.are_all_written();
    if (!emitted.problem().empty()) {
      remark("troth: {}\n", emitted.problem());
      driven.status = std::max(driven.status, 1);
    }
    if (!emitted.are_all_written())
      remark("troth: `troth result --dir FOLDER {}` writes them, where FOLDER is --dir, --disk or TMPDIR\n",
             name.id);
    if (driven.status == 0 && !is_done) {
      remark("troth: job {} is {}: {}\n", name.id, job.at("state").get<std::string>(),
             job.at("error").get<std::string>());
      driven.status = 1;
    }
    driven.has_emitted = driven.has_emitted || job.at("emitted_files") != 0;
    keeper::run_logged([&] { print_logs(client, name.id, stderr); });
  }
  if (!has_job && driven.status == 0) {
    remark("troth: the cluster was not used: no troth::driver that had TROTH_CLUSTER made a call\n");
  }
  return driven;
}

}  // namespace troth::cli
