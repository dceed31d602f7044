#include "cli/launch/slurm_allocation.hpp"

#include <poll.h>
#include <sys/wait.h>

#include <csignal>

#include "catalog/child_process.hpp"
#include "control/job_environment.hpp"
#include "control/plain_dial.hpp"
#include "control/process.hpp"
#include "folder/job_inputs.hpp"

namespace troth::cli {

using namespace std::chrono_literals;

namespace {

constexpr Duration asking_interval = 5s;
constexpr Duration verdict_limit = 30min;  // Slurm takes five minutes by default
constexpr int answer_limit_ms = 30'000;    // its commands give up on a silent controller after ten seconds

// A node's kernel takes or refuses a connection, whatever has become of the keeper.
bool answers(const keeper::Endpoint& address) {
  const keeper::PlainDial dial(address, asking_interval);
  return !dial.error || dial.is_refused();
}

// Outside the step, only srun has a port there that no firewall hides. It complains of callers, so it is the
// last resort.
bool is_alive(const std::string& scripts_node, const SlurmNode& first) {
  const keeper::Endpoint keeper = keeper::parse_endpoint(first.address);
  if (first.name == scripts_node) return answers(keeper);
  const std::string host = slurm_variable("SLURM_LAUNCH_NODE_IPADDR");
  const auto port = static_cast<std::uint16_t>(std::stoul(slurm_variable("SLURM_SRUN_COMM_PORT", "0")));
  return host.empty() || port == 0 || answers({host, keeper.port}) || answers({host, port});
}

// "" unless the job is running, and has a script.
std::string node_of_script() {
  constexpr std::string_view key = "BatchHost=";
  const Names job = ask_slurm({"scontrol", "show", "job", slurm_job_name()});
  const auto says = [&](const std::string& word) { return std::ranges::count(job, word) > 0; };
  const auto host = std::ranges::find_if(job, [&](const std::string& word) { return word.starts_with(key); });
  return says("JobState=RUNNING") && !says("BatchFlag=0") && host != job.end() ? host->substr(key.size())
                                                                               : "";
}

bool is_taken_out(const std::string& node, const std::string& own_node) {
  const Names nodes = allocated_nodes();
  return std::ranges::count(nodes, own_node) > 0 && std::ranges::count(nodes, node) == 0;
}

bool is_only_step() {
  Names steps = ask_slurm({"squeue", "--noheader", "--steps", "--jobs", slurm_job_name(), "--format=%i"});
  std::erase_if(
      steps, [](const std::string& step) { return step.ends_with(".batch") || step.ends_with(".extern"); });
  return steps.size() == 1 && steps.front().ends_with('.' + slurm_variable("SLURM_STEP_ID"));
}

}  // namespace

std::string slurm_variable(const char* name, const char* otherwise) {
  const char* const value = ::secure_getenv(name);
  return value != nullptr ? value : otherwise;
}

std::string slurm_job_name() {
  const std::string array = slurm_variable("SLURM_ARRAY_JOB_ID");
  return array.empty() ? slurm_variable("SLURM_JOB_ID") : array + "_" + slurm_variable("SLURM_ARRAY_TASK_ID");
}

SlurmStart SlurmStart::current() {
  const std::string restarts = slurm_variable("SLURM_RESTART_COUNT");
  return {slurm_variable("SLURM_CLUSTER_NAME"), slurm_variable("SLURM_JOB_ID"),
          restarts == "0" ? "" : restarts};
}

bool SlurmStart::is_requeue_of(const SlurmStart& earlier) const {
  // A site's ids may start again, so a job with no restarts is a new one whatever its id.
  return !job.empty() && cluster == earlier.cluster && job == earlier.job && !restarts.empty() &&
         restarts != earlier.restarts;
}

Names ask_slurm(Names command) {
  const std::optional<fs::path> program = catalog::find_program(command.front());
  if (!program) return {};
  // A user's defaults, such as SQUEUE_PARTITION, would hide this job from the command.
  keeper::Environment environment = keeper::own_environment();
  std::erase_if(environment, [](const auto& variable) {
    const std::string& name = variable.first;
    return name.starts_with("SQUEUE_") || name.starts_with("SCANCEL_") || name.starts_with("SCONTROL_") ||
           name == "SLURM_CLUSTERS";
  });
  const keeper::Draft output(fs::temp_directory_path());
  const keeper::Descriptor nothing("/dev/null", O_RDWR);
  const keeper::Descriptor sink(output.path(), O_WRONLY);
  const pid_t child = keeper::spawn({.program = *program,
                                     .arguments = std::move(command),
                                     .environment = std::move(environment),
                                     .directory = "/",
                                     .descriptors = {nothing.get(), sink.get(), nothing.get()}});
  const keeper::Descriptor exit = keeper::watch_exit(child);
  pollfd ended{exit.get(), POLLIN, 0};
  if (TEMP_FAILURE_RETRY(::poll(&ended, 1, answer_limit_ms)) != 1) ::kill(-child, SIGKILL);
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(child, &status, 0)) != child || status != 0) return {};
  return keeper::read_addresses(output.path());
}

Names nodes_in(std::string_view list) {
  constexpr std::size_t long_argument = 32 << 10;  // Linux takes none of 128 KiB
  Names nodes;
  while (!list.empty()) {
    std::size_t end = 0;
    for (bool in_range = false; end < list.size() && (end < long_argument || in_range || list[end] != ',');
         ++end)
      in_range = list[end] == '[' || (in_range && list[end] != ']');
    const Names some = ask_slurm({"scontrol", "show", "hostnames", std::string(list.substr(0, end))});
    // A part would make the rest seem lost.
    if (some.empty()) return {};
    nodes.insert(nodes.end(), some.begin(), some.end());
    list.remove_prefix(std::min(end + 1, list.size()));
  }
  return nodes;
}

Names allocated_nodes() {
  const Names list = ask_slurm({"squeue", "--noheader", "--jobs", slurm_job_name(), "--format=%N"});
  Names nodes;
  for (const std::string& ranges : list) std::ranges::copy(nodes_in(ranges), std::back_inserter(nodes));
  return nodes;
}

std::optional<fs::path> input_of_srun(const keeper::Blob& contents) {
  const std::string own = fmt::format("{0}SLURM_JOB_ID={1}{0}", '\0', slurm_variable("SLURM_JOB_ID"));
  std::set<fs::path> files;
  for (const fs::path& process : keeper::list_folder("/proc")) {
    if (keeper::read_text(process / "comm") != "srun\n" ||
        ('\0' + keeper::read_text(process / "environ").value_or("")).find(own) == std::string::npos)
      continue;
    std::error_code gone;
    const fs::path file = fs::canonical(process / "fd/0", gone);
    if (fs::is_regular_file(file, gone) && keeper::has_content(file, contents)) files.insert(file);
  }
  return files.size() == 1 ? std::optional(*files.begin()) : std::nullopt;
}

void end_allocation_if_script_died(const SlurmNode& first, const std::string& own_node) {
  const std::string node = slurm_variable("SLURM_HET_SIZE").empty() ? node_of_script() : "";
  if (node.empty() || node == own_node) return;
  for (const Instant deadline = keeper::now() + verdict_limit; !is_taken_out(node, own_node);
       std::this_thread::sleep_for(asking_interval)) {
    if (is_alive(node, first) || keeper::now() > deadline) return;
    check_interrupt();
  }
  if (!is_only_step() || node_of_script() != node) return;
  remark("troth: the batch script died with {}, so its allocation is cancelled\n", node);
  ask_slurm({"scancel", slurm_job_name()});
}

}  // namespace troth::cli
