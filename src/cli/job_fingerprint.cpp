#include "cli/job_fingerprint.hpp"

#include <fnmatch.h>

#include <regex>

#include "launch/file_names.hpp"

namespace troth::cli {

namespace {

using Patterns = std::initializer_list<const char*>;

// These tell apart the jobs of an array, and the tasks of a step that each run a job.
constexpr Patterns always_counted{"SLURM_ARRAY_TASK_ID", "SLURM_PROCID"};

// Troth's own code or the C++ library reads these, so that a program's doing so says nothing.
constexpr Patterns allotment{
    "SLURM_MEM_PER_*", "SLURM_CPUS_PER_TASK", "SLURM_CPUS_ON_NODE", "SLURMD_NODENAME", "TMPDIR", "TERM", "_"};

// clang-format off
constexpr Patterns circumstances{
    // Set for each allocation or node.
    "SRUN_*", "SBATCH_*", "SALLOC_*", "PMI_*", "PMIX_*", "OMPI_MCA_*", "PRTE_MCA_*", "HYDRA_*", "I_MPI_HYDRA_*",
    "*_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK", "ENVIRONMENT", "HOST", "HOSTNAME",
    // Set for each login or shell.
    "SSH_*", "XDG_SESSION_*", "XDG_RUNTIME_DIR", "DBUS_*", "KRB5CCNAME", "DISPLAY", "XAUTHORITY", "TERM_*",
    "COLORTERM", "LS_COLORS", "COLUMNS", "LINES", "TMUX*", "STY", "WINDOW", "WINDOWID", "VSCODE_*", "GPG_TTY",
    "MOTD_SHOWN", "SHLVL", "OLDPWD"};
// clang-format on

bool matches(const std::string& name, Patterns patterns) {
  return std::ranges::any_of(patterns,
                             [&](const char* pattern) { return ::fnmatch(pattern, name.c_str(), 0) == 0; });
}

// As a site's prolog may set for a scratch folder. A short id could be in a path by chance.
bool is_allocations_folder(const std::string& name, const std::string& value) {
  const char* const job = ::secure_getenv("SLURM_JOB_ID");
  const std::regex number("[0-9]{4,}");
  return job != nullptr && value.starts_with('/') && name != "PWD" &&
         std::find(std::sregex_token_iterator(value.begin(), value.end(), number), {}, job) !=
             std::sregex_token_iterator() &&
         !fs::is_regular_file(value);
}

std::map<std::string, std::string> inherited_variables(const keeper::Submission& submission) {
  std::map<std::string, std::string> variables;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string variable = *each;
    const std::string name = variable.substr(0, variable.find('='));
    if (!submission.environment.contains(name))
      variables.try_emplace(name, variable.substr(variable.find('=') + 1));
  }
  return variables;
}

}  // namespace

Circumstances circumstances_of(const keeper::Submission& submission) {
  Circumstances hashes;
  for (const auto& [name, value] : inherited_variables(submission)) {
    if (matches(name, allotment) || !launch::is_utf8(name)) continue;
    keeper::Checksum checksum;
    checksum.add(value);
    hashes[name] = checksum.blob().hash;
  }
  return hashes;
}

std::string fingerprint_of(const Parcel& parcel) {
  const keeper::Submission& submission = parcel.submission;
  const std::string words =
      read_whole_file(parcel.files.at(submission.program.hash)) + keeper::to_text(submission.command);
  // Names in its bytes cover what asks without getenv(), such as a shell that it starts.
  const auto counts = [&](const std::string& name, const std::string& value) {
    if (matches(name, always_counted)) return true;
    if (matches(name, allotment)) return false;
    // These are common words, so only a shell's way of naming one counts.
    if (matches(name, circumstances))
      return words.find('$' + name) != std::string::npos || words.find("${" + name) != std::string::npos;
    // A program that names one of these, as for a seed, makes it its own.
    return !(name.starts_with("SLURM") || is_allocations_folder(name, value)) ||
           words.find(name) != std::string::npos;
  };
  std::map<std::string, std::string> environment = submission.environment;
  for (const auto& [name, value] : inherited_variables(submission)) {
    if (counts(name, value)) environment.try_emplace(name, value);
  }
  auto inputs = submission.inputs;
  inputs.erase(launch::standard_input);

  keeper::Checksum fingerprint;
  fingerprint.add(
      keeper::to_text(Json::array({::geteuid(), submission.command, submission.program, inputs})));
  for (const auto& [name, value] : environment) fingerprint.add(name + '=' + value + '\0');
  return fingerprint.blob().hash;
}

}  // namespace troth::cli
