#include "cli/environment_choice.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include <set>

namespace troth::cli {

namespace {

bool fits_any(const std::string& name, std::initializer_list<const char*> patterns) {
  return std::ranges::any_of(
      patterns, [&](const char* each) { return ::fnmatch(each, name.c_str(), FNM_EXTMATCH) == 0; });
}

// The first node's value would be false on the others.
bool names_this_node(const std::string& name) {
  return fits_any(name, {"@(SLURMD|PMI|PMIX)_*", "SLURM_@(NODEID|LOCALID|GTIDS|TASK_PID|*_ON_NODE)",
                         "SLURM_@(CPU_BIND*|MEM_BIND*|TOPOLOGY_*|STEP_GPUS|JOB_GPUS)"});
}

// A variable that these two leave out is not given to the job either, so neither can hide a difference. They
// only let a job with --resume be the same job in another shell or allocation.
bool names_this_shell(const std::string& name) {
  return fits_any(name,
                  {"@(_|SHLVL|OLDPWD|HOST|HOSTNAME|TMUX|TMUX_PANE|STY|WINDOWID|GPG_TTY|MOTD_SHOWN)",
                   "@(TERM|COLORTERM|LS_COLORS|INVOCATION_ID|JOURNAL_STREAM|SYSTEMD_EXEC_PID)",
                   "SSH_@(CLIENT|CONNECTION|TTY)", "TERM_@(PROGRAM*|SESSION_ID)", "@(XDG_SESSION|VSCODE)_*"});
}

bool names_this_allocation(const std::string& name, const std::string& value) {
  // The user chose these, or they tell apart the jobs of an array and the tasks of a step that each run one.
  if (fits_any(name, {"SLURM_@(ARRAY_TASK_*|PROCID|JOB_NAME|SUBMIT_DIR|CONF)"})) return false;
  return (name == "ENVIRONMENT" && value == "BATCH") ||
         fits_any(name, {"@(SLURM|SRUN|SBATCH|SALLOC)_*", "?(I_MPI_)HYDRA_@(BOOTSTRAP*|LAUNCHER_*)",
                         "@(OMPI|PRTE)_MCA_plm_slurm_args",
                         // Those of the login that asked for it
                         "@(SSH_*|DBUS_*|XDG_RUNTIME_DIR|KRB5CCNAME|DISPLAY|XAUTHORITY)"});
}

// What this host's C library uses when TZ is not set.
std::string own_time_zone() {
  const fs::path setting = "/etc/localtime";
  std::error_code ignored;
  if (!fs::exists(setting, ignored)) return keeper::base_environment().at("TZ");
  constexpr std::string_view folder = "/zoneinfo/";
  const std::string target = fs::read_symlink(setting, ignored);
  const std::size_t at = target.rfind(folder);
  // Either way, a machine that takes it for another zone is refused; see runtime/guest/identity.cpp.
  return at != std::string::npos ? target.substr(at + folder.size()) : ':' + setting.string();
}

// As a program that the caller ran directly would have it, with no locale or PATH if the caller has none.
keeper::Environment as_callers(keeper::Environment own, const JobOptions& options) {
  const bool may_resume = !options.resume.empty();
  // A driver's tasks must begin as its main() did, on whatever node that is.
  const bool in_slurm = own.contains("SLURM_JOB_ID") && !options.is_driven;
  std::erase_if(own, [&](const auto& variable) {
    const auto& [name, value] = variable;
    if (name.starts_with("TROTH_")) return false;
    if (keeper::belongs_to_machine(name) || (in_slurm && names_this_node(name))) return true;
    // A batch script sets a count of threads for all of its cores, which the workers fill.
    if (std::ranges::count(launch::thread_count_variables, name) != 0) return true;
    return may_resume && (names_this_shell(name) || (in_slurm && names_this_allocation(name, value)));
  });
  own.try_emplace("TZ", own_time_zone());
  return own;
}

keeper::Environment base_with_settings(keeper::Environment own) {
  std::erase_if(own, [](const auto& variable) {
    return !variable.first.starts_with("TROTH_") &&
           std::ranges::count(keeper::kernel_variables, variable.first) == 0;
  });
  own.merge(keeper::base_environment());
  return own;
}

}  // namespace

keeper::Environment choose_environment(const JobOptions& options) {
  const keeper::Environment own = keeper::own_environment();
  keeper::Environment wished;
  for (const std::string& wish : options.environment) {
    const std::string name = wish.substr(0, wish.find('='));
    if (name.empty()) throw std::runtime_error(fmt::format("--env needs NAME=VALUE or NAME, not '{}'", wish));
    if (name == wish && !own.contains(name))
      throw std::runtime_error(fmt::format("--env {0}: {0} is not set here; write --env {0}=VALUE", name));
    wished[name] = name == wish ? own.at(name) : wish.substr(name.size() + 1);
  }
  if (own.contains("TROTH_MAY_DIFFER") || wished.contains("TROTH_MAY_DIFFER")) {
    throw std::runtime_error(
        "TROTH_MAY_DIFFER is gone, since a job no longer has its keepers' variables; give --keeper-env NAME "
        "for each that it should have");
  }

  std::set<std::string> from_keeper(options.keeper_variables.begin(), options.keeper_variables.end());
  for (const std::string& name : from_keeper) {
    if (name.empty() || name.find_first_of("=,") != std::string::npos)
      throw std::runtime_error("--keeper-env needs the name of one variable, with no value");
  }
  for (const Names& listed : {keeper::keeper_names(own), keeper::keeper_names(wished)})
    from_keeper.insert(listed.begin(), listed.end());

  keeper::Environment chosen =
      options.has_callers_environment ? as_callers(own, options) : base_with_settings(own);
  for (const std::string& name : from_keeper) chosen.erase(name);
  for (const auto& [name, value] : wished) chosen[name] = value;
  chosen[keeper::keeper_names_variable] = fmt::format("{}", fmt::join(from_keeper, ","));
  keeper::Environment recorded;
  for (const auto& [name, value] : chosen) keeper::record_variable(recorded, name, value);
  return recorded;
}

}  // namespace troth::cli
