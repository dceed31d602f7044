#include "cli/launch/job_fingerprint.hpp"

#include <fnmatch.h>

#include <regex>

#include "base/environment.hpp"
#include "launch/file_names.hpp"

namespace troth::cli {

namespace {

using Patterns = std::initializer_list<const char*>;

// These tell apart the jobs of an array, and the tasks of a step that each run a job.
constexpr Patterns always_counted{"SLURM_ARRAY_TASK_ID", "SLURM_PROCID"};

// Troth or the libraries in every program have these words.
constexpr Patterns in_every_program{"SLURMD_NODENAME", "TMPDIR", "TERM", "_"};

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

// A user's own variable may have one of these names.
bool is_set_by_user(const std::string& name, const std::string& value) {
  if (name == "WINDOW") return variable("STY") == nullptr;
  if (name == "LINES" || name == "COLUMNS") return variable(name == "LINES" ? "COLUMNS" : "LINES") == nullptr;
  return name == "ENVIRONMENT" && value != "BATCH";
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
    const std::string entry = *each;
    const std::string name = entry.substr(0, entry.find('='));
    if (!submission.environment.contains(name))
      variables.try_emplace(name, entry.substr(entry.find('=') + 1));
  }
  return variables;
}

}  // namespace

Circumstances circumstances_of(const keeper::Submission& submission) {
  Circumstances hashes;
  for (const auto& [name, value] : inherited_variables(submission)) {
    if (!launch::is_utf8(name)) continue;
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
  const auto has = [&](const std::string& word) { return words.find(word) != std::string::npos; };
  // Names in its bytes cover what asks without getenv(), as through `environ`.
  const auto counts = [&](const std::string& name, const std::string& value) {
    if (matches(name, always_counted) || is_set_by_user(name, value)) return true;
    if (matches(name, in_every_program)) return false;
    // These are common words, so only a string that ends in one counts, or a shell's way of naming one.
    if (matches(name, circumstances))
      return has(name + '\0') || has(name + '=') || has('$' + name) || has("${" + name);
    // A program that names one of these, as for a seed, makes it its own.
    return !(name.starts_with("SLURM") || is_allocations_folder(name, value)) || has(name);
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
