// run and drive: a cluster that lasts for one job, or for one program that makes its own.
#include <fmt/format.h>

#include "cli/commands/checkup.hpp"
#include "cli/commands/logs.hpp"
#include "cli/delivered_files.hpp"
#include "cli/emitted_files.hpp"
#include "cli/launch/driven_program.hpp"
#include "cli/launch/job_folder.hpp"
#include "cli/launch/lease.hpp"
#include "cli/launch/lost_machines.hpp"
#include "cli/launch/next_start.hpp"
#include "cli/launch/remote_cluster.hpp"
#include "cli/launch/resume.hpp"
#include "cli/launch/slurm.hpp"
#include "cli/launch/slurm_memory.hpp"
#include "cli/options.hpp"
#include "cli/output.hpp"
#include "cli/stored_variables.hpp"
#include "cli/trace/trace.hpp"
#include "control/unfinished_files.hpp"

namespace troth::cli {

namespace {

struct RunOptions {
  ClusterOptions cluster;
  JobOptions job;
  bool json = false;
  bool no_slurm = false;
  fs::path out;
};

// Returns false if it failed. One step's failure must not cost the user what the others give.
bool try_to(const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const std::exception& error) {
    remark("troth: {}\n", error.what());
    return false;
  }
}

// `job_folder` is empty except under Slurm, where the tasks' output has been printed already.
Handover report(const RunOptions& options, Client& client, const Json& job, const fs::path& job_folder,
                EmittedFiles& emitted) {
  keeper::remove_unfinished_files_on_signals();
  const std::string id = job.at("id");
  const fs::path out = options.out.empty() ? "." : options.out;
  if (job_folder.empty()) try_to([&] { print_logs(client, id, stderr); });
  bool is_fetched = job_folder.empty() && job.value("result_files", 0) == 0;
  const bool written = is_fetched || try_to([&] {
                         if (!job_folder.empty()) {
                           keep_outcome(job_folder, client, job, out, emitted, [&] { is_fetched = true; });
                           return remark("the job's report and output are in {}\n", job_folder.string());
                         }
                         keeper::Unpacked result = fetch_result(client, id, out, job);
                         emitted.deliver_rest(result);
                         is_fetched = true;
                         announce_files(result);
                       });
  const std::string undelivered = emitted.problem();
  if (!undelivered.empty()) remark("troth: {}\n", undelivered);
  if (options.job.trace) try_to([&] { remark("{}\n", write_trace(client, job, {}, {}, out)); });
  int status = 1;
  const bool printed = try_to([&] { status = print_outcome(job, options.json); });
  const bool is_whole = is_fetched && emitted.are_all_written() && (printed || !job_folder.empty());
  if (printed && written && undelivered.empty()) return {status, is_whole};
  point_to_result(job);
  return {1, is_whole, true};
}

// A folder that the user named stays, and would otherwise resume the job when it is next used.
void give_up(Client& client, EmittedFiles& emitted) {
  try_to([&] {
    emitted.keep_up_with(client.connection().call("cancel", {{"job", emitted.job_id()}}), {});
    if (!emitted.problem().empty()) remark("troth: {}\n", emitted.problem());
  });
}

// A cluster of this host or of --hosts.
class OwnCluster {
 public:
  OwnCluster(const RunOptions& options, const fs::path& checkpoints)
      : lease_(options.cluster.dir, is_remote(options.cluster) ? "" : options.cluster.disk),
        is_temporary_(options.cluster.dir.empty()) {
    ClusterOptions cluster = options.cluster;
    cluster.dir = lease_.dir();
    cluster.settings.update(lease_.settings());
    if (!checkpoints.empty()) cluster.settings.update(checkpoints_.emplace(checkpoints).settings());
    if (is_remote(cluster)) {
      hosts_.emplace(cluster, is_temporary_ ? RemoteCluster::Life::temporary : RemoteCluster::Life::leased);
    } else {
      start_cluster(cluster, lease_.leash());
      for (const fs::path& folder : keeper_folders(dir())) {
        if (!fs::exists(folder / keeper::retired_file))
          keepers_.emplace_back(folder, folder.filename(), lease_.leash());
      }
    }
  }

  [[nodiscard]] const fs::path& dir() const { return lease_.dir(); }

  // To be called during any wait for that job. It starts keepers again, and gives up lost hosts.
  [[nodiscard]] std::function<void()> watch(const std::string& id) {
    std::function<void()> recall;
    if (hosts_) recall = [this] { hosts_->recall_lost_host(); };
    return [this, losses = std::make_shared<LossWatch>(dir(), is_temporary_, id, recall)] {
      losses->look(lost_machines());
    };
  }

  // Returns the ended job.
  Json run(Client& client, Parcel& parcel, const fs::path& job_folder, EmittedFiles& emitted) {
    const std::string id = parcel.submission.id;
    std::optional<OutputFollower> output;
    if (!job_folder.empty()) output.emplace(dir(), id, job_folder);
    if (checkpoints_) checkpoints_->adopt(parcel);
    for (const auto& [is_emitted, letters] : parcel.letters) {
      for (const Outgoing& letter : letters) {
        if (is_emitted) emitted.note_inherited(letter.name);
      }
    }
    const std::function<void()> check = watch(id);
    submit(client, parcel, std::chrono::minutes(1), check);
    try {
      Json job =
          await_delivery(client, emitted, check, [this] { return hosts_ && hosts_->awaits_silent_host(); });
      if (!is_temporary_) await_release_of_variables(client, {name_of_variables(parcel.submission)});
      if (checkpoints_) check_interrupt();  // which would keep the result from being delivered
      return job;
    } catch (const Interrupted&) {
      forget_interrupt();
      if (checkpoints_) {
        checkpoints_->make_final_cut(keeper_folders(dir()));
        if (!output) output.emplace(dir(), id, job_folder);  // the keepers have stopped
      } else {
        give_up(client, emitted);
        if (!is_temporary_) await_release_of_variables(client, {name_of_variables(parcel.submission)});
        if (!output) try_to([&] { print_logs(client, id, stderr); });
      }
      throw;
    }
  }

  // Until this, all that the job has left stays.
  void let_go(const Json& job, const Handover& handover) {
    if (!handover.is_whole) return;
    if (checkpoints_) checkpoints_->note_ended(job.at("state"));
    if (handover.points_to_copies) return;
    lease_.spare_only(result_paths(job));
    if (hosts_) hosts_->spare_only(result_paths(job));
    if (handover.status != 0) return;
    lease_.note_delivered();
    if (hosts_) hosts_->note_delivered();
  }

  void let_go(const Driven& driven) {
    if (Client client(dir()); !is_temporary_) await_release_of_variables(client, driven.variables);
    if (!driven.is_delivered) return;
    // The only copies of a delivered file are not removed at once.
    if (!driven.has_emitted) lease_.spare_only({});
    if (!driven.has_emitted && hosts_) hosts_->spare_only({});
    lease_.note_delivered();
    if (hosts_) hosts_->note_delivered();
  }

 private:
  Names lost_machines() {
    if (hosts_) return hosts_->lost_hosts();
    Names lost;
    for (KeeperReviver& keeper : keepers_) {
      // The user may have started it again.
      if (!keeper.keep_alive() && !keeper::running_keeper(dir() / "machines" / keeper.name()))
        lost.push_back(keeper.name());
    }
    return lost;
  }

  std::optional<LastingCheckpoints> checkpoints_;  // before the lease, so that it outlives the keepers
  Lease lease_;
  bool is_temporary_;
  std::optional<RemoteCluster> hosts_;
  std::vector<KeeperReviver> keepers_;  // of this host
};

// The folder for checkpoints that outlive a cluster of this host, or "".
fs::path lasting_folder(const RunOptions& options, bool in_slurm) {
  const fs::path root = options.cluster.settings.value("checkpoint_dir", "");
  const bool is_expected = in_slurm || !options.job.resume.empty();
  const bool lasts = is_expected && options.cluster.dir.empty() && !is_remote(options.cluster) &&
                     !root.empty() && !is_in_memory(root);
  return LastingCheckpoints::folder_for(options.job, lasts ? root : "", true);
}

int run(RunOptions& options) {
  const bool in_slurm = in_slurm_job() && !options.no_slurm && !is_remote(options.cluster);
  const bool may_be_step = in_slurm && options.cluster.machines == 0;
  catch_interrupts();
  if (const std::optional<SlurmStep> step = may_be_step ? current_slurm_step() : std::nullopt) {
    return run_under_slurm(*step, options.cluster, options.job, options.out,
                           std::bind_front(report, std::cref(options)));
  }
  const fs::path checkpoints = lasting_folder(options, in_slurm);
  prepare_to_resume(options.job);
  Parcel parcel = wrap(options.job);
  if (!options.out.empty()) require_writable(options.out);
  if (in_slurm) export_memory_limit(ask_memory_limits());
  OwnCluster cluster(options, checkpoints);
  const fs::path job_folder = in_slurm ? make_slurm_job_folder(options.out, options.cluster.dir) : "";
  Client client(cluster.dir());
  for (;;) {
    EmittedFiles emitted = files_of_run(client, parcel.submission.id, job_folder, options.out);
    const Json job = cluster.run(client, parcel, job_folder, emitted);
    if (prepare_next_start(parcel, client, job, cluster.watch(job.at("id")))) continue;
    const Handover handover = report(options, client, job, job_folder, emitted);
    cluster.let_go(job, handover);
    return handover.status;
  }
}

// The other tasks of the step are keepers, for which MPI_Init would wait in vain. So the program is as a
// batch script, whose own steps may share the nodes with this one.
keeper::Environment outside_step(keeper::Environment environment) {
  std::erase_if(environment, [](const auto& each) {
    return std::ranges::any_of(
        std::array{"PMI_", "PMIX_", "SLURM_PMI", "SLURM_STEP", "SLURM_SRUN_", "SLURM_CPU_BIND"},
        [&](const char* start) { return each.first.starts_with(start); });
  });
  environment.try_emplace("SLURM_OVERLAP", "1");
  return environment;
}

int drive(const RunOptions& options) {
  const bool in_slurm = in_slurm_job() && !options.no_slurm && !is_remote(options.cluster);
  catch_interrupts();
  if (!options.out.empty()) require_writable(options.out);
  if (const auto step = in_slurm && options.cluster.machines == 0 ? current_slurm_step() : std::nullopt)
    return drive_under_slurm(*step, options.cluster, [&](const fs::path& dir) {
      return drive_program(dir, options.job.command, outside_step(keeper::own_environment()), options.out,
                           {});
    });
  if (in_slurm) export_memory_limit(ask_memory_limits());
  OwnCluster cluster(options, "");
  const Driven driven = drive_program(cluster.dir(), options.job.command, keeper::own_environment(),
                                      options.out, cluster.watch(""));
  cluster.let_go(driven);
  return driven.status;
}

void add_own_cluster_options(CLI::App& command, RunOptions& options) {
  command.add_option("--dir", options.cluster.dir, "The cluster's folder; the default is a temporary one");
  add_cluster_options(command, options.cluster);
  command.add_flag("--no-slurm", options.no_slurm, "Run on this host alone, even inside a step of srun");
}

}  // namespace

void add_drive_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command =
      *app.add_subcommand("drive", "Start a cluster, run a program whose troth::driver uses it, and stop it");
  add_own_cluster_options(command, *options);
  command.add_option("--out", options->out, "The folder for emitted files; the default is the current one");
  add_program(command, options->job.command);
  command.callback([options] { throw Exit{drive(*options)}; });
}

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App& command = *app.add_subcommand("run", "Start a cluster, run one job on it, and stop it");
  add_own_cluster_options(command, *options);
  command.add_flag("--json", options->json, "Print one JSON object");
  command.add_option("--out", options->out,
                     "The folder for the result's files; the default is the current one");
  const auto refuse_id = [](const std::string& /*id*/) {
    throw std::runtime_error(
        "`troth run` has no --id, since each run is a new job. To resume from an earlier allocation's "
        "checkpoint, give --resume NAME in its place; otherwise leave it out");
  };
  command.add_option_function<std::string>("--id", refuse_id)->group("");
  CLI::Option* const resume =
      command
          .add_option("--resume", options->job.resume,
                      "Keep checkpoints in --checkpoint-dir under this name, and go on after a requeue")
          ->type_name("NAME")
          ->check([](const std::string& name) { return name.empty() ? "the name is empty" : ""; });
  command
      .add_flag("--continue", options->job.continues,
                "Go on from an earlier command's work under that name; its files must be unchanged")
      ->needs(resume);
  add_job_options(command, options->job);
  options->job.has_callers_environment = true;
  options->job.whole_result = true;
  resume->excludes("--no-checkpoints");
  command.callback([options] { throw Exit{run(*options)}; });
}

}  // namespace troth::cli
